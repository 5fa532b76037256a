#include "control/gc_driver.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "async/semaphore.h"
#include "protocol/chunk_admin.h"
#include "protocol/metadata_admin.h"
#include "protocol/references.h"
#include "rpc/split_retry.h"

namespace hivefs {
namespace {

constexpr Duration kRetryInterval = 1s;
// After a loss of committed entries, every epoch is refused until a recount.
constexpr uint64_t kMaxRefusalCount = 5;
// While a node is nearly full, the pause between epochs is gc_interval divided by the first, or by
// the second if the last epoch had work.
constexpr int kLowSpacePauseDivisor = 60;
constexpr int kBusyLowSpacePauseDivisor = 600;
constexpr Duration kMinLowSpacePause = 1s;
constexpr Duration kMinBusyLowSpacePause = 100ms;
// A pass that waits for a silent host must not delay the epoch.
constexpr Duration kEarlyReapTimeout = 200ms;
constexpr size_t kMaxPullsPerNode = 4096;
constexpr size_t kMaxCollectingShardsPerNode = 16;  // Each merges up to 6 MB of deltas.

struct ShardEpochs {
  uint64_t max_delivered_epoch = 0;  // Over all chunk shards, counting a partial delivery.
  std::map<ShardId, uint64_t> sealed_epochs;

