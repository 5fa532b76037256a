#pragma once

#include "raft/raft_host.h"

namespace hivefs {

// Asks every node of the router's map for its report. A node that accepts the call and has no
// handler for it is starting or stopping, and also counts as running.
Task<RaftRunningNodes> FindRunningNodes(ShardRouter& router);

}  // namespace hivefs
