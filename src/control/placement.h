#pragma once

#include <array>
#include <map>
#include <set>
#include <span>
#include <vector>

#include "control/space_budget.h"
#include "protocol/shard_map.h"

namespace hivefs {

// For some nodes, the largest number of hash prefixes whose chunks each should hold.
using PrefixLimits = std::map<NodeId, uint32_t>;

// What the control leader has observed.
struct PlacementConditions {
  std::set<NodeId> live_nodes;
  std::set<NodeId> dead_nodes;  // A node that is silent only briefly is in neither set.
  // These have no space for metadata, and receive no replica. `space` limits the holders of chunks.
  std::set<NodeId> low_first_disk_nodes;
  PrefixLimits long_slow_nodes;         // See LongSlowNodes.
  std::set<NodeId> marked_nodes;        // As slow. Moves that only balance wait for them.
  std::set<ShardId> available_shards;   // Those with a leader; only these can change membership.
  bool has_growing_shards = false;      // See CountGrowingShards.
  std::set<ShardId> recovering_shards;  // A restarted or new replica awaits another voter.
  SpaceBudget space;                    // With no shard counted.
  uint64_t blocked_move_count = 0;      // These delay no other move.
  // Limits the copies that rebalancing sends to one node at a time, for each kind of shard.
  uint32_t max_move_count_per_node = 4;
  bool allows_splits = false;      // No history is forked, and no loss is unresolved.
  uint64_t shard_split_bytes = 0;  // See ControlOptions.
  // These have yet to apply the map, to open a chunk replica, or to count one after a split.
  std::set<NodeId> splitting_nodes;
};

// Returns `map` with the next moves started: replicas leave dead, removing, slow and full nodes,
// and if there is nothing else to do, they spread over racks and nodes, and then each shard gets
// the number of voters that suits the live nodes. A shard with no fault of its own regains its
// extra voters in any case. A stopping node keeps its replicas in the shards that have no other
// fault. A chunk shard moves only to a node with space for it. The version is unchanged.
ShardMap PlanReplicaMoves(ShardMap map, const PlacementConditions& conditions);
// Returns `map` once all replicas that can leave dead, removing and full nodes have done so.
ShardMap PredictEvacuation(ShardMap map, const PlacementConditions& conditions);
// Returns `map` once all moves that PlanReplicaMoves would start have finished.
ShardMap PredictPlacement(ShardMap map, PlacementConditions conditions);

// Fails unless the nodes without is_removing suffice for the base voters of every shard.
Status CheckRemainingNodeCount(const ShardMap& map, NodeId removed_node);
// The control shard, the metadata shards and the chunk shards.
std::array<std::span<ShardInfo>, 3> GetShardsByKind(ShardMap& map);
uint64_t CountMovingShards(const ShardMap& map);

}  // namespace hivefs
