#pragma once

#include <map>
#include <vector>

#include "client/operations/handle_table.h"

namespace hivefs {

// flock and fcntl locks. The inode's shard decides all conflicts, also within this host.
class LockManager {
 public:
  LockManager(HostContext& host, MetadataReader& reader, RequestExecutor& executor,
              KernelUpdater& kernel_updater)
      : host_(host), reader_(reader), executor_(executor), kernel_updater_(kernel_updater) {}

  Task<Result<std::optional<FileLock>>> TestLock(OpenFilePointer file, FileLock lock);
  // After a lock is granted, the host and its kernel see all earlier writes of other hosts.
  Task<Status> SetLock(OpenFilePointer file, FileLock lock, bool wait, InterruptFlag interrupt);
  // Ends the fcntl locks of `lock_owner`, as close(2) does.
  Task<Status> CloseDescriptor(OpenFilePointer file, uint64_t lock_owner);
  // Ends the flock and open-file-description locks of `file`, after its last close.
  Task<Status> ReleaseHandle(OpenFilePointer file);
  Task<Status> RemoveAllLocks();
  // Starts to end the exclusive locks of earlier mounts, which protect the journal's replay.
  Future<Status> RemoveInheritedLocks();

 private:
  struct InodeLocks {
    std::vector<FileLock> held;
    uint32_t pending_unlock_count = 0;
  };

  Task<> WaitForPendingUnlocks(HostInodePointer inode);
  Task<Status> AcquireLock(OpenFilePointer file, FileLock lock, bool wait, InterruptFlag interrupt);
  Task<Status> Unlock(HostInodePointer inode, FileLock lock);
  // Ends all locks of one holder.
  Task<Status> RemoveLocks(HostInodePointer inode, uint64_t lock_owner, bool is_flock);
  Task<Status> RemoveInheritedShardLocks(ShardId shard);
  Task<Status> CommitProtectedWrites();
  // The strongest type among the held locks that `lock` replaces, or kUnlock.
  LockType GetReplacedType(InodeId inode, const FileLock& lock) const;
  void RecordLock(HostInode& inode, const FileLock& lock);

  HostContext& host_;
  MetadataReader& reader_;
  RequestExecutor& executor_;
  KernelUpdater& kernel_updater_;
  std::map<InodeId, InodeLocks> locks_;
  TaskScope scope_;
};

}  // namespace hivefs
