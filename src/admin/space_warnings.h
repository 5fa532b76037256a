#pragma once

#include "admin/pool_status.h"

namespace hivefs {

// Adds the warnings about failed disks and about space.
void CheckSpace(const PoolStatus& status, PoolWarnings& warnings);

}  // namespace hivefs
