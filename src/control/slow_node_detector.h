#pragma once

#include <functional>
#include <set>

#include "async/task_scope.h"
#include "control/slow_node_marks.h"
#include "rpc/shard_router.h"

namespace hivefs {

// Has the nodes probe each other, and compares the results, for as long as this node leads the
// control group. It knows nothing of uploads or of Raft (journal/decisions/220-slow-nodes.md).
class SlowNodeDetector {
 public:
  // `on_mark` runs when IsSlow has become true for a node.
  SlowNodeDetector(ShardRouter& router, std::function<void()> on_mark);

  bool IsSlow(NodeId node) const { return marks_.IsMarked(node, GetTime()); }
  // The leaders of erasure-coded shards wait for `nodes`. These get the larger probes, with a lower
  // threshold, until they are neither reported nor marked.
  void ReportDelayingMembers(std::set<NodeId> nodes);

 private:
  using NodeDurations = std::map<NodeId, Duration>;

  Task<> RunRounds();
  Task<std::map<NodeId, ProbeVerdict>> RunRound(const ShardMap& map);
  // Returns true if the probes or the timer of `node` were delayed in nearly all recent rounds.
  bool RecordDelay(NodeId node, bool is_delayed);
  // Compares `suspects` with `reference` by larger probes, and returns the slow ones.
  Task<std::set<NodeId>> ConfirmSuspects(const ShardMap& map, std::set<NodeId> suspects,
                                         NodeId reference);
  bool CanSendProbes(NodeId node) const;
  // Returns the lowest latency that a peer has measured for each of `targets` that is up.
  Task<NodeDurations> ProbeNodes(const ShardMap& map, const std::set<NodeId>& targets,
                                 uint32_t byte_count);

  ShardRouter& router_;
  const std::function<void()> on_mark_;
  SlowNodeMarks marks_;
  std::set<NodeId> silent_nodes_;  // They did not answer their last ProbePeersRequest.
  NodeDurations timer_stalls_;     // Reported since the end of the previous round.
  NodeDurations previous_timer_stalls_;
  std::set<NodeId> delaying_members_;
  std::map<NodeId, TimePoint> next_confirmation_times_;
  std::map<NodeId, int> delay_scores_;
  TaskScope tasks_;
};

}  // namespace hivefs
