#pragma once

#include <string>
#include <string_view>

#include "control/pool_layout.h"

namespace hivefs {

// Gives `layout`, which has its nodes, the erasure code "K+M". Fails if the pool has too few nodes
// or racks for it, and names the minimum.
Status SelectErasureCode(std::string_view text, PoolLayout& layout);

// Returns "3 replicas" or "erasure code 4+2".
std::string DescribeRedundancy(const ShardMap& map);

}  // namespace hivefs
