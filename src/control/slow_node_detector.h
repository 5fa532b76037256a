#pragma once

#include <functional>
#include <set>

#include "async/task_scope.h"
#include "base/decaying_sum.h"
#include "control/slow_node_marks.h"
#include "control/slow_node_throughput.h"
#include "rpc/shard_router.h"

namespace hivefs {

// Has the nodes probe each other, and compares the results, for as long as this node leads the
// control group. A low throughput or stalls mark a node, and no queue does
// (journal/decisions/220-slow-nodes.md).
class SlowNodeDetector {
 public:
  // `on_mark` runs when IsSlow has become true for a node.
  SlowNodeDetector(ShardRouter& router, std::function<void()> on_mark);

  bool IsSlow(NodeId node) const { return marks_.IsMarked(node, GetTime()); }
  // The nodes that were slow in the last round, and so may be about to get a mark.
  std::set<NodeId> ListSuspectedNodes() const { return marks_.ListLastSlowNodes(); }

 private:
  using NodeDurations = std::map<NodeId, Duration>;
  using NodeSamples = std::map<NodeId, ThroughputSample>;

  Task<> RunRounds();
  Task<std::map<NodeId, ProbeVerdict>> RunRound(const ShardMap& map);
  // Returns the longest recent stall of the median node.
  Duration UpdatePeakStalls(const std::set<NodeId>& nodes);
  // Returns true if the probes or the timer of `node` were delayed in nearly all recent rounds.
  bool RecordDelay(NodeId node, bool is_delayed);
  // Returns the nodes whose throughput this round compares, from their `routine_samples`.
  std::set<NodeId> SelectSuspects(const NodeSamples& routine_samples);
  // Compares `suspects` with the other nodes, by larger probes if their rates need those. Returns
  // the suspects that it has compared.
  Task<std::set<NodeId>> CompareThroughputs(const ShardMap& map, std::set<NodeId> suspects,
                                            NodeSamples routine_samples);
  void RecordComparison(const ShardMap& map, NodeId node, const ThroughputSample& sample,
                        const ThroughputSample& reference, Duration slow_routine_latency);
  Duration GetRecentStall(NodeId node);
  bool CanSendProbes(NodeId node) const;
  // Returns the targets of each node that gets a ProbePeersRequest.
  std::map<NodeId, std::vector<NodeId>> AssignProbers(const ShardMap& map,
                                                      const std::set<NodeId>& targets) const;
  // Returns a sample for each of `targets` that is up.
  Task<NodeSamples> ProbeNodes(const ShardMap& map, const std::set<NodeId>& targets,
                               uint32_t byte_count);

  ShardRouter& router_;
  const std::function<void()> on_mark_;
  SlowNodeMarks marks_;
  std::set<NodeId> silent_nodes_;  // They did not answer their last ProbePeersRequest.
  NodeDurations timer_stalls_;     // Reported since the end of the previous round.
  NodeDurations previous_timer_stalls_;
  NodeDurations peak_timer_stalls_;                 // They decay with each round.
  std::set<NodeId> delaying_nodes_;                 // Named by a ProbePeersReply of this round.
  std::map<NodeId, ThroughputSample> chunk_rates_;  // Only the rates that each node has reported.
  DecayingSum peak_store_rate_{2s};                 // Of the mean node.
  std::set<NodeId> outliers_;                       // By their last routine probe.
  std::set<NodeId> delayed_nodes_;                  // They would prolong the probes that they send.
  std::map<NodeId, NodeThroughput> throughputs_;
  std::map<NodeId, TimePoint> next_comparison_times_;
  std::map<NodeId, int> delay_scores_;
  size_t congested_round_count_ = 0;  // Consecutive rounds in which every probe was slow.
  TaskScope tasks_;
};

}  // namespace hivefs
