#pragma once

#include <absl/container/node_hash_map.h>

#include <list>

#include "async/future.h"
#include "async/task.h"
#include "metadata/state/tables.h"

namespace hivefs::metadata {

// A leader's waiting lock requests. A change of a file's locks admits, in the order of their
// arrival, only requests that can all succeed. So a handoff costs one log entry however many wait.
class LockQueue {
 public:
  // One attempt at a change of the locks of `inode`. It lasts until that is applied or has failed.
  class Attempt {
   public:
    Attempt(LockQueue& queue, InodeId inode, const FileLock& lock);
    Attempt(const Attempt&) = delete;
    Attempt& operator=(const Attempt&) = delete;
    ~Attempt();

    // Returns once the lock conflicts with no held or admitted one, or after `timeout`.
    Task<> WaitForAdmission(Duration timeout);

   private:
    friend class LockQueue;

    LockQueue& queue_;
    const InodeId inode_;
    const FileLock lock_;
    std::list<Attempt*>::iterator position_;
    bool is_waiting_ = false;
    bool is_admitted_ = false;
    Promise<> admitted_;
  };

  explicit LockQueue(Tables& tables) : tables_(tables) {}

 private:
  void AdmitAttempts(InodeId inode);

  Tables& tables_;
  absl::node_hash_map<InodeId, std::list<Attempt*>> attempts_;
};

}  // namespace hivefs::metadata
