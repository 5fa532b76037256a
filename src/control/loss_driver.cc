#include "control/loss_driver.h"

#include "protocol/shard_map_validation.h"
#include "rpc/fan_out.h"

namespace hivefs {
namespace {

constexpr Duration kMapFetchTimeout = 5s;
constexpr Duration kLossRetryInterval = 1s;
constexpr Duration kMinAuditInterval = 5s;
// An audit delays GC, so the pause after it is this many times as long.
constexpr int kAuditIntervalFactor = 10;
// Nodes of the abandoned history may still run, and would act as the new nodes with their ids.
constexpr uint32_t kMaxLostNodeIdCount = 4096;
// Ids skip to the seconds since then if they can, so that two restores of one backup differ.
constexpr int64_t kNodeIdOriginSeconds = 1'767'225'600;  // 2026.

}  // namespace

LossDriver::LossDriver(Environment& environment, ShardRouter& router, ControlState& state,
                       GcDriver& gc_driver, DamageAudit audit_damage)
    : environment_(environment),
      router_(router),
      state_(state),
      gc_driver_(gc_driver),
      audit_damage_(std::move(audit_damage)) {
  tasks_.Spawn(ResolveLosses());
}

Task<Result<EmptyReply>> LossDriver::HandleRequest(RecordLossRequest request) {
  const Semaphore::Permit permit = co_await commit_mutex_.Acquire();
  LossProgress progress = state_.loss_progress();
  progress.state = AcceptedLossState::kUnchecked;
  if (request.is_accepted) progress.needs_new_map = progress.needs_recount = true;
  HIVEFS_CO_TRY(co_await state_.CommitLossProgress(progress));
  ++recorded_loss_count_;
  loss_recorded_.NotifyAll();
  co_return EmptyReply{};
}

Task<> LossDriver::ResolveLosses() {
  while (true) {
    while (state_.loss_progress().state == AcceptedLossState::kNone) co_await loss_recorded_.Wait();
    co_await YieldToLoop();
    const uint64_t loss_count = recorded_loss_count_;
    LossProgress progress = state_.loss_progress();
    Duration delay = 0s;
    if (progress.needs_new_map) {
      progress.needs_new_map = !(co_await SupersedeAbandonedMaps()).ok();
    } else if (progress.needs_recount) {
      progress.needs_recount = !(co_await gc_driver_.RecountReferences()).ok();
    } else {
      const TimePoint start_time = GetTime();
      const Result<AcceptedLossState> state = co_await audit_damage_(router_);
      if (state.ok() && *state != AcceptedLossState::kUnchecked) progress.state = *state;
      delay = kMinAuditInterval;
      if (state.ok()) delay = std::max(delay, (GetTime() - start_time) * kAuditIntervalFactor);
    }
    if (progress != state_.loss_progress()) {
      const Semaphore::Permit permit = co_await commit_mutex_.Acquire();
      if (loss_count != recorded_loss_count_) continue;  // The step must follow the latest loss.
      if (!(co_await state_.CommitLossProgress(progress)).ok()) delay = kLossRetryInterval;
    } else {
      delay = std::max(delay, kLossRetryInterval);
    }
    if (loss_count == recorded_loss_count_) co_await AwaitFor(delay, loss_recorded_.Wait());
  }
}

// Absent nodes and hosts may have maps of an abandoned history, with higher versions. The current
// map must supersede them, but only if it reaches every shard: otherwise it may be the outdated
// one. The time orders even two histories that were restored from the same backup.
Task<Status> LossDriver::SupersedeAbandonedMaps() {
  for (bool is_new_map = true; is_new_map;) {
    HIVEFS_CO_TRY(co_await gc_driver_.AwaitShardLeaders());
    is_new_map = co_await FetchNewestShardMap(router_, kMapFetchTimeout);
  }
  const int64_t seconds = std::max<int64_t>(environment_.GetWallTime().seconds, 0);
  const uint64_t microseconds = seconds * kMapVersionsPerSecond;
  const auto skip_node_ids = [clock_id = seconds - kNodeIdOriginSeconds](ShardMap& map) {
    uint32_t& id = map.last_node_id.value;
    id = clock_id > id && clock_id <= INT32_MAX ? clock_id : id + kMaxLostNodeIdCount;
    return Status();
  };
  co_return co_await state_.ModifyShardMap(skip_node_ids, microseconds);
}

}  // namespace hivefs
