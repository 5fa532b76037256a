#pragma once

#include <algorithm>
#include <map>

#include "async/notifier.h"
#include "async/task_scope.h"
#include "control/capacity_tracker.h"
#include "control/control_options.h"
#include "control/control_state.h"
#include "control/leader_balancer.h"
#include "control/long_slow_nodes.h"
#include "control/node_requests.h"
#include "control/placement.h"
#include "control/slow_node_detector.h"
#include "control/split_planner.h"
#include "control/stop_marks.h"
#include "protocol/chunk_records.h"
#include "protocol/shard_admin.h"

namespace hivefs {

// Polls all nodes, for as long as this node leads the control group. It distributes the shard map,
// starts and finishes replica moves, marks lost, slow and stopping nodes, and moves leaderships.
class PlacementDriver {
 public:
  PlacementDriver(ShardRouter& router, Replica& replica, ControlState& state,
                  const ControlOptions& options);

  Task<Result<ShardMap>> HandleRequest(AddNodeRequest request);
  Task<Result<ShardMap>> HandleRequest(RemoveNodeRequest request);
  Task<Result<ShardMap>> HandleRequest(AnnounceStopRequest request);
  Task<Result<ShardMap>> HandleRequest(RevokeCredentialsRequest request);
  Task<Result<ShardMap>> HandleRequest(SplitShardRequest request);
  Task<Result<CheckPlacementReply>> HandleRequest(CheckPlacementRequest request);
  Task<Result<ShardMap>> HandleRequest(SetErasureCodeRequest request);
  // Returns whether a node has a forked replica now, or had one in the last round.
  Task<bool> PollForkedReplicas();
  // As of the last round.
  bool HasNearlyFullNode() const {
    return std::ranges::any_of(reports_,
                               [](const auto& entry) { return entry.second.IsNearlyFull(); });
  }
  // See ControlStatus. Returns 0 if there is none.
  uint64_t GetSettledMapVersion() const {
    return did_every_node_report_ ? settled_map_version_ : 0;
  }

 private:
  Task<> RunRounds();
  Task<Status> RunRound();
  Task<Status> AdoptNewestMap();
  Task<Status> AdoptReportedSplits();
  Task<NodeReports> PollNodes();
  PlacementConditions GetConditions(const ShardMap& map, Duration dead_node_timeout) const;
  bool IsMoveFinished(const ShardMap& map, const ShardInfo& shard);
  void UpdatePlacement(ShardMap& map);
  void FinishMoves(ShardMap& map);
  void MarkLostNodes(ShardMap& map) const;
  void MarkSlowNodes(ShardMap& map) const;
  Task<> PublishSlowMarks();
  SyncNodeRequest MakeSyncRequest(const ShardMap& map, NodeId node) const;
  void SendMapToNodes(const ShardMap& map);
  void MoveLeaders(const ShardMap& map, const std::vector<LeaderMove>& moves);

  ShardRouter& router_;
  Replica& replica_;
  ControlState& state_;
  const Duration dead_node_timeout_;
  const uint64_t shard_split_bytes_;
  StopMarks stop_marks_;
  CopyDebts debts_;
  LongSlowNodes long_slow_nodes_{dead_node_timeout_};
  CapacityTracker capacities_;
  LeaderBalancer leaders_;
  NodeReports reports_;  // Of the last round.
  std::map<NodeId, TimePoint> silence_start_times_;
  std::map<ShardId, NodeId> blocked_moves_;  // See CheckPlacementReply.
  uint64_t settled_map_version_ = 0;
  bool was_every_node_usable_ = false;  // When the placement was last planned.
  bool did_every_node_report_ = false;  // At the same time.
  bool has_due_splits_ = false;         // At the same time.
  SplitTriggers split_triggers_;        // At the same time.
  uint64_t started_round_count_ = 0;
  uint64_t last_successful_round_ = 0;
  Notifier round_requested_;
  Notifier round_finished_;
  SlowNodeDetector slow_nodes_{router_, [this] { tasks_.Spawn(PublishSlowMarks()); }};
  TaskScope tasks_;
};

}  // namespace hivefs
