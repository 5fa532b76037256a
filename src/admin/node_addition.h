#pragma once

#include "rpc/shard_router.h"

namespace hivefs {

// Adds `node` to the shard map, and returns a map that has it. It may be repeated.
//
// A sole control voter that restarts waits for every node of its map, and an added node can start
// only with the result of this call. So the map of any node also proves the addition, in case the
// leader's reply was lost.
Task<Result<ShardMap>> AddNodeToPool(ShardRouter& router, NodeInfo node,
                                     TimePoint deadline = kNoDeadline);

}  // namespace hivefs
