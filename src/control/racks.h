#pragma once

// Rack tolerance. A node with no rack counts as a rack of its own.

#include <vector>

#include "protocol/shard_map.h"

namespace hivefs {

std::vector<size_t> CountNodesPerRack(const ShardMap& map, const std::vector<NodeId>& nodes);
// True if the loss of any one rack leaves `shard` a majority of its voters, and enough holders to
// read each of its chunks.
bool SurvivesRackLoss(const ShardMap& map, const ShardInfo& shard);
// The second condition alone. It holds for a shard that has no chunks.
bool HoldersSurviveRackLoss(const ShardMap& map, const ShardInfo& shard);
// Counts the shards that do not survive the loss of a rack, and that the pool's racks allow to
// spread more widely.
uint64_t CountRackDependentShards(const ShardMap& map);
// Counts the other shards that do not survive the loss of a rack. If no node has a rack, the pool
// claims no such tolerance, and the result is 0.
uint64_t CountShardsWithTooFewRacks(const ShardMap& map);

}  // namespace hivefs
