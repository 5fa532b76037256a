#pragma once

// Rack tolerance. A node with no rack counts as a rack of its own.

#include <vector>

#include "protocol/shard_map.h"

namespace hivefs {

std::vector<size_t> CountNodesPerRack(const ShardMap& map, const std::vector<NodeId>& nodes);
// True if a majority of `voters` remains without any one rack.
bool SurvivesRackLoss(const ShardMap& map, const std::vector<NodeId>& voters);
// Counts the shards that would lose their majority with one rack, and that the pool's racks allow
// to spread more widely.
uint64_t CountRackDependentShards(const ShardMap& map);
// Counts the other shards that would lose their majority with one rack. If no node has a rack, the
// pool claims no such tolerance, and the result is 0.
uint64_t CountShardsWithTooFewRacks(const ShardMap& map);

}  // namespace hivefs
