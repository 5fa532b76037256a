#include "control/gc_driver.h"

#include <spdlog/spdlog.h>

#include "protocol/chunk_admin.h"
#include "protocol/metadata_admin.h"
#include "protocol/references.h"
#include "rpc/fan_out.h"

namespace hivefs {
namespace {

constexpr Duration kRetryInterval = 1s;
// A metadata shard that has lost its majority refuses every epoch.
constexpr uint64_t kMaxRefusalCount = 5;

}  // namespace

GcDriver::GcDriver(ShardRouter& router, Replica& replica, ControlState& state, Duration interval)
    : router_(router),
      replica_(replica),
      state_(state),
      proposed_epoch_(state.gc_progress().started_epoch) {
  tasks_.Spawn(RunRequestedEpochs());
  tasks_.Spawn(RequestPeriodicEpochs(interval));
}

Task<Result<GcProgress>> GcDriver::HandleRequest(RunGcRequest /*request*/) {
  const auto map = router_.GetShardMap();
  HIVEFS_CO_TRY(
      CollectValues(co_await CallShards(router_, map->metadata_shards, RechunkFilesRequest{})));
  HIVEFS_CO_TRY(
      CollectValues(co_await CallShards(router_, map->metadata_shards, ReapOrphansRequest{})));
  // The first epoch condemns a chunk, and the second deletes it.
  HIVEFS_CO_TRY(co_await RunFreshEpochs(2));
  co_return state_.gc_progress();
}

Task<Result<GcProgress>> GcDriver::HandleRequest(StartGcRequest /*request*/) {
  RequestEpochs(1);
  co_return state_.gc_progress();
}

Task<Result<HoldGcReply>> GcDriver::HandleRequest(HoldGcRequest request) {
  const Duration duration = std::min<Duration>(request.duration_ms * 1ms, kMaxGcHoldDuration);
  if (duration > 0s && !hold_deadlines_.contains(request.holder_id)) {
    HIVEFS_CO_TRY(co_await RunFreshEpochs(1));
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

Task<> GcDriver::RequestPeriodicEpochs(Duration interval) {
  constexpr Duration kMinInterval = 10ms;
  while (true) {
    co_await SleepFor(std::max(interval, kMinInterval));
    const Result<bool> has_work = co_await HasPendingWork();
    if (!has_work.ok() || *has_work) std::ignore = co_await RunFreshEpochs(1);
  }
}

Task<Result<bool>> GcDriver::HasPendingWork() {
  const auto map = router_.GetShardMap();
  const auto metadata_statistics = HIVEFS_CO_TRY(CollectValues(
      co_await CallShards(router_, map->metadata_shards, GetMetadataStatisticsRequest{})));
  for (const MetadataStatistics& statistics : metadata_statistics) {
    if (statistics.unsealed_delta_count != 0) co_return true;
  }
  const auto chunk_statistics = HIVEFS_CO_TRY(CollectValues(
      co_await CallShards(router_, map->chunk_shards, GetChunkShardStatisticsRequest{})));
  co_return std::ranges::any_of(chunk_statistics, [](const ChunkShardStatistics& statistics) {
    return statistics.candidate_batch_count != 0;
  });
}

uint64_t GcDriver::RequestEpochs(uint64_t epoch_count) {
  const uint64_t epoch = proposed_epoch_ + epoch_count;
  requested_epoch_ = std::max(requested_epoch_, epoch);
  state_changed_.NotifyAll();
  return epoch;
}

Task<Status> GcDriver::RunFreshEpochs(uint64_t epoch_count) {
  const uint64_t epoch = RequestEpochs(epoch_count);
  while (state_.gc_progress().finished_epoch < epoch) {
    co_await state_changed_.Wait();
    if (refusal_count_ >= kMaxRefusalCount) {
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

Task<Status> GcDriver::RunEpoch() {
  const uint64_t epoch = proposed_epoch_;
  // A deposed leader cannot commit this, so it cannot seal during its successor's hold.
  HIVEFS_CO_TRY(co_await state_.CommitGcProgress({epoch, epoch - 1}));
  const auto map = router_.GetShardMap();
  HIVEFS_CO_TRY(
      CollectValues(co_await CallShards(router_, map->metadata_shards, SealRequest{epoch})));
  HIVEFS_CO_TRY(
      CollectValues(co_await CallShards(router_, map->chunk_shards, CollectChunksRequest{epoch})));
  co_return co_await state_.CommitGcProgress({epoch, epoch});
}

}  // namespace hivefs
