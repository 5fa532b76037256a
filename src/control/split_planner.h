#pragma once

// Decides which chunk shards split. A split copies no chunk, but each shard adds requests and log
// entries, and shards never merge. So a pool splits only as far as its nodes can use the shards.

#include "control/placement.h"

namespace hivefs {

// Fails unless the feature levels, the shard count and the range of `shard` permit its split.
Status CheckShardCanSplit(const ShardMap& map, ShardId shard);

// The shards that should split before any holder moves, largest first: there are too few for the
// nodes, or they exceed PlacementConditions::shard_split_bytes.
std::vector<ShardId> ListOversizedShards(const ShardMap& map,
                                         const PlacementConditions& conditions);
// Returns ListOversizedShards or, if that is empty and no move of a whole shard helps the most
// loaded node, a shard of which a part would.
std::vector<ShardId> ListDueSplits(const ShardMap& map, const PlacementConditions& conditions);
// Splits those of `shards` that are neither moving nor recovering, at most one on each node.
// Returns their number.
size_t StartSplits(ShardMap& map, const std::vector<ShardId>& shards,
                   const PlacementConditions& conditions);

// What can make a split due although the map and the nodes are unchanged. Cheap to compute.
struct SplitTriggers {
  uint64_t oversized_shard_count = 0;
  bool is_pool_filling = false;

  bool operator==(const SplitTriggers&) const = default;
};
SplitTriggers GetSplitTriggers(const ShardMap& map, const SpaceBudget& space,
                               uint64_t shard_split_bytes);

}  // namespace hivefs
