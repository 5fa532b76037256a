#pragma once

#include <map>
#include <string>

#include "client/filesystem.h"
#include "fuse/mount_access.h"

namespace hivefs {

// After ESTALE the kernel repeats a system call once, on the same thread. This class makes that
// second attempt succeed (journal/101-estale-retries.md).
class StaleRetryHandler {
 public:
  StaleRetryHandler(Filesystem& filesystem, MountAccess& access)
      : filesystem_(filesystem), access_(access) {}

  // Like the methods of Filesystem.
  Task<Result<EntryReply>> Lookup(pid_t thread_id, InodeId parent, std::string name);
  Task<Result<AttributeReply>> GetAttributes(pid_t thread_id, InodeId inode,
                                             bool is_permission_check);
  Task<Result<CreateReply>> Create(pid_t thread_id, Caller caller, InodeId parent, std::string name,
                                   uint32_t mode, int flags);

 private:
  struct Entry {
    InodeId parent;
    std::string name;
    InodeId inode;
    bool was_returned = false;
    TimePoint time = GetTime();
  };
  using EntryMap = std::map<pid_t, Entry>;

  static void RecordEntry(EntryMap& entries, pid_t thread_id, Entry entry);
  static std::optional<Entry> TakeEntry(EntryMap& entries, pid_t thread_id);
  Task<> WaitForMovedDirectory(pid_t thread_id);
  Task<Status> MoveKernelEntry(InodeId directory);
  Task<> MoveRenameTarget(pid_t thread_id);

  Filesystem& filesystem_;
  MountAccess& access_;
  EntryMap existing_files_;     // What made each thread's create fail.
  EntryMap moved_directories_;  // What each thread's last lookup found under a new parent.
};

}  // namespace hivefs
