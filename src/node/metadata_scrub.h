#pragma once

#include "node/node.h"

namespace hivefs {

// Periodically has the replicas compared of each metadata shard whose preferred leader is this
// node. Never returns.
Task<> ScrubMetadataShards(ShardRouter& router, const NodeOptions& options);

}  // namespace hivefs
