#pragma once

// What a journal records of the shard map: the revocations (docs/administration/security.md) and
// the last node id (docs/development/consensus.md#what-hosts-remember).

#include "client/journal/journal.h"
#include "rpc/shard_router.h"

namespace hivefs {

// Makes the endpoint refuse nodes whose map precedes `last_node_id`, and returns once `router` has
// a map with that id, from `addresses`. It precedes any request to a shard.
Task<Status> WaitForLastNodeId(ShardRouter& router, NodeId last_node_id,
                               std::vector<std::string> addresses, TimePoint deadline);

// True if `journal` has been mounted, and `map` has the node revocations that it last recorded. A
// mount with `map` then trusts the same nodes as if the earlier one had kept running.
bool HasRecordedRevocations(const Journal& journal, const ShardMap& map);

// Updates `journal` for each map of `router`, until it is cancelled.
Task<> RecordShardMaps(ShardRouter& router, Journal& journal);

}  // namespace hivefs
