#pragma once

// Weighted placement. Hashes are uniform, so a node's load is the part of the hash range that it
// holds, divided by its capacity, and the most loaded node fills first.

#include "control/placer.h"

namespace hivefs {

// Starts moves of holders from the most loaded nodes to others. Each leaves both nodes below the
// old load of its source, so with fixed capacities the moves end, and none is undone. Shards may
// have any sizes. `placer` must be weighted, and all voters of `shards` must be its candidates.
// Returns false if no move of a whole shard helps.
bool BalanceHolders(const ShardMap& map, std::span<ShardInfo> shards, Placer& placer);

// Returns the smallest shard that the most loaded node could give to the least loaded of the nodes
// whose load is lower by the fraction `tolerance`. Returns nullptr if there is none, or if
// BalanceHolders would start a move.
const ShardInfo* SelectShardToDivide(const ShardMap& map, std::span<ShardInfo> shards,
                                     Placer& placer, double tolerance);

}  // namespace hivefs
