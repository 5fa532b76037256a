#include "client/operations/lock_manager.h"

#include <cerrno>

namespace hivefs {
namespace {

// The kernel ends the locks of an open file description only after close(2) has returned, so a
// conflict is checked again. For fcntl locks, which databases poll, only a handle's first one is.
constexpr Duration kLockReleaseDelay = 30ms;
// Each child process closes its copy of a locked descriptor, also on a host that is cut off.
constexpr Duration kCloseCommitTimeout = 100ms;
constexpr Duration kSilentOwnerRetryDelay = 100ms;

bool IsReplacedBy(const FileLock& held, const FileLock& lock) {
  return held.lock_owner == lock.lock_owner && held.is_flock == lock.is_flock &&
         held.start <= lock.last && lock.start <= held.last;
}

// The kernel neither marks an open-file-description lock nor unlocks it at the last close. Its
// owner is the only one that never closes a descriptor.
std::vector<FileLock> ListHandleUnlocks(const OpenFile& file) {
  std::vector<FileLock> unlocks;
  if (file.flock_owner) unlocks.push_back({.is_flock = true, .lock_owner = *file.flock_owner});
  for (const uint64_t owner : file.fcntl_owners) unlocks.push_back({.lock_owner = owner});
  return unlocks;
}

}  // namespace

Task<Result<std::optional<FileLock>>> LockManager::TestLock(OpenFilePointer file, FileLock lock) {
  const InodeId id = file->inode->id();
  file->uses_locks = true;
  lock.journal = host_.mount.journal;
  co_await WaitForPendingUnlocks(file->inode);
  TestLockReply reply =
      HIVEFS_CO_TRY(co_await host_.router->Call(host_.GetShardOf(id), TestLockRequest{id, lock}));
  if (reply.conflict && !std::exchange(file->has_had_lock_conflict, true)) {
    co_await SleepFor(kLockReleaseDelay);
    co_return co_await TestLock(file, lock);
  }
  if (reply.conflict && reply.conflict->journal != lock.journal) reply.conflict->pid = 0;
  co_return reply.conflict;
}

Task<Status> LockManager::SetLock(OpenFilePointer file, FileLock lock, bool wait,
                                  InterruptFlag interrupt) {
  file->uses_locks = true;
  if (lock.is_flock) file->flock_owner = lock.lock_owner;
  if (lock.type == LockType::kUnlock) co_return co_await Unlock(file->inode, lock);
  if (lock.type == LockType::kShared &&
      GetReplacedType(file->inode->id(), lock) == LockType::kExclusive) {
    HIVEFS_CO_TRY(co_await CommitProtectedWrites());
  }
  HIVEFS_CO_TRY(co_await AcquireLock(file, lock, wait, interrupt));
  if (!lock.is_flock) file->fcntl_owners.insert(lock.lock_owner);
  const bool is_conversion = GetReplacedType(file->inode->id(), lock) != LockType::kUnlock;
  RecordLock(*file->inode, lock);
  // The holder must not act on a version that lacks a silent owner's writes.
  while (!HIVEFS_CO_TRY(co_await reader_.RefreshInode(file->inode))) {
    // A conversion cannot be undone, so it always waits.
    if (!is_conversion && (!wait || IsInterrupted(interrupt))) {
      lock.type = LockType::kUnlock;
      HIVEFS_CO_TRY(co_await Unlock(file->inode, lock));
      co_return Status::FromErrno(wait ? EINTR : EAGAIN);
    }
    co_await SleepFor(kSilentOwnerRetryDelay);
  }
  co_await (file->outdated_sizes.empty() ? kernel_updater_.UpdateFile(file->inode)
                                         : kernel_updater_.LockAndUpdateFile(file->inode));
  co_return Status();
}

Task<> LockManager::WaitForPendingUnlocks(HostInodePointer inode) {
  while (locks_.contains(inode->id()) && locks_.at(inode->id()).pending_unlock_count > 0) {
    co_await inode->changed.Wait();
  }
}

Task<Status> LockManager::AcquireLock(OpenFilePointer file, FileLock lock, bool wait,
                                      InterruptFlag interrupt) {
  const HostInodePointer inode = file->inode;
  const InodeId id = inode->id();
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    co_await WaitForPendingUnlocks(inode);
    const SetLockOperation operation{id, lock, wait && !is_first_attempt};
    const Status status = (co_await executor_.Execute(id, operation)).status();
    if (status.ToErrno() != EAGAIN) co_return status;
    if (is_first_attempt && lock.is_flock) {
      // As flock(2) says, a conversion first ends the old lock; two upgrades would deadlock.
      HIVEFS_CO_TRY(co_await RemoveLocks(inode, lock.lock_owner, /*is_flock=*/true));
      if (!wait) co_await SleepFor(kLockReleaseDelay);
    } else if (!wait) {
      if (lock.is_flock || std::exchange(file->has_had_lock_conflict, true)) co_return status;
      co_await SleepFor(kLockReleaseDelay);
    } else if (IsInterrupted(interrupt)) {
      co_return Status::FromErrno(EINTR);
    }
  }
}

