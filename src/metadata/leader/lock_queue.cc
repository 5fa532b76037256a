#include "metadata/leader/lock_queue.h"

#include "async/wait.h"
#include "metadata/state/file_locks.h"

namespace hivefs::metadata {

LockQueue::Attempt::Attempt(LockQueue& queue, InodeId inode, const FileLock& lock)
    : queue_(queue), inode_(inode), lock_(lock) {
  std::list<Attempt*>& attempts = queue_.attempts_[inode_];
  position_ = attempts.insert(attempts.end(), this);
}

LockQueue::Attempt::~Attempt() {
  std::list<Attempt*>& attempts = queue_.attempts_.at(inode_);
  attempts.erase(position_);
  if (attempts.empty()) {
    queue_.attempts_.erase(inode_);
  } else if (!is_waiting_) {  // Otherwise the leadership has ended.
    queue_.AdmitAttempts(inode_);
  }
}

Task<> LockQueue::Attempt::WaitForAdmission(Duration timeout) {
  is_waiting_ = true;
  queue_.AdmitAttempts(inode_);
  if (!is_admitted_) co_await AwaitFor(timeout, admitted_.GetFuture());
  is_waiting_ = false;
}

void LockQueue::AdmitAttempts(InodeId inode) {
  const std::list<Attempt*>& attempts = attempts_.at(inode);
  std::vector<FileLock> locks = ReadLocks(tables_, inode);
  for (const Attempt* attempt : attempts) {
    if (attempt->is_admitted_) locks.push_back(attempt->lock_);
  }
  for (Attempt* attempt : attempts) {
    if (!attempt->is_waiting_ || attempt->is_admitted_ ||
        FindConflictingLock(locks, attempt->lock_)) {
      continue;
    }
    locks.push_back(attempt->lock_);
    attempt->is_admitted_ = true;
    attempt->admitted_.SetValue();
  }
}

}  // namespace hivefs::metadata
