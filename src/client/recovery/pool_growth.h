#pragma once

// A host's record of the pool's last node id (docs/consensus.md#what-hosts-remember).

#include "client/journal/journal.h"
#include "rpc/shard_router.h"

namespace hivefs {

// Makes the endpoint refuse nodes whose map precedes `last_node_id`, and returns once `router` has
// a map with that id, from `addresses`. It precedes any request to a shard.
Task<Status> WaitForLastNodeId(ShardRouter& router, NodeId last_node_id,
                               std::vector<std::string> addresses, TimePoint deadline);

// Stores the last node id of each map of `router` in `journal`, until it is cancelled.
Task<> RecordLastNodeIds(ShardRouter& router, Journal& journal);

}  // namespace hivefs
