#pragma once

#include <deque>
#include <map>
#include <set>

#include "base/units.h"
#include "protocol/shard_map.h"

namespace hivefs {

// A node is slow at this multiple of the pool's median.
inline constexpr int kSlowNodeFactor = 4;

// What one round of probes has shown about a node.
struct ProbeVerdict {
  bool is_slow = false;  // Compared with the other nodes.
  bool has_stalled = false;
  // Only its probe shows the stall, and took under twice the median, as on a congested network.
  bool is_stall_shared = false;
  bool has_usual_latency = false;    // It has answered the routine probe, and was no outlier.
  bool fails_routine_probe = false;  // It is so slow that no larger probe was needed.
  bool exceeds_own_stall = false;    // That probe took much longer than the node has stalled.
  bool blocks_uploads =
      false;                 // Leaders wait for it, and several probes in a row were far too slow.
  bool limits_pool = false;  // For several rounds it was busy, and its peers had much to spare.
};

// Decides from the rounds of probes which nodes are marked as slow
// (docs/development/control-plane.md). Performs no I/O.
class SlowNodeMarks {
 public:
  // Keeps the marks that an earlier control leader has put in `map`.
  SlowNodeMarks(const ShardMap& map, TimePoint now);

  // `verdicts` has every node of the pool. Returns true if a mark has started.
  bool RecordRound(const std::map<NodeId, ProbeVerdict>& verdicts, TimePoint start_time,
                   TimePoint end_time);
  bool IsMarked(NodeId node, TimePoint time) const;
  // The nodes that were slow in the last round.
  std::set<NodeId> ListLastSlowNodes() const;
  // True if `node` had the usual latency in the last round, and was neither slow nor stalled.
  bool HasRecovered(NodeId node) const;

 private:
  struct NodeHistory {
    size_t slow_round_count = 0;         // Consecutive rounds, since `slow_start_time`.
    size_t unexplained_round_count = 0;  // Those of them with `exceeds_own_stall`.
    TimePoint slow_start_time;
    // Since then, it has had the usual latency in each round, and was never slow or stalled.
    TimePoint recovery_time = TimePoint::max();
    bool has_new_stall = false;  // In the last round.
    std::deque<TimePoint> stall_times;
    Duration mark_duration{};
    TimePoint mark_end_time = TimePoint::min();
  };

  // Returns true if the mark is new.
  bool MarkNode(NodeHistory& node, TimePoint now, bool is_persistently_slow,
                bool fails_routine_probe);
  // Returns true if it has started a short mark, which only further evidence extends.
  bool MarkNodeEarly(NodeHistory& node, TimePoint now);
  bool IsMarkLimitReached(TimePoint now) const;
  // True if over two thirds of the nodes have stalled repeatedly since `start_time`.
  bool HaveMostStalled(TimePoint start_time) const;
  // Ends the mark of one node that had recovered by `max_recovery_time`. Returns false if none had.
  bool UnmarkRecoveredNode(TimePoint max_recovery_time, Duration max_mark_duration, TimePoint now);

  std::map<NodeId, NodeHistory> nodes_;
};

}  // namespace hivefs
