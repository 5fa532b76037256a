#pragma once

#include <absl/container/flat_hash_map.h>

#include "async/notifier.h"
#include "client/inodes/filesystem_types.h"

namespace hivefs {

// Counts the running handlers of each open file. The kernel releases a file once all its requests
// are answered, but the handler of a cancelled request runs beyond its reply.
class HandleUsers {
 public:
  void AddUser(FileHandleId handle) { ++user_counts_[handle]; }
  void RemoveUser(FileHandleId handle) {
    if (--user_counts_.at(handle) == 0) user_counts_.erase(handle);
    user_removed_.NotifyAll();
  }
  // The caller is itself a user of `handle`.
  Task<> WaitForOtherUsers(FileHandleId handle) {
    while (user_counts_.at(handle) > 1) co_await user_removed_.Wait();
  }

 private:
  absl::flat_hash_map<FileHandleId, uint32_t> user_counts_;
  Notifier user_removed_;
};

}  // namespace hivefs
