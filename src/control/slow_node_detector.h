#pragma once

#include <functional>
#include <set>

#include "async/task_scope.h"
#include "control/slow_node_marks.h"
#include "rpc/shard_router.h"

namespace hivefs {

// Has the nodes probe each other, and compares the results, for as long as this node leads the
// control group. Only probes mark a node, and no queue does (journal/decisions/220-slow-nodes.md).
class SlowNodeDetector {
 public:
  // `on_mark` runs when IsSlow has become true for a node.
  SlowNodeDetector(ShardRouter& router, std::function<void()> on_mark);

  bool IsSlow(NodeId node) const { return marks_.IsMarked(node, GetTime()); }
  // The nodes that were slow in the last round, and so may be about to get a mark.
  std::set<NodeId> ListSuspectedNodes() const { return marks_.ListLastSlowNodes(); }

 private:
  using NodeDurations = std::map<NodeId, Duration>;

  // Consecutive probes of one node that took far longer than those of the median node.
  struct ProbeStreak {
    int64_t probe_count = 0;
    Duration latency_sum{};
  };

  Task<> RunRounds();
  Task<std::map<NodeId, ProbeVerdict>> RunRound(const ShardMap& map);
  // Returns true if the probes or the timer of `node` were delayed in nearly all recent rounds.
  bool RecordDelay(NodeId node, bool is_delayed);
  // Returns the value for ProbeVerdict::blocks_uploads.
  bool RecordProbe(NodeId node, Duration latency, Duration usual_latency);
  // Compares `suspects` with the median node by larger probes, and updates their `verdicts`. The
  // `strong_suspects` among them pass only with the largest probe.
  Task<> ConfirmSuspects(const ShardMap& map, std::set<NodeId> suspects,
                         std::set<NodeId> strong_suspects, NodeDurations routine_latencies,
                         std::map<NodeId, ProbeVerdict>& verdicts);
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
  // Named by a ProbePeersReply of this round, or marked ever since one has named them.
  std::set<NodeId> delaying_nodes_;
  std::map<NodeId, ProbeStreak> streaks_;
  std::set<NodeId> delayed_nodes_;  // Their last routine probe was an outlier of kMinLastingDelay.
  std::map<NodeId, TimePoint> next_confirmation_times_;
  std::map<NodeId, int> delay_scores_;
  TaskScope tasks_;
};

}  // namespace hivefs
