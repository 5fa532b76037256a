#pragma once

// A split replaces a chunk shard by the two halves of its range, on the same nodes. The id of a
// half is 2^31 + (original id << 16) + its path in the binary tree, where the original shard has
// path 1 and the children of path p have 2p and 2p + 1. So an id determines its range and
// ancestors.

#include <array>
#include <optional>
#include <span>

#include "protocol/shard_map.h"

namespace hivefs {

// Returns the shard of the pool's first map that `shard` descends from, or `shard` if it is one.
ShardId GetOriginalShard(ShardId shard);
// Returns ShardId{} for an original shard.
ShardId GetParentShard(ShardId shard);
// The lower half, then the upper half.
std::array<ShardId, 2> GetChildShards(ShardId shard);
// True if `descendant` results from one or more splits of `ancestor`.
bool IsAncestorShard(ShardId ancestor, ShardId descendant);

// False if the range of `shard`, a chunk shard, has one prefix, or its id has no room for children.
bool CanSplitShard(const ShardInfo& shard);
// The halves of `shard`, which inherit its nodes, its move and its positions.
std::array<ShardInfo, 2> MakeChildShards(const ShardInfo& shard);
// Splits chunk shards of `map` until it has `shard` or descendants of it. Returns false, with `map`
// unchanged, if it already has those, or if no split can yield `shard`.
bool SplitUntilShardExists(ShardMap& map, ShardId shard);
// Adds the splits of `source` that `map` lacks. Returns whether there were any.
bool AddMissingSplits(const ShardMap& source, ShardMap& map);
// Differs between maps of one pool that have different splits.
uint64_t GetSplitDigest(const ShardMap& map);

// The chunk shards of `map` that share prefixes with `shard`, in range order: `shard` itself, or
// its descendants, or one ancestor if `map` predates `shard`. Empty if `shard` is no chunk shard.
std::span<const ShardInfo> FindOverlappingShards(const ShardMap& map, ShardId shard);
// True if `map` has descendants of `shard` instead of it.
bool IsShardSplit(const ShardMap& map, ShardId shard);

// The hash prefixes [begin, end).
struct PrefixRange {
  uint32_t begin = 0;
  uint32_t end = 0;

  bool Contains(const ChunkHash& hash) const {
    return hash.GetPrefix() >= begin && hash.GetPrefix() < end;
  }
  bool operator==(const PrefixRange&) const = default;
};

// Returns the range of a chunk shard, also if `map` has only its ancestor or its descendants.
std::optional<PrefixRange> FindPrefixRange(const ShardMap& map, ShardId shard);

// True if the chunk shards of `next` result from splits of the same original shards as those of
// `current`, which must be valid. Either map may have splits that the other lacks.
bool HasSameOriginalChunkShards(const ShardMap& current, const ShardMap& next);

}  // namespace hivefs
