#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>

#include "client/filesystem.h"
#include "fuse/coherence/mount_access.h"

namespace hivefs {

// After ESTALE the kernel repeats a system call once, on the same thread. This class makes that
// second attempt succeed (journal/101-estale-retries.md).
class StaleRetryHandler {
 public:
  // `list_delayed_callers` returns the threads of the requests that have long been unanswered.
  StaleRetryHandler(Filesystem& filesystem, MountAccess& access,
                    std::function<std::vector<pid_t>()> list_delayed_callers)
      : filesystem_(filesystem),
        access_(access),
        list_delayed_callers_(std::move(list_delayed_callers)) {}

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
  Task<> MoveKernelEntries(pid_t thread_id, InodeId directory, std::vector<std::string> path);
  Task<bool> IsMoveAwaitingReply();

  Filesystem& filesystem_;
  MountAccess& access_;
  const std::function<std::vector<pid_t>()> list_delayed_callers_;
  EntryMap existing_files_;          // What made each thread's create fail.
  EntryMap moved_directories_;       // What each thread's last lookup found under a new parent.
  std::set<pid_t> waiting_threads_;  // Those with a request that waits for a move.
  // Directories whose kernel entry may be under an old parent, and when a lookup last found that.
  std::map<InodeId, TimePoint> pending_moves_;
  int own_lookup_count_ = 0;
};

}  // namespace hivefs
