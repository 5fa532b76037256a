#pragma once

#include "protocol/shard_map.h"

namespace hivefs {

// Every process looks up shards and their nodes in its map without a check, and a map spreads to
// all of them. So this fails unless `next` has the shards of `current`, each on distinct, known
// nodes. Either map may have splits of chunk shards that the other lacks.
Status ValidateNextShardMap(const ShardMap& current, const ShardMap& next);

// An accepted loss raises a map's version to this multiple of the Unix time in seconds.
inline constexpr uint64_t kMapVersionsPerSecond = 1'000'000;

// True if `other` is not older, but comes from machines that were restored from before `current`
// added nodes, and no loss has been accepted since. It would hide those nodes and their history.
bool IsForkedShardMap(const ShardMap& current, const ShardMap& other);
// Returns a version with which `current` replaces `forked`.
uint64_t GetSupersedingVersion(const ShardMap& current, const ShardMap& forked);

}  // namespace hivefs
