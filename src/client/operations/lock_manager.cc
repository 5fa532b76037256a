#include "client/operations/lock_manager.h"

#include <cerrno>
#include <set>

#include "client/push/push_session.h"

namespace hivefs {
namespace {

// The kernel ends the locks of an open file description only after close(2) has returned, so a
// conflict is checked again. For fcntl locks, which databases poll, only a handle's first one is.
constexpr Duration kLockReleaseDelay = 30ms;
// Each child process closes its copy of a locked descriptor, also on a host that is cut off.
constexpr Duration kCloseCommitTimeout = 100ms;
constexpr Duration kSilentOwnerRetryDelay = 100ms;
constexpr Duration kDrainRetryDelay = 10ms;
constexpr Duration kRefusalPollInterval = 200ms;

bool SelectAllLocks(const HeldLock& /*held*/) { return true; }

bool HasExclusiveLock(const std::vector<FileLock>& locks) {
  return std::ranges::count(locks, LockType::kExclusive, &FileLock::type) > 0;
}

}  // namespace

// One change of a holder's range. Overlapping ones run in turn, so each starts with the hive and
// `held` agreeing on that range, and must end so.
class LockManager::Change {
 public:
  Change(LockManager& manager, HostInodePointer inode, const FileLock& lock)
      : table_(manager.locks_),
        inode_(std::move(inode)),
        lock_(lock),
        locks_((*table_)[inode_->id()]),
        position_(locks_.changes.insert(locks_.changes.end(), this)) {}
  Change(const Change&) = delete;
  Change& operator=(const Change&) = delete;
  ~Change() {
    locks_.changes.erase(position_);
    inode_->has_locks =
        !held().locks().empty() || std::ranges::any_of(locks_.changes, &Change::is_granted_);
    if (!inode_->has_locks && locks_.changes.empty()) table_->erase(inode_->id());
    inode_->changed.NotifyAll();
  }

  Task<> WaitForEarlierChanges() const {
    const auto overlaps = [this](const Change* other) {
      return OverlapsOwnLock(other->lock_, lock_);
    };
    while (std::any_of(locks_.changes.begin(), position_, overlaps)) {
      co_await inode_->changed.Wait();
    }
  }

  void RecordGrant() { inode_->has_locks = is_granted_ = true; }
  bool IsUnlock() const { return lock_.type == LockType::kUnlock; }
  HeldLocks& held() const { return locks_.held; }

 private:
  const std::shared_ptr<LockTable> table_;
  const HostInodePointer inode_;
  const FileLock lock_;
  InodeLocks& locks_;
  const std::list<const Change*>::iterator position_;
  bool is_granted_ = false;
};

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
  if (lock.type == LockType::kUnlock) co_return co_await Unlock(file->inode, lock, SelectAllLocks);
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    co_await WaitForPendingUnlocks(file->inode);
    const SetLockOperation operation{file->inode->id(), lock, wait && !is_first_attempt};
    if (HIVEFS_CO_TRY(co_await TryLock(file, operation, wait, interrupt))) co_return Status();
    HIVEFS_CO_TRY(CheckCancelled(interrupt));
    if (is_first_attempt && lock.is_flock) {
      // As flock(2) says, a conversion first ends the old lock; two upgrades would deadlock.
      HIVEFS_CO_TRY(BeginCommit(interrupt));
      HIVEFS_CO_TRY(co_await Unlock(file->inode, lock, SelectAllLocks));
      EndCommit(interrupt);
      if (!wait) co_await SleepFor(kLockReleaseDelay);
    } else if (!wait) {
      if (lock.is_flock || std::exchange(file->has_had_lock_conflict, true)) {
        co_return Status::FromErrno(EAGAIN);
      }
      co_await SleepFor(kLockReleaseDelay);
    } else if (IsInterrupted(interrupt)) {
      co_return Status::FromErrno(EINTR);
    }
  }
}

Task<> LockManager::WaitForPendingUnlocks(HostInodePointer inode) {
  while (locks_->contains(inode->id()) &&
         std::ranges::any_of(locks_->at(inode->id()).changes, &Change::IsUnlock)) {
    co_await inode->changed.Wait();
  }
}

