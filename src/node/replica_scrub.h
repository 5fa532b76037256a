#pragma once

#include "node/node.h"

namespace hivefs {

// Periodically has the replicas compared of each shard whose preferred leader is this
// node. Never returns.
Task<> ScrubReplicas(ShardRouter& router, const NodeOptions& options);

}  // namespace hivefs
