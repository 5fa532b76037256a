#pragma once

// The first of a shard's `nodes` are its base voters, which include the preferred leader and the
// holders of its chunks. The others are extra voters, which let the shard restart without one node.

#include <span>

#include "protocol/shard_map.h"

namespace hivefs {

// With this many base voters and an extra one, every quorum stores as many copies as the base
// voters do. So an extra voter can take the bytes of a late base voter.
inline constexpr size_t kReplaceableBaseVoterCount = 3;

// All voters of an erasure-coded shard are base voters.
size_t GetMaxBaseVoterCount(const ShardMap& map, const ShardInfo& shard);
std::span<const NodeId> GetBaseVoters(const ShardMap& map, const ShardInfo& shard);

// The extra voters of a chunk shard, which receive chunk bytes only while the base voters cannot
// commit alone. Empty for any other shard.
std::span<const NodeId> GetIndexOnlyVoters(const ShardMap& map, ShardId shard);

}  // namespace hivefs
