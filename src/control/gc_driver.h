#pragma once

#include <map>
#include <string>

#include "async/notifier.h"
#include "async/task_scope.h"
#include "control/control_state.h"

namespace hivefs {

// Runs garbage collection epochs, for as long as this node leads the control group. An epoch seals
// every metadata shard, and then has every chunk shard deliver and sweep. Each step is idempotent,
// so a new leader repeats an unfinished epoch.
class GcDriver {
 public:
  GcDriver(ShardRouter& router, Replica& replica, ControlState& state, Duration interval,
           std::function<Task<bool>()> has_forked_replicas, std::function<bool()> is_space_low);

  Task<Result<GcProgress>> HandleRequest(RunGcRequest request);
  Task<Result<GcProgress>> HandleRequest(StartGcRequest request);
  Task<Result<HoldGcReply>> HandleRequest(HoldGcRequest request);
  // Returns after an epoch that is higher than any shard's, in which every chunk shard has
  // recounted.
  Task<Status> RecountReferences();
  // Returns once the leader of every metadata and chunk shard has answered.
  Task<Status> AwaitShardLeaders();

  // Empty unless the last attempt at the running epoch failed.
  const std::string& last_error() const { return last_error_; }

 private:
  Task<> RequestPeriodicEpochs(Duration interval);
  // Sleeps for `interval`. While space is low, it returns earlier, but not before `min_pause`.
  Task<> PauseBetweenEpochs(Duration interval, Duration min_pause, bool had_work);
  Task<Result<bool>> HasPendingWork();
  // Returns an epoch whose seals all follow this call.
  uint64_t RequestEpoch();
  Task<Status> RunFreshEpoch();
  Task<> RunRequestedEpochs();
  Task<Status> CheckNoReplicaForked();
  Task<Status> RunEpoch();
  Task<Status> CommitEpochStart();
  bool IsEpochRunning() const;

  ShardRouter& router_;
  Replica& replica_;
  ControlState& state_;
  const std::function<Task<bool>()> has_forked_replicas_;
  const std::function<bool()> is_space_low_;
  uint64_t requested_epoch_ = 0;
  uint64_t proposed_epoch_;  // The last one whose start may have been committed.
  bool has_deferred_request_ = false;
  uint64_t requested_recount_count_ = 0;
  uint64_t finished_recount_count_ = 0;
  std::map<uint64_t, TimePoint> hold_deadlines_;
  std::string last_error_;
  uint64_t refusal_count_ = 0;  // Consecutive attempts that failed with kFailedPrecondition.
  Notifier state_changed_;
  TaskScope tasks_;
};

}  // namespace hivefs