Task<Result<bool>> LockManager::TryLock(OpenFilePointer file, SetLockOperation operation, bool wait,
                                        InterruptFlag interrupt) {
  const HostInodePointer inode = file->inode;
  const FileLock& lock = operation.lock;
  Change change(*this, inode, lock);
  co_await change.WaitForEarlierChanges();
  std::vector<FileLock> weaker_parts = change.held().ListCurrentTypes(lock);
  const bool is_downgrade = lock.type == LockType::kShared && HasExclusiveLock(weaker_parts);
  std::erase_if(weaker_parts, [&](const FileLock& part) { return part.type >= lock.type; });

  // Another holder can use a downgrade at once, so that is irrevocable and follows the other parts.
  std::vector<FileLock> requests{lock};
  if (is_downgrade) {
    HIVEFS_CO_TRY(co_await CommitProtectedWrites());
    requests = weaker_parts;
    for (FileLock& request : requests) request.type = lock.type;
  }
  HIVEFS_CO_TRY(CheckCancelled(interrupt));
  Status status = co_await SendLocks(inode->id(), requests, operation.wait);
  const bool has_conflict = status.ToErrno() == EAGAIN;
  const bool may_have_grants = status.ok() || requests.size() > 1;
  if (status.ok()) {
    change.RecordGrant();
    status = co_await RefreshFile(file, /*needs_owner=*/!weaker_parts.empty(), wait, interrupt);
  }
  if (status.ok()) status = file->CheckNotStale();
  // A failed mount cannot commit its writes, and so could not release the lock.
  if (status.ok() && lock.type == LockType::kExclusive && !weaker_parts.empty()) {
    status = host_.pipeline->GetPermanentFailure();
  }
  if (status.ok() && is_downgrade) {
    status = co_await SendLocks(inode->id(), {lock}, /*wait=*/false, interrupt);
  }
  if (status.ok()) status = BeginCommit(interrupt);
  if (status.ok()) {
    change.held().SetLock({lock, file.get(), ++last_grant_number_});
    co_return true;
  }
  if (may_have_grants) HIVEFS_CO_TRY(co_await SendLocks(inode->id(), weaker_parts));
  if (has_conflict) co_return false;
  co_return status;
}

Task<Status> LockManager::RefreshFile(OpenFilePointer file, bool needs_owner, bool wait,
                                      InterruptFlag interrupt) {
  HIVEFS_CO_TRY(CheckCancelled(interrupt));
  while (!HIVEFS_CO_TRY(co_await reader_.RefreshInode(file->inode)) && needs_owner) {
    if (!wait || IsInterrupted(interrupt)) co_return Status::FromErrno(wait ? EINTR : EAGAIN);
    co_await SleepFor(kSilentOwnerRetryDelay);
  }
  co_return Status();
}

Task<Status> LockManager::SendLocks(InodeId inode, std::vector<FileLock> locks, bool wait,
                                    InterruptFlag interrupt) {
  for (const FileLock& lock : locks) {
    HIVEFS_CO_TRY(
        co_await executor_.Execute(inode, SetLockOperation{inode, lock, wait}, {}, interrupt));
  }
  co_return Status();
}

Task<Status> LockManager::Unlock(HostInodePointer inode, FileLock unlock, LockFilter filter) {
  unlock.type = LockType::kUnlock;
  const auto list_locks = [&](bool is_selected) {
    return ListLocks(inode->id(), [&](const HeldLock& held) {
      return OverlapsOwnLock(held.lock, unlock) && filter(held) == is_selected;
    });
  };
  if (list_locks(/*is_selected=*/true).empty()) co_return Status();
  const Change change(*this, inode, unlock);
  co_await change.WaitForEarlierChanges();
  std::vector<FileLock> parts = list_locks(/*is_selected=*/true);
  if (parts.empty()) co_return Status();
  // These fail only together with the mount, whose locks the next mount ends.
  Status status;
  if (HasExclusiveLock(parts)) status = co_await CommitProtectedWrites();
  if (list_locks(/*is_selected=*/false).empty()) parts = {unlock};
  for (FileLock& part : parts) part.type = LockType::kUnlock;
  if (status.ok()) status = co_await SendLocks(inode->id(), parts);
  for (const FileLock& part : parts) change.held().SetLock({part});
  co_return status;
}

