#include "client/inodes/callback_service.h"

#include <cerrno>

namespace hivefs {
namespace {

// The kernel reports the end of a handle after close(2) has returned.
constexpr Duration kHandleReleaseDelay = 50ms;
// That report can be queued behind a burst of writes.
constexpr Duration kQueuedReleaseTimeout = 2s;
// An open follows the lookup of its name within this time.
constexpr Duration kOpenDelay = 200ms;
constexpr Duration kUnreportedOutcomeRetention = 5s;
constexpr Duration kRepeatedRecallTimeout = 500ms;
// A delayed open can be the second of a job, whose first descriptor then stays idle.
constexpr Duration kMinAppenderStarvation = 3s;

// Overlapping opens would otherwise postpone the other host's turn for ever.
void DelayNewAppenders(HostInode& inode) {
  const auto takes_turns = [](const OpenFile* handle) {
    return !handle->holds_ownership || handle->only_appends || handle->uses_locks;
  };
  if (inode.has_locks || !std::ranges::all_of(inode.handles, takes_turns)) return;
  inode.first_declined_append_time = std::min(inode.first_declined_append_time, GetTime());
  if (GetTime() < inode.first_declined_append_time + kMinAppenderStarvation) return;
  for (const OpenFile* handle : inode.handles) {
    inode.append_yield_deadline = std::max(inode.append_yield_deadline,
                                           handle->first_append_deadline + kRepeatedRecallTimeout);
  }
}

}  // namespace

template <typename Request>
void HostCallbackService::Serve() {
  registrations_.push_back(
      host_.endpoint->Serve<Request>({}, [this](const Identity& /*caller*/, Request request) {
        return this->Handle(std::move(request));
      }));
}

HostCallbackService::HostCallbackService(HostContext& host, RequestExecutor& executor,
                                         OwnershipManager& ownership)
    : host_(host), executor_(executor), ownership_(ownership) {
  Serve<RecallRequest>();
  Serve<InvalidateRequest>();
  Serve<PingHostRequest>();
  Serve<QueryOpenInodesRequest>();
}

Task<Result<RecallReply>> HostCallbackService::Handle(RecallRequest request) {
  const auto [position, is_new] =
      recalls_.try_emplace(request.recall_id, std::make_shared<Recall>());
  const std::shared_ptr<Recall> recall = position->second;
  if (is_new) scope_.Spawn(RunRecall(request, recall));
  if (!recall->outcome) co_await AwaitFor(kRecallReplyTimeout / 2, recall->finished.Wait());
  recall->reported.NotifyAll();
  // The shard takes an error for silence.
  const bool is_out_of_space = recall->outcome ? recall->outcome->status().ToErrno() == ENOSPC
                                               : host_.pipeline->IsStalledByFullPool();
  if (is_out_of_space) co_return RecallReply{RecallOutcome::kOutOfSpace};
  const RecallOutcome outcome = HIVEFS_CO_TRY(recall->outcome.value_or(RecallOutcome::kDraining));
  co_return RecallReply{outcome};
}

Task<> HostCallbackService::RunRecall(RecallRequest request, std::shared_ptr<Recall> recall) {
  const Result<RecallOutcome> outcome = co_await DrainOrRelease(request);
  // After an error, the other host reads the committed version.
  if (!outcome.ok()) co_await host_.pipeline->WaitUntilSyncedRecordsCommit(request.inode.inode);
  recall->outcome = outcome;
  recall->finished.NotifyAll();
  co_await AwaitFor(kUnreportedOutcomeRetention, recall->reported.Wait());
  recalls_.erase(request.recall_id);
}

Task<Result<RecallOutcome>> HostCallbackService::DrainOrRelease(RecallRequest request) {
  const HostInodePointer inode = host_.inodes.FindOrInsert(request.inode.inode);
  // A recall can overtake the reply that grants the ownership.
  const uint64_t request_id = executor_.last_request_id();
  const auto is_released = [&] {
    return !inode->state.owner.journal && inode->state.owner.generation >= request.inode.generation;
  };
  while (!inode->IsOwned() && !is_released() && executor_.HasPendingGrant(request_id)) {
    co_await executor_.WaitForReply();
  }
  while (inode->ownership == OwnershipState::kReleasing) co_await inode->changed.Wait();
  HIVEFS_CO_TRY(host_.pipeline->GetFailure());
  if (is_released() || inode->state.owner.generation > request.inode.generation) {
    co_return RecallOutcome::kReleased;
  }
  if (!inode->IsOwned())
    co_return co_await ReleaseUnknownOwnership(inode, request.inode.generation);

  host_.inodes.ForgetOwnedName(*inode);
  auto reason = request.for_write ? ReleaseReason::kRemoteWrite : ReleaseReason::kRemoteRead;
  if (request.for_append) reason = ReleaseReason::kRemoteAppend;
  const TimePoint start_time = GetTime();
  TimePoint deadline = start_time + kHandleReleaseDelay;
  while (request.for_write && !OwnershipManager::CanRelease(*inode, reason) &&
         GetTime() < deadline) {
    co_await AwaitUntil(deadline, inode->changed.Wait());
    const KernelFileCache* files = host_.inodes.kernel_files();
    if (files != nullptr && files->MayHaveQueuedRequest(start_time)) {
      deadline = std::min(GetTime() + kHandleReleaseDelay, start_time + kQueuedReleaseTimeout);
    }
  }
  if (OwnershipManager::CanHandlesYield(*inode, reason) &&
      HIVEFS_CO_TRY(co_await ownership_.Release(inode, reason))) {
    co_return RecallOutcome::kReleased;
  }
  if (request.for_append) DelayNewAppenders(*inode);
  // msync(MS_ASYNC) starts no writeback, and the next holder of a lock must see its stores.
  if (KernelFileCache* files = host_.inodes.kernel_files()) {
    const bool uses_locks = std::ranges::any_of(inode->handles, &OpenFile::uses_locks);
    co_await files->WaitForQueuedWritebacks(inode->id(), /*includes_dirty_pages=*/uses_locks);
  }
  HIVEFS_CO_TRY(co_await host_.DrainInode(inode, CommitWaiter::kRecall));
  co_return RecallOutcome::kDeclined;
}

// The ownership is an earlier mount's. Registration has reported it, unless a transaction of that
// mount committed later.
Task<Result<RecallOutcome>> HostCallbackService::ReleaseUnknownOwnership(HostInodePointer inode,
                                                                         uint64_t generation) {
  RecordPipeline& pipeline = *host_.pipeline;
  HIVEFS_CO_TRY(co_await pipeline.WaitUntilReplayed(host_.GetShardOf(inode->id())));
  const auto transition = co_await OwnershipManager::Transition::Begin(inode);
  if (inode->IsOwned()) {
    HIVEFS_CO_TRY(co_await host_.DrainInode(inode));
    co_return RecallOutcome::kDeclined;
  }
  HIVEFS_CO_TRY(co_await pipeline.ReleaseOwnership({inode->id(), generation}));
  co_return RecallOutcome::kReleased;
}

Task<Result<EmptyReply>> HostCallbackService::Handle(InvalidateRequest request) {
  std::vector<Task<>> revocations;
  for (const InodeId group : request.groups) {
    host_.leases.RevokeInterest(group);
    revocations.push_back(host_.RevokeKernelGrants(group));
  }
  co_await AwaitAll(std::move(revocations));
  co_return EmptyReply{};
}

Task<Result<EmptyReply>> HostCallbackService::Handle(PingHostRequest /*request*/) {
  co_return EmptyReply{};
}

Task<Result<QueryOpenInodesReply>> HostCallbackService::Handle(QueryOpenInodesRequest request) {
  if (host_.kernel_names != nullptr) co_await host_.kernel_names->PruneOrphans(request.inodes);
  TimePoint last_lookup_time;
  for (const InodeId id : request.inodes) {
    const HostInodePointer inode = host_.inodes.Find(id);
    if (inode && inode->handles.empty()) {
      last_lookup_time = std::max(last_lookup_time, inode->last_lookup_time);
    }
  }
  co_await SleepUntil(last_lookup_time + kOpenDelay);
  host_.open_report_tick = host_.leases.TakeTick();
  QueryOpenInodesReply reply;
  for (const InodeId id : request.inodes) {
    const HostInodePointer inode = host_.inodes.Find(id);
    if ((inode && !inode->handles.empty()) ||
        (host_.kernel_names != nullptr && host_.kernel_names->MayBeOpenWithoutHandle(id))) {
      reply.open_inodes.push_back(id);
    } else if (inode) {
      inode->is_unreported = false;
      inode->interest = nullptr;
    }
  }
  co_return reply;
}

}  // namespace hivefs
