#pragma once

#include <map>
#include <string>

#include "client/filesystem.h"

namespace hivefs {

// A create that finds another host's file can fail with ESTALE, after which the kernel repeats the
// call once, on the same thread. This class makes that second attempt succeed
// (journal/decisions/101-estale-retries.md).
class CreateRetryHandler {
 public:
  explicit CreateRetryHandler(Filesystem& filesystem) : filesystem_(filesystem) {}

  // Like the methods of Filesystem.
  Task<Result<EntryReply>> Lookup(pid_t thread_id, InodeId parent, std::string name);
  Task<Result<CreateReply>> Create(pid_t thread_id, Caller caller, InodeId parent, std::string name,
                                   uint32_t mode, int flags);
  // For each GETATTR. The permission check of the file ends the lookups of the second attempt.
  void RecordPermissionCheck(pid_t thread_id, InodeId inode);

  struct ExistingFile {
    InodeId parent;
    std::string name;
    InodeId inode;
    bool was_returned = false;
    TimePoint time = GetTime();
  };

  // Precedes an ESTALE reply to CREATE. The repeated call then opens `file`.
  void RecordExistingFile(pid_t thread_id, ExistingFile file);

 private:
  Filesystem& filesystem_;
  std::map<pid_t, ExistingFile> existing_files_;  // What made each thread's create fail.
};

}  // namespace hivefs