Task<Status> LockManager::RemoveLocks(HostInodePointer inode, LockFilter filter) {
  std::set<std::pair<bool, uint64_t>> holders;
  std::vector<Task<Status>> unlocks;
  for (const FileLock& lock : ListLocks(inode->id(), filter)) {
    if (!holders.emplace(lock.is_flock, lock.lock_owner).second) continue;
    unlocks.push_back(
        Unlock(inode, {.is_flock = lock.is_flock, .lock_owner = lock.lock_owner}, filter));
  }
  if (unlocks.empty()) co_return Status();
  co_return co_await AwaitAllOk(std::move(unlocks));
}

Task<Status> LockManager::RemoveAllLocks() {
  std::vector<Task<Status>> removals;
  for (const auto& [id, inode_locks] : *locks_) {
    removals.push_back(RemoveLocks(host_.inodes.FindOrInsert(id), SelectAllLocks));
  }
  co_return co_await AwaitAllOk(std::move(removals));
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
      (*locks_)[id].held.SetLock({{.type = LockType::kExclusive,
                                   .is_flock = is_flock,
                                   .lock_owner = kInheritedLockOwner}});
    }
    inode->has_locks = true;
    unlocks.push_back(
        RemoveLocks(inode, [](const HeldLock& held) { return held.file == nullptr; }));
  }
  co_return co_await AwaitAllOk(std::move(unlocks));
}

Task<Status> LockManager::CloseDescriptor(OpenFilePointer file, uint64_t lock_owner,
                                          uint64_t last_grant_number) {
  const FileLock unlock{.lock_owner = lock_owner};
  // The handle's locks end after close(2) has returned, and must then end quickly.
  const auto is_handle_lock = [&](const HeldLock& held) {
    return held.file == file.get() && !OverlapsOwnLock(held.lock, unlock);
  };
  if (HasExclusiveLock(ListLocks(file->inode->id(), is_handle_lock))) {
    co_await AwaitFor(kCloseCommitTimeout, CommitProtectedWrites());
  }
  const Promise<Status> unlocked;
  scope_.Spawn([this, unlocked, inode = file->inode, unlock, last_grant_number]() -> Task<> {
    unlocked.SetValue(co_await Unlock(inode, unlock, [&](const HeldLock& held) {
      return held.grant_number <= last_grant_number;
    }));
  });
  // A refusal may never end, and no signal reaches a process that exits. The unlock continues.
  while (true) {
    if (auto status = co_await AwaitFor(kRefusalPollInterval, unlocked.GetFuture())) {
      co_return *status;
    }
    HIVEFS_CO_TRY(executor_.refusal());
    HIVEFS_CO_TRY(host_.pipeline->GetFailure());
  }
}

// The kernel neither marks an open-file-description lock nor unlocks it at the last close. But the
// locks that processes took through `file` have ended with their descriptors.
Task<Status> LockManager::ReleaseHandle(OpenFilePointer file) {
  co_return co_await RemoveLocks(file->inode,
                                 [&](const HeldLock& held) { return held.file == file.get(); });
}

// A lock may protect any files. If this host failed after the unlock, the next holder would read
// them without its uncommitted writes.
Task<Status> LockManager::CommitProtectedWrites() {
  const MountId mount = host_.mount;
  Status status = co_await host_.DrainAll();
  // A refused record fails only the flush of its file, and the mount keeps its locks.
  while (status.ToErrno() == EIO && host_.mount == mount &&
         host_.pipeline->session().failure().status().ok()) {
    co_await SleepFor(kDrainRetryDelay);
    status = co_await host_.DrainAll();
  }
  co_return status.ToErrno() == ENOSPC ? Status() : status;
}

std::vector<FileLock> LockManager::ListLocks(InodeId inode, const LockFilter& filter) const {
  std::vector<FileLock> locks;
  if (const auto found = locks_->find(inode); found != locks_->end()) {
    for (const HeldLock& held : found->second.held.locks()) {
      if (filter(held)) locks.push_back(held.lock);
    }
  }
  return locks;
}

}  // namespace hivefs
