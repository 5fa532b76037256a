#pragma once

#include "protocol/shard_map.h"

namespace hivefs {

// Every process looks up shards and their nodes in its map without a check, and a map spreads to
// all of them. So this fails unless `next` has the shards of `current`, each on distinct, known
// nodes.
Status ValidateNextShardMap(const ShardMap& current, const ShardMap& next);

}  // namespace hivefs
