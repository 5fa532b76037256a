#pragma once

#include "admin/pool_status.h"

namespace hivefs {

// Adds the warnings about restarted, restored, empty and diverged replicas.
void CheckRecovery(const PoolStatus& status, PoolWarnings& warnings);
// True if `replica` serves in an enlarged quorum, because its recovery awaits a node that is down.
bool ServesDuringRecovery(const PoolStatus& status, const RaftReplicaStatus& replica);

}  // namespace hivefs