  uint64_t GetMaxEpoch() const {
    return std::max(max_delivered_epoch, std::ranges::max(std::views::values(sealed_epochs)));
  }
};

Task<Result<ShardEpochs>> FetchShardEpochs(ShardRouter& router) {
  const auto map = router.GetShardMap();
  ShardEpochs epochs;
  // A seal precedes its delivery, so in this order only a lost seal can seem to follow one.
  const auto indexes = HIVEFS_CO_TRY(co_await CallShardsOrDescendants(
      router, map->chunk_shards, ListChunkIndexRequest{.max_count = 1}));
  for (const auto& [shard, index] : indexes) {
    epochs.max_delivered_epoch = std::max(
        epochs.max_delivered_epoch, index.delivered_epoch + (index.is_delivery_partial ? 1 : 0));
  }
  const auto statistics = HIVEFS_CO_TRY(CollectValues(
      co_await CallShards(router, map->metadata_shards, GetMetadataStatisticsRequest{})));
  for (size_t index = 0; index < statistics.size(); ++index) {
    epochs.sealed_epochs[map->metadata_shards[index].id] = statistics[index].sealed_epoch;
  }
  co_return epochs;
}

// If a metadata shard sealed an epoch a second time, the chunk shards that have delivered the first
// run would miss the references of the second.
Status CheckShardEpochs(const ShardEpochs& epochs, uint64_t epoch) {
  for (const auto& [shard, sealed_epoch] : epochs.sealed_epochs) {
    if (std::max(epoch - 1, epochs.max_delivered_epoch) <= sealed_epoch && sealed_epoch <= epoch)
      continue;
    return MakeError(
        ErrorCode::kFailedPrecondition,
        "committed entries are lost: epoch {} is due, epoch {} is delivered, and shard "
        "{} has sealed epoch {}. Bring back the missing disks, or run `hivefs node "
        "confirm-disk NAME --accept-data-loss` for any node",
        epoch, epochs.max_delivered_epoch, shard, sealed_epoch);
  }
  return {};
}

// A chunk shard pulls from all metadata shards at once, which takes about 10 KB for each. So only a
// few of the shards that prefer the same leader collect together.
Task<Status> CollectChunkShards(ShardRouter& router, const ShardMap& map, uint64_t epoch) {
  const size_t slot_count = std::clamp<size_t>(kMaxPullsPerNode / map.metadata_shards.size(), 2,
                                               kMaxCollectingShardsPerNode);
  std::map<NodeId, Semaphore> slots;
  const auto collect_shard = [&](const ShardInfo& shard) -> Task<Status> {
    Semaphore& node_slots = slots.try_emplace(shard.nodes.front(), slot_count).first->second;
    const Semaphore::Permit slot = co_await node_slots.Acquire();
    std::vector<ShardInfo> shards{shard};
    co_return (
        co_await CallShardsOrDescendants(router, std::move(shards), CollectChunksRequest{epoch}))
        .status();
  };
  std::vector<Task<Status>> calls;
  calls.reserve(map.chunk_shards.size());
  for (const ShardInfo& shard : map.chunk_shards) calls.push_back(collect_shard(shard));
  for (const Status& outcome : co_await AwaitAll(std::move(calls))) HIVEFS_CO_TRY(outcome);
  co_return Status();
}

}  // namespace

GcDriver::GcDriver(ShardRouter& router, Replica& replica, ControlState& state, Duration interval,
                   std::function<Task<bool>()> has_forked_replicas,
                   std::function<bool()> is_space_low)
    : router_(router),
      replica_(replica),
      state_(state),
      has_forked_replicas_(std::move(has_forked_replicas)),
      is_space_low_(std::move(is_space_low)),
      proposed_epoch_(state.gc_progress().started_epoch) {
  tasks_.Spawn(RunRequestedEpochs());
  tasks_.Spawn(RequestPeriodicEpochs(interval));
}

Task<Result<GcProgress>> GcDriver::HandleRequest(RunGcRequest /*request*/) {
  const auto map = router_.GetShardMap();
  const auto call_shards = [&](const auto& request) {
    return CallShards(router_, map->metadata_shards, request);
  };
  const std::vector<RechunkFilesReply> replies =
      HIVEFS_CO_TRY(CollectValues(co_await call_shards(RechunkFilesRequest{.only_recalls = true})));
  if (std::ranges::any_of(replies, &RechunkFilesReply::has_files)) {
    // Re-chunking keeps shared chunks, so it needs reference counts without the deleted files.
    HIVEFS_CO_TRY(CollectValues(co_await call_shards(ReapOrphansRequest{})));
    HIVEFS_CO_TRY(co_await RunFreshEpoch());
    HIVEFS_CO_TRY(CollectValues(co_await call_shards(RechunkFilesRequest{})));
  }
  HIVEFS_CO_TRY(CollectValues(co_await call_shards(ReapOrphansRequest{})));
  // The first epoch condemns a chunk, and the second deletes it.
  HIVEFS_CO_TRY(co_await RunFreshEpoch());
  HIVEFS_CO_TRY(co_await RunFreshEpoch());
  co_return state_.gc_progress();
}

Task<Result<GcProgress>> GcDriver::HandleRequest(StartGcRequest request) {
  if (request.is_deferred) {
    has_deferred_request_ = true;
  } else {
    RequestEpoch();
  }
  co_return state_.gc_progress();
}

Task<Result<HoldGcReply>> GcDriver::HandleRequest(HoldGcRequest request) {
  const Duration duration = std::min<Duration>(request.duration_ms * 1ms, kMaxGcHoldDuration);
  if (duration > 0s && !hold_deadlines_.contains(request.holder_id)) {
    HIVEFS_CO_TRY(co_await RunFreshEpoch());
  }
  hold_deadlines_[request.holder_id] = kNoDeadline;
  const absl::Cleanup start_expiry = [&] {
    hold_deadlines_[request.holder_id] = GetTime() + duration;
    state_changed_.NotifyAll();
  };
  while (IsEpochRunning()) co_await state_changed_.Wait();
  const uint64_t epoch = state_.gc_progress().finished_epoch;
  HIVEFS_CO_TRY(co_await replica_.AwaitReadBarrier());
  co_return HoldGcReply{epoch};
}

Task<Status> GcDriver::RecountReferences() {
  const uint64_t recount_number = ++requested_recount_count_;
  refusal_count_ = 0;
  while (finished_recount_count_ < recount_number) HIVEFS_CO_TRY(co_await RunFreshEpoch());
  co_return Status();
}

Task<Status> GcDriver::AwaitShardLeaders() {
  HIVEFS_CO_TRY(co_await FetchShardEpochs(router_));
  co_return Status();
}

Task<> GcDriver::RequestPeriodicEpochs(Duration interval) {
  constexpr Duration kMinInterval = 10ms;
  Duration epoch_duration{};
  bool had_work = false;
  while (true) {
    // Pausing for `epoch_duration` keeps the additional epochs from taking over half of the time.
    co_await PauseBetweenEpochs(std::max(interval, kMinInterval), epoch_duration, had_work);
    const TimePoint start_time = GetTime();
    if (const auto map = router_.GetShardMap();
        is_space_low_() && map->GetLevels().node >= kLevel1) {
      co_await CallShards(router_, map->metadata_shards, ReapOrphansRequest{.is_periodic = true},
                          start_time + kEarlyReapTimeout);
    }
    const Result<bool> has_work = co_await HasPendingWork();
    const bool is_requested = std::exchange(has_deferred_request_, false);
    had_work = has_work.ok() && *has_work;
    if (is_requested || !has_work.ok() || *has_work) std::ignore = co_await RunFreshEpoch();
    epoch_duration = GetTime() - start_time;
  }
}

Task<> GcDriver::PauseBetweenEpochs(Duration interval, Duration min_pause, bool had_work) {
  const Duration check_interval =
      had_work && is_space_low_()
          ? std::max(interval / kBusyLowSpacePauseDivisor, kMinBusyLowSpacePause)
          : std::max(interval / kLowSpacePauseDivisor, kMinLowSpacePause);
  for (Duration elapsed{}; elapsed < interval;) {
    const Duration duration = std::min(check_interval, interval - elapsed);
    co_await SleepFor(duration);
    elapsed += duration;
    if (elapsed >= min_pause && is_space_low_()) break;
  }
}

Task<Result<bool>> GcDriver::HasPendingWork() {
  const auto map = router_.GetShardMap();
  const auto metadata_statistics = HIVEFS_CO_TRY(CollectValues(
      co_await CallShards(router_, map->metadata_shards, GetMetadataStatisticsRequest{})));
  for (const MetadataStatistics& statistics : metadata_statistics) {
    if (statistics.unsealed_delta_count != 0) co_return true;
  }
  const auto chunk_statistics = HIVEFS_CO_TRY(co_await CallShardsOrDescendants(
      router_, map->chunk_shards, GetChunkShardStatisticsRequest{}));
  co_return std::ranges::any_of(
      chunk_statistics, [](const auto& entry) { return entry.second.candidate_batch_count != 0; });
}

uint64_t GcDriver::RequestEpoch() {
  const uint64_t epoch = proposed_epoch_ + 1;
  requested_epoch_ = std::max(requested_epoch_, epoch);
  state_changed_.NotifyAll();
  return epoch;
}

Task<Status> GcDriver::RunFreshEpoch() {
  const uint64_t epoch = RequestEpoch();
  // The operator may have accepted the loss since these refusals.
  uint64_t earlier_refusal_count = refusal_count_;
  while (state_.gc_progress().finished_epoch < epoch) {
    co_await state_changed_.Wait();
    earlier_refusal_count = std::min(earlier_refusal_count, refusal_count_);
    if (refusal_count_ >= earlier_refusal_count + kMaxRefusalCount) {
      co_return MakeError(ErrorCode::kFailedPrecondition, "GC cannot proceed: {}", last_error_);
    }
  }
  co_return Status();
}

bool GcDriver::IsEpochRunning() const {
  return proposed_epoch_ > state_.gc_progress().finished_epoch;
}

Task<> GcDriver::RunRequestedEpochs() {
  co_await YieldToLoop();
  while (true) {
    std::erase_if(hold_deadlines_, [](const auto& hold) { return hold.second <= GetTime(); });
    if (!IsEpochRunning()) {
      if (requested_epoch_ <= proposed_epoch_ || !hold_deadlines_.empty()) {
        co_await AwaitFor(kRetryInterval, state_changed_.Wait());
        continue;
      }
      ++proposed_epoch_;
    }
    const Status outcome = co_await RunEpoch();
    if (!outcome.ok() && outcome.message() != last_error_) {
      spdlog::warn("GC epoch {} is delayed: {}", proposed_epoch_, outcome.message());
    }
    last_error_ = outcome.message();
    refusal_count_ = outcome.code() == ErrorCode::kFailedPrecondition ? refusal_count_ + 1 : 0;
    state_changed_.NotifyAll();
    if (!outcome.ok()) co_await SleepFor(kRetryInterval);
  }
}

// The references of a stopped replica are not counted, and the operator may still choose it.
Task<Status> GcDriver::CheckNoReplicaForked() {
  if (!co_await has_forked_replicas_()) co_return Status();
  co_return Status(ErrorCode::kFailedPrecondition,
                   "some shard has two histories; see \"Forked history\" in the runbook");
}

Task<Status> GcDriver::RunEpoch() {
  HIVEFS_CO_TRY(co_await CheckNoReplicaForked());
  HIVEFS_CO_TRY(co_await CommitEpochStart());
  const ShardEpochs epochs = HIVEFS_CO_TRY(co_await FetchShardEpochs(router_));
  // That call waits for shards without a leader, whose returning nodes can reveal a fork.
  HIVEFS_CO_TRY(co_await CheckNoReplicaForked());
  const uint64_t recount_count = requested_recount_count_;
  const bool is_recount = finished_recount_count_ < recount_count;
  if (is_recount) {
    // A chunk shard recounts when it is asked to skip an epoch.
    proposed_epoch_ = std::max(proposed_epoch_, epochs.GetMaxEpoch() + 2);
    HIVEFS_CO_TRY(co_await CommitEpochStart());
  } else if (const Status status = CheckShardEpochs(epochs, proposed_epoch_); !status.ok()) {
    if (!state_.loss_progress().needs_recount) co_return status;
    co_return Status(ErrorCode::kUnavailable, "the recount after an accepted loss has not started");
  }
  const uint64_t epoch = proposed_epoch_;
  const auto map = router_.GetShardMap();
  // A shard that loses its seal after the check must not seal again.
  std::vector<ShardInfo> unsealed_shards = map->metadata_shards;
  std::erase_if(unsealed_shards,
                [&](const ShardInfo& shard) { return epochs.sealed_epochs.at(shard.id) == epoch; });
  HIVEFS_CO_TRY(
      CollectValues(co_await CallShards(router_, unsealed_shards, SealRequest{epoch, is_recount})));
  HIVEFS_CO_TRY(co_await CollectChunkShards(router_, *map, epoch));
  HIVEFS_CO_TRY(co_await state_.CommitGcProgress({epoch, epoch}));
  finished_recount_count_ = recount_count;
  co_return Status();
}

// A deposed leader cannot commit this, so it cannot seal during its successor's hold.
Task<Status> GcDriver::CommitEpochStart() {
  return state_.CommitGcProgress({proposed_epoch_, state_.gc_progress().finished_epoch});
}

}  // namespace hivefs
