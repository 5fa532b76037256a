#pragma once

#include <memory>

#include "io/environment.h"
#include "io/temporary_space.h"
#include "node_status/node_status_cache.h"
#include "raft/state_machine.h"
#include "rpc/shard_router.h"

namespace hivefs {

// Creates the service of one metadata shard replica, on the replica's loop. It serves its requests
// through the router's endpoint. The arguments outlive the result.
std::unique_ptr<StateMachine> CreateMetadataShard(Environment& environment, ShardRouter& router,
                                                  NodeStatusCache& node_statuses, Replica& replica,
                                                  std::string spill_directory,
                                                  std::shared_ptr<TemporarySpace> temporary_space);

}  // namespace hivefs