Task<Status> LockManager::Unlock(HostInodePointer inode, FileLock lock) {
  const InodeId id = inode->id();
  const LockType type = GetReplacedType(id, lock);
  if (type == LockType::kUnlock) co_return Status();
  ++locks_.at(id).pending_unlock_count;
  // These fail only together with the mount, whose locks the next mount ends.
  Status status;
  if (type == LockType::kExclusive) status = co_await CommitProtectedWrites();
  if (status.ok()) status = (co_await executor_.Execute(id, SetLockOperation{id, lock})).status();
  --locks_.at(id).pending_unlock_count;
  RecordLock(*inode, lock);
  co_return status;
}

Task<Status> LockManager::RemoveLocks(HostInodePointer inode, uint64_t lock_owner, bool is_flock) {
  return Unlock(std::move(inode), {.is_flock = is_flock, .lock_owner = lock_owner});
}

Task<Status> LockManager::RemoveAllLocks() {
  const auto locks = locks_;
  for (const auto& [id, inode_locks] : locks) {
    for (const FileLock& held : inode_locks.held) {
      HIVEFS_CO_TRY(
          co_await RemoveLocks(host_.inodes.FindOrInsert(id), held.lock_owner, held.is_flock));
    }
  }
  co_return Status();
}

Future<Status> LockManager::RemoveInheritedLocks() {
  return scope_.Submit([this] {
    const auto map = host_.router->GetShardMap();
    std::vector<Task<Status>> removals;
    removals.reserve(map->metadata_shards.size());
    for (const ShardInfo& shard : map->metadata_shards) {
      removals.push_back(RemoveInheritedShardLocks(shard.id));
    }
    return AwaitAllOk(std::move(removals));
  });
}

Task<Status> LockManager::RemoveInheritedShardLocks(ShardId shard) {
  HIVEFS_CO_TRY(co_await host_.pipeline->WaitUntilRegistered(shard));
  std::vector<Task<Status>> unlocks;
  for (const InodeId id : host_.pipeline->GetLockedInodes(shard)) {
    const HostInodePointer inode = host_.inodes.FindOrInsert(id);
    for (const bool is_flock : {false, true}) {
      RecordLock(
          *inode,
          {.type = LockType::kExclusive, .is_flock = is_flock, .lock_owner = kInheritedLockOwner});
      unlocks.push_back(RemoveLocks(inode, kInheritedLockOwner, is_flock));
    }
  }
  co_return co_await AwaitAllOk(std::move(unlocks));
}

Task<Status> LockManager::CloseDescriptor(OpenFilePointer file, uint64_t lock_owner) {
  file->fcntl_owners.erase(lock_owner);
  // The handle's locks end after close(2) has returned, and must then end quickly.
  const auto is_exclusive = [&](const FileLock& unlock) {
    return GetReplacedType(file->inode->id(), unlock) == LockType::kExclusive;
  };
  if (std::ranges::any_of(ListHandleUnlocks(*file), is_exclusive)) {
    co_await AwaitFor(kCloseCommitTimeout, CommitProtectedWrites());
  }
  co_return co_await RemoveLocks(file->inode, lock_owner, /*is_flock=*/false);
}

Task<Status> LockManager::ReleaseHandle(OpenFilePointer file) {
  for (const FileLock& unlock : ListHandleUnlocks(*file)) {
    HIVEFS_CO_TRY(co_await Unlock(file->inode, unlock));
  }
  co_return Status();
}

// A lock may protect any files. If this host failed after the unlock, the next holder would read
// them without its uncommitted writes.
Task<Status> LockManager::CommitProtectedWrites() {
  const Status status = co_await host_.DrainAll();
  co_return status.ToErrno() == ENOSPC ? Status() : status;
}

LockType LockManager::GetReplacedType(InodeId inode, const FileLock& lock) const {
  LockType type = LockType::kUnlock;
  if (const auto found = locks_.find(inode); found != locks_.end()) {
    for (const FileLock& held : found->second.held) {
      if (IsReplacedBy(held, lock)) type = std::max(type, held.type);
    }
  }
  return type;
}

void LockManager::RecordLock(HostInode& inode, const FileLock& lock) {
  InodeLocks& locks = locks_[inode.id()];
  for (const FileLock& held : std::exchange(locks.held, {})) {
    if (!IsReplacedBy(held, lock)) {
      locks.held.push_back(held);
      continue;
    }
    if (held.start < lock.start) locks.held.emplace_back(held).last = lock.start - 1;
    if (held.last > lock.last) locks.held.emplace_back(held).start = lock.last + 1;
  }
  if (lock.type != LockType::kUnlock) locks.held.push_back(lock);
  inode.has_locks = !locks.held.empty();
  if (!inode.has_locks && locks.pending_unlock_count == 0) locks_.erase(inode.id());
  inode.changed.NotifyAll();
}

}  // namespace hivefs
