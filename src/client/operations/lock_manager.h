#pragma once

#include <list>
#include <map>
#include <vector>

#include "client/operations/handle_table.h"
#include "client/operations/held_locks.h"

namespace hivefs {

// flock and fcntl locks. The inode's shard decides all conflicts, also within this host.
//
// A grant is revocable until the application learns of it. So a request can be cancelled or refused
// after the hive has granted it, and the host then restores the holder's previous locks.
class LockManager {
 public:
  LockManager(HostContext& host, MetadataReader& reader, RequestExecutor& executor)
      : host_(host), reader_(reader), executor_(executor) {}

  Task<Result<std::optional<FileLock>>> TestLock(OpenFilePointer file, FileLock lock);
  // After a lock is granted, the host sees all earlier writes of other hosts.
  Task<Status> SetLock(OpenFilePointer file, FileLock lock, bool wait, InterruptFlag interrupt);
  uint64_t last_grant_number() const { return last_grant_number_; }
  // Ends the fcntl locks of `lock_owner`, as close(2) does. `last_grant_number` is that at the
  // start of the close: a later grant can belong to a new process with the same `lock_owner`.
  Task<Status> CloseDescriptor(OpenFilePointer file, uint64_t lock_owner,
                               uint64_t last_grant_number);
  // Ends the flock and open-file-description locks of `file`, after its last close.
  Task<Status> ReleaseHandle(OpenFilePointer file);
  Task<Status> RemoveAllLocks();
  // Starts to end the exclusive locks of earlier mounts, which protect the journal's replay.
  Future<Status> RemoveInheritedLocks();

 private:
  class Change;
  using LockFilter = std::function<bool(const HeldLock&)>;

  struct InodeLocks {
    HeldLocks held;
    std::list<const Change*> changes;  // In the order of their arrival.
  };
  using LockTable = std::map<InodeId, InodeLocks>;

  Task<> WaitForPendingUnlocks(HostInodePointer inode);
  // Makes one attempt, and returns false after a conflict. `wait` applies to a silent owner.
  Task<Result<bool>> TryLock(OpenFilePointer file, SetLockOperation operation, bool wait,
                             InterruptFlag interrupt);
  // With `needs_owner`, a version that lacks the writes of a silent owner does not suffice.
  Task<Status> RefreshFile(OpenFilePointer file, bool needs_owner, bool wait,
                           InterruptFlag interrupt);
  Task<Status> SendLocks(InodeId inode, std::vector<FileLock> locks, bool wait = false,
                         InterruptFlag interrupt = nullptr);
  // Ends the locks of the holder of `unlock` that `filter` selects. Unless it selects all, the
  // range of `unlock` is the whole file.
  Task<Status> Unlock(HostInodePointer inode, FileLock unlock, LockFilter filter);
  // The same for all ranges and holders.
  Task<Status> RemoveLocks(HostInodePointer inode, LockFilter filter);
  Task<Status> RemoveInheritedShardLocks(ShardId shard);
  Task<Status> CommitProtectedWrites();
  std::vector<FileLock> ListLocks(InodeId inode, const LockFilter& filter) const;

  HostContext& host_;
  MetadataReader& reader_;
  RequestExecutor& executor_;
  // A suspended operation can be destroyed after this object.
  const std::shared_ptr<LockTable> locks_ = std::make_shared<LockTable>();
  uint64_t last_grant_number_ = 0;
  TaskScope scope_;
};

}  // namespace hivefs
