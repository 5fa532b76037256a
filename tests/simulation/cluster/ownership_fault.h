#pragma once

#include "simulation/cluster/simulated_cluster.h"

namespace hivefs {

// Releases `inode` in the hive without telling its owner `host`, as a bug in the host might. The
// hive then refuses the host's records for that inode.
Task<Status> ReleaseWithoutOwner(SimulatedCluster& cluster, SimulatedHost& host, InodeId inode);

}  // namespace hivefs
