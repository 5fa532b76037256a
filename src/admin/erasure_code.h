#pragma once

#include <string>
#include <string_view>

#include "admin/maintenance.h"
#include "admin/pool_status.h"
#include "control/pool_layout.h"

namespace hivefs {

// Gives `layout`, which has its nodes, the erasure code "K+M". Fails if the pool has too few nodes
// or racks for it, and names the minimum.
Status SelectErasureCode(std::string_view text, PoolLayout& layout);

// Returns "3 replicas" or "erasure code 4+2".
std::string DescribeRedundancy(const ShardMap& map);

// Returns how many chunks have whole copies, and why their conversion is paused, if it is.
std::string DescribeConversion(const PoolStatus& status);

// Gives a replicated pool `code`, or has no effect if the pool has it. It waits until all nodes
// answer and no chunk shard is moving.
Task<Status> StartConversion(ShardRouter& router, ErasureCode code, StepCallback report_step);
// Returns once no chunk awaits its conversion. Fails if all that remain are unrepairable.
Task<Status> WaitForConversion(ShardRouter& router, StepCallback report_step);

}  // namespace hivefs
