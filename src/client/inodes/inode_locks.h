#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "async/notifier.h"
#include "async/task.h"
#include "base/ids.h"

namespace hivefs {

// Mutual exclusion on inodes, between the tasks of one host. A task holds no lock while it waits
// for one, so there is no deadlock.
class InodeLocks {
 public:
  // Unlocks its inodes when it is destroyed.
  class Guard {
   public:
    explicit Guard(InodeLocks& locks) : locks_(locks) {}
    Guard(const Guard&) = delete;
    Guard& operator=(const Guard&) = delete;
    ~Guard() { UnlockInodes(); }

    // Unlocks the guard's inodes, and then locks all of `inodes` at one instant.
    Task<> LockInodes(std::vector<InodeId> inodes);
    // Adds all of `inodes`, or returns false if another guard has one of them.
    bool TryAddInodes(const std::vector<InodeId>& inodes);

   private:
    void UnlockInodes();

    InodeLocks& locks_;
    std::vector<InodeId> inodes_;
  };

  // Waits for the guard that has `inode` now, if any.
  Future<> WaitForUnlock(InodeId inode);

 private:
  absl::flat_hash_map<InodeId, Notifier> unlock_notifiers_;  // Of the locked inodes.
};

}  // namespace hivefs
