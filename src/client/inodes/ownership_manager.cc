#include "client/inodes/ownership_manager.h"

#include "protocol/metadata_admin.h"

namespace hivefs {
namespace {

constexpr Duration kIdleTimeout = 1s;
// Each round of releases costs a Raft entry. So a closed file that has been idle for this long is
// released with any inode that reaches kIdleTimeout.
constexpr Duration kClosedFileIdleTimeout = 100ms;
constexpr Duration kMaintenanceInterval = 250ms;
constexpr Duration kMinYieldDelay = 2ms;
constexpr Duration kMaxYieldDelay = 500ms;
constexpr Duration kAcquireAheadPause = 2s;
constexpr Duration kVersionQueryTimeout = 3s;

}  // namespace

Task<OwnershipManager::Transition> OwnershipManager::Transition::Begin(HostInodePointer inode) {
  while (inode->is_in_transition) co_await inode->changed.Wait();
  inode->is_in_transition = true;
  co_return Transition(std::move(inode));
}

OwnershipManager::Transition::~Transition() {
  if (!inode_) return;
  inode_->is_in_transition = false;
  inode_->changed.NotifyAll();
}

OwnershipManager::OwnershipManager(HostContext& host, RequestExecutor& executor)
    : host_(host), executor_(executor) {
  scope_.Spawn(RunMaintenance());
}

Task<Status> OwnershipManager::Acquire(HostInodePointer inode, bool for_append) {
  if (inode->AcceptsRecords()) co_return Status();
  const Transition transition = co_await Transition::Begin(inode);
  if (inode->AcceptsRecords()) co_return Status();
  if (GetTime() < inode->next_acquire_time) co_await SleepUntil(inode->next_acquire_time);
  HIVEFS_CO_TRY(co_await host_.pipeline->WaitUntilReleasedByReplay(inode->id()));
  const auto entry_interest = inode->directory ? inode->directory->interest : nullptr;
  const ExecuteReply reply = HIVEFS_CO_TRY(
      co_await executor_.Execute(inode->id(), AcquireOperation{inode->id(), for_append}));
  if (reply.inodes.empty() || reply.inodes.front().owner.journal != host_.mount.journal) {
    co_return MakeError(ErrorCode::kFenced, "the ownership of inode {} was broken", inode->id());
  }
  if (inode->directory &&
      !(host_.leases.CheckInterest(entry_interest) && inode->directory->entries.IsComplete())) {
    HIVEFS_CO_TRY(co_await host_.pipeline->ReleaseOwnership(
        {inode->id(), reply.inodes.front().owner.generation}));
    co_return MakeError(ErrorCode::kConflict, "the entries of directory {} are not cached",
                        inode->id());
  }
  BeginOwnership(reply.inodes.front());
  co_return Status();
}

HostInodePointer OwnershipManager::BeginOwnership(const Inode& state) {
  HostInodePointer inode = host_.inodes.FindOrInsert(state.id);
  host_.inodes.UpdateState(*inode, state);
  inode->ownership = OwnershipState::kOwned;
  inode->last_change_time = GetTime();
  if (inode->directory) {
    inode->directory->entries.MarkComplete();
    inode->directory->owned_names.clear();
  }
  if (state.IsRegularFile()) {
    if (!inode->content) inode->content = host_.contents.OpenContent(inode->state);
    inode->content->BeginOwnership(inode->state);
  }
  owned_inodes_.emplace(state.id, inode);
  return inode;
}

bool OwnershipManager::CanHandlesYield(const HostInode& inode, ReleaseReason reason) {
  const bool for_append = reason == ReleaseReason::kRemoteAppend;
  const bool may_yield = (for_append || reason == ReleaseReason::kRemoteWrite) && !inode.has_locks;
  return std::ranges::all_of(inode.handles, [&](const OpenFile* handle) {
    if (!handle->holds_ownership) return true;
    const bool takes_turns =
        for_append && handle->only_appends && handle->first_append_deadline <= GetTime();
    return may_yield && (handle->uses_locks || takes_turns);
  });
}

bool OwnershipManager::CanRelease(const HostInode& inode, ReleaseReason reason) {
  return inode.pin_count == 0 && CanHandlesYield(inode, reason);
}

Task<Result<bool>> OwnershipManager::Release(HostInodePointer inode, ReleaseReason reason) {
  const Transition transition = co_await Transition::Begin(inode);
  if (!inode->IsOwned()) co_return true;
  // A throttled writer nearly always has a pin, which FinishWrites waits for.
  if (!CanHandlesYield(*inode, reason)) co_return false;
  // Changes continue meanwhile, because these wait for requests that the kernel has in progress.
  co_await host_.RevokeKernelGrants(GetNarrowGroup(inode->id()));
  if (KernelFileCache* files = host_.inodes.kernel_files();
      files != nullptr && inode->HasWritableHandle()) {
    if (!co_await files->FinishWrites(inode->id())) co_return false;
  }
  if (!inode->IsOwned() || !CanRelease(*inode, reason) ||
      (reason == ReleaseReason::kIdle && !IsIdle(*inode))) {
    co_return false;
  }

  for (OpenFile* handle : inode->handles) handle->holds_ownership = false;
  if (inode->content) inode->content->EndAppend();
  inode->ownership = OwnershipState::kDraining;
  const Status drained = co_await host_.DrainInode(inode, CommitWaiter::kRecall);
  if (drained.ok() && !inode->handles.empty() && reason != ReleaseReason::kRemoteAppend) {
    co_await AdoptCommittedVersion(inode);
  }
  if (!inode->IsOwned()) co_return false;  // It was abandoned meanwhile.
  if (!drained.ok()) {
    inode->ownership = OwnershipState::kOwned;
    co_return drained;
  }
  if (inode->directory && reason != ReleaseReason::kIdle) {
    inode->directory->next_acquire_ahead_time = GetTime() + kAcquireAheadPause;
  }
  const OwnedInode owned{inode->id(), inode->state.owner.generation};
  EndOwnership(*inode);
  const TimePoint start_time = GetTime();
  const Status status = co_await host_.pipeline->ReleaseOwnership(owned);
  // The hive has no queue of acquisitions. The other host's one needs the reply to the recall and a
  // revocation, each of which takes no longer than this release.
  if (reason == ReleaseReason::kRemoteWrite || reason == ReleaseReason::kRemoteAppend) {
    inode->next_acquire_time =
        GetTime() + std::clamp(2 * (GetTime() - start_time), kMinYieldDelay, kMaxYieldDelay);
  }
  FinishRelease(*inode);
  HIVEFS_CO_TRY(status);
  co_return true;
}

// A commit does not report the version. Without it, another host's change of attributes after the
// release would pass for a rewrite, which ends a running program and discards mapped stores.
Task<> OwnershipManager::AdoptCommittedVersion(HostInodePointer inode) {
  const InspectInodesRequest request{{inode->id()}};
  const auto reply = co_await host_.router->Call(host_.GetShardOf(inode->id()), request,
                                                 GetTime() + kVersionQueryTimeout);
  if (!reply.ok() || reply->inodes.empty() || !inode->IsOwned()) co_return;
  const Inode& committed = reply->inodes.front();
  if (committed.owner != inode->state.owner) co_return;
  inode->state.content_version = committed.content_version;
  inode->state.bytes_version = committed.bytes_version;
  inode->state.inline_extents = committed.inline_extents;
  inode->state.has_extent_pages = committed.has_extent_pages;
}

void OwnershipManager::EndOwnership(HostInode& inode) {
  inode.ownership = OwnershipState::kReleasing;
  host_.inodes.ForgetOwnedName(inode);
  inode.state.owner.journal = {};
  inode.last_name_sequence = {};
  inode.is_acquired_ahead = false;
  inode.append_yield_deadline = {};
  inode.first_declined_append_time = kNoDeadline;
  inode.has_unversioned_changes = inode.handles.empty();
  if (inode.content) inode.content->EndOwnership();
  if (inode.handles.empty()) inode.content = nullptr;
  if (inode.directory) inode.directory->entries = {};
  host_.inodes.UpdateCharge(inode);
}

void OwnershipManager::StartRelease(const HostInodePointer& inode, ReleaseReason reason) {
  // The only failure is the pipeline's, which reports it.
  scope_.Spawn(
      [this, inode, reason]() -> Task<> { std::ignore = co_await Release(inode, reason); });
}

void OwnershipManager::AbandonOwnership(const HostInodePointer& inode) {
  HIVEFS_CHECK(inode->IsOwned());
  for (OpenFile* handle : inode->handles) {
    handle->is_stale |= handle->is_writable;
    handle->holds_ownership = handle->expects_flush = false;
  }
  if (inode->content) {
    inode->content->AbandonOwnership();
    host_.inodes.RecordContentLoss(*inode);
  }
  // The hive may still name this host as the owner, so a recall must not be answered from the
  // cache.
  const Ownership owner = inode->state.owner;
  EndOwnership(*inode);
  inode->state.owner = owner;
  inode->DropInterests();
  FinishRelease(*inode);
  scope_.Spawn(host_.RevokeKernelGrants(GetNarrowGroup(inode->id())));
}

void OwnershipManager::FinishRelease(HostInode& inode) {
  inode.ownership = OwnershipState::kUnowned;
  inode.release_tick = host_.leases.TakeTick();
  host_.leases.MarkInodeChanged(inode.state);
  owned_inodes_.erase(inode.id());
}

std::vector<HostInodePointer> OwnershipManager::ListOwnedInodes() const {
  std::vector<HostInodePointer> inodes;
  inodes.reserve(owned_inodes_.size());
  for (const auto& [id, inode] : owned_inodes_) inodes.push_back(inode);
  return inodes;
}

bool OwnershipManager::HasUncommittedChanges(const HostInode& inode) const {
  return host_.pipeline->HasUncommittedRecords(inode.id()) ||
         (inode.content && inode.content->HasUncommittedChanges());
}

Task<Status> OwnershipManager::ReleaseAll() {
  std::vector<Task<Result<bool>>> releases;
  releases.reserve(owned_inodes_.size());
  for (const auto& [id, inode] : owned_inodes_) {
    releases.push_back(Release(inode, ReleaseReason::kRemoteRead));
  }
  for (const Result<bool>& result : co_await AwaitAll(std::move(releases))) {
    HIVEFS_CO_TRY(result.status());
  }
  co_return Status();
}

bool OwnershipManager::IsIdle(const HostInode& inode) const {
  const bool is_closed_file = !inode.directory && inode.handles.empty() && !inode.is_acquired_ahead;
  const Duration timeout = is_closed_file ? kClosedFileIdleTimeout : kIdleTimeout;
  return inode.last_change_time + timeout <= GetTime() && CanRelease(inode, ReleaseReason::kIdle) &&
         !HasUncommittedChanges(inode);
}

void OwnershipManager::ReleaseIdleInodes() {
  std::vector<HostInodePointer> idle_inodes;
  bool is_release_due = false;
  for (const auto& [id, inode] : owned_inodes_) {
    if (inode->is_in_transition || !IsIdle(*inode)) continue;
    idle_inodes.push_back(inode);
    is_release_due |= inode->last_change_time + kIdleTimeout <= GetTime();
  }
  if (!is_release_due) return;
  for (const HostInodePointer& inode : idle_inodes) StartRelease(inode, ReleaseReason::kIdle);
}

Task<> OwnershipManager::RunMaintenance() {
  while (true) {
    co_await SleepFor(owned_inodes_.empty() ? kIdleTimeout : kMaintenanceInterval);
    if (!host_.pipeline->GetFailure().ok()) continue;
    // The traffic replaces a half-open connection, over which no recall would arrive.
    for (const auto& [id, inode] : owned_inodes_) host_.leases.RenewAgeingLease(id);
    ReleaseIdleInodes();
  }
}

}  // namespace hivefs
