#include "metadata/leader/cut_service.h"

namespace hivefs::metadata {
namespace {

constexpr Duration kDeliveryCheckInterval = 1ms;

TimePoint GetDelayDeadline(uint32_t max_delay_ms) {
  return GetTime() + std::min<Duration>(max_delay_ms * 1ms, kCutRoundTimeout);
}

}  // namespace

Task<Result<EmptyReply>> CutService::Handle(BeginCutRequest request) {
  if (context_.tables.levels().node < kLevel1) {
    co_return MakeError(ErrorCode::kUnavailable, "shard {} has not logged node level {} yet",
                        context_.replica.GetShardId(), kLevel1);
  }
  const TimePoint deadline = GetTime() + kCutRoundTimeout;
  context_.cut_gate.SetPhase(request.number, CutPhase::kDraining,
                             GetDelayDeadline(request.max_delay_ms));
  HIVEFS_CO_TRY(co_await context_.Propose(BeginCutCommand{request.number}));
  while (coordinator_.HasUndeliveredCommit()) {
    if (GetTime() >= deadline) {
      co_return MakeError(ErrorCode::kConflict, "a commit decision of shard {} is undelivered",
                          context_.replica.GetShardId());
    }
    co_await SleepFor(kDeliveryCheckInterval);
  }
  co_return EmptyReply{};
}

// Each ownership is part of an inode. So unless the cut is violated, the owners after its command
// are those at the cut.
Task<Result<std::vector<CutOwner>>> CutService::Handle(CutRequest request) {
  context_.cut_gate.SetPhase(request.number, CutPhase::kHolding,
                             GetDelayDeadline(request.max_delay_ms));
  CutCommand command{request.number, std::move(request.projects),
                     std::move(request.omitted_projects)};
  HIVEFS_CO_TRY(co_await context_.Propose(std::move(command)));
  std::vector<CutOwner> owners;
  for (auto& [id, journal] : context_.tables.ListHostJournals()) {
    if (journal.awaits_salvage || HasJournalRows(context_.tables, kOwnerTag, id)) {
      owners.push_back({{id, journal.epoch}, std::move(journal.host_name), journal.is_evicted});
    }
  }
  co_return owners;
}

Task<Result<EmptyReply>> CutService::Handle(EndCutRequest request) {
  const absl::Cleanup end_delay = [&] {
    context_.cut_gate.SetPhase(request.number, CutPhase::kEnded);
  };
  if (HIVEFS_CO_TRY(co_await context_.Propose(EndCutCommand{request.number})))
    co_return EmptyReply{};
  co_return MakeError(ErrorCode::kConflict, "shard {} has changed during the cut",
                      context_.replica.GetShardId());
}

Task<Result<EmptyReply>> CutService::Handle(DeleteVersionsRequest request) {
  context_.cut_gate.SetPhase(request.snapshot.number, CutPhase::kEnded);
  HIVEFS_CO_TRY(co_await context_.Propose(DeleteSnapshotCommand{request.snapshot}));
  while (context_.tables.versions().snapshots().contains(request.snapshot)) {
    const Semaphore::Permit permit = co_await merge_mutex_.Acquire();
    HIVEFS_CO_TRY(co_await context_.Propose(MergeVersionsCommand{request.snapshot}));
  }
  co_return EmptyReply{};
}

Task<Result<std::vector<ShardSnapshotReport>>> CutService::Handle(
    ListShardSnapshotsRequest /*request*/) {
  HIVEFS_CO_TRY(co_await context_.replica.AwaitReadBarrier());
  std::vector<ShardSnapshotReport> reports;
  for (const auto& [id, snapshot] : context_.tables.versions().snapshots()) {
    reports.push_back({id, snapshot.is_deleting, snapshot.usage});
  }
  co_return reports;
}

}  // namespace hivefs::metadata
