#pragma once

#include "admin/pool_status.h"

namespace hivefs {

// Derives the warnings from the other fields of `status`, the most severe first.
std::vector<PoolWarning> ListPoolWarnings(const PoolStatus& status);
// True if the redundancy is complete. A full pool and a failed host degrade only the health.
bool HasFullRedundancy(const PoolStatus& status);
// Also requires that no link is down, since the pool may depend on the relay.
bool CanStopNode(const PoolStatus& status);
// The warning for a node that FindNodeBlockingMove returns.
PoolWarning DescribeBlockedMove(std::string_view node_name);
// `source` has a higher ShardMap::last_node_id than the pool.
PoolWarning DescribeRestoreBeforeGrowth(std::string_view source);
std::string FormatWarnings(const std::vector<PoolWarning>& warnings);

}  // namespace hivefs
