#pragma once

// After a restart or a loss, a container can hold a chunk that no index or location names, so an
// audit that misses a chunk is final only if the nodes had searched their containers before it
// (docs/development/chunk-storage.md).

#include <map>
#include <string>

#include "protocol/audit.h"
#include "rpc/shard_router.h"

namespace hivefs::audit {

// For each node that may have such a container, the reason.
using UnsearchedNodes = std::map<NodeId, std::string>;

// Includes the nodes that do not answer.
Task<UnsearchedNodes> ListUnsearchedNodes(ShardRouter& router);

// Has all nodes search their containers, and leaves in `nodes` those that fail. Returns whether an
// audit that followed the ListUnsearchedNodes for `nodes` may be outdated.
Task<bool> SearchContainers(ShardRouter& router, UnsearchedNodes& nodes);

// Turns each missing chunk into an unchecked one if one of `nodes` has a replica of its shard.
void MarkUnsearchedChunks(const ShardMap& map, const UnsearchedNodes& nodes,
                          AuditFindings& findings);

}  // namespace hivefs::audit
