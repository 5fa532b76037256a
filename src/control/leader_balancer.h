#pragma once

#include <map>
#include <set>
#include <vector>

#include "control/node_requests.h"

namespace hivefs {

struct LeaderMove {
  NodeId leader;
  MoveLeaderRequest request;
};

// Decides which leaderships move: all of a slow node, a few of a node at which uploads queue, and
// back to their preferred nodes (docs/development/control-plane.md). Performs no I/O.
class LeaderBalancer {
 public:
  // Call it once for each round of `reports`. No leadership returns to `suspected_nodes`.
  std::vector<LeaderMove> PlanRound(const ShardMap& map, const NodeReports& reports, TimePoint now,
                                    const std::set<NodeId>& suspected_nodes = {});

 private:
  struct NodeLoad {
    Duration wait{};              // See ChunkNodeStatistics::upload_wait_ms.
    size_t leadership_count = 0;  // Of chunk shards, with those that this round moves to the node.
    bool is_congested = false;
    bool must_shed = false;
    TimePoint congestion_time = TimePoint::min();  // Of the last round with `is_congested`.
  };

  void UpdateLoads(const ShardMap& map, const NodeReports& reports, TimePoint now);
  std::vector<MoveLeaderRequest> ListShedCandidates(const ShardMap& map, const NodeReports& reports,
                                                    NodeId node, TimePoint now) const;
  void ShedLeaderships(const ShardMap& map, const NodeReports& reports, NodeId node, TimePoint now,
                       std::vector<LeaderMove>& moves);
  void ReturnLeaderships(const ShardMap& map, const NodeReports& reports, TimePoint now,
                         const std::set<NodeId>& suspected_nodes, std::vector<LeaderMove>& moves);
  bool HasSpareCapacity(NodeId node, TimePoint now) const;

  std::map<NodeId, NodeLoad> loads_;
  TimePoint congestion_time_ = TimePoint::min();  // Of any node.
  // The shards whose preferred node was ready to lead in the last round.
  std::set<ShardId> transferable_shards_;
};

// `suspected_nodes` get a leadership only if no other voter can take it.
std::vector<LeaderMove> PlanMovesFromSlowNodes(const ShardMap& map, const NodeReports& reports,
                                               const std::set<NodeId>& suspected_nodes);

}  // namespace hivefs
