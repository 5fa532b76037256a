#pragma once

#include "control/placer.h"

namespace hivefs {

// Starts the moves that bring the nodes in `conditions.long_slow_nodes` down to their limits.
//
// The nodes that take over then fill sooner than the others, and writers get ENOSPC when the first
// is full. So a pool that would lose much of its capacity relieves a node only while it has plenty
// of free space, and returns the replicas in time. Uploads then slow to that node's rate.
void ApplyPrefixLimits(const ShardMap& map, std::span<ShardInfo> shards,
                       const PlacementConditions& conditions, Placer& placer);

}  // namespace hivefs
