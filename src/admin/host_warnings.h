#pragma once

#include "admin/pool_status.h"

namespace hivefs {

// Appends to `warnings` those that concern `hosts`.
void CheckHosts(const std::vector<HostSummary>& hosts, std::vector<PoolWarning>& warnings);

}  // namespace hivefs
