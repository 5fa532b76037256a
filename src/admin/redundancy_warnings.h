#pragma once

#include "admin/pool_status.h"

namespace hivefs {

// Adds the warnings about lagging replicas, repairs, moves and racks.
void CheckRedundancy(const PoolStatus& status, PoolWarnings& warnings);

}  // namespace hivefs
