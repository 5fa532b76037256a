#pragma once

// What several kinds of warnings use to select their text.

#include <set>

#include "admin/pool_status.h"

namespace hivefs {

std::string SummarizeNodes(const ShardMap& map, const std::set<NodeId>& nodes);
bool HasLeader(const PoolStatus& status, ShardId shard);
// `gc --wait` and `fsck` each need a GC epoch.
bool CanRunGc(const PoolStatus& status);
// Returns a sentence that names `node remove` only if that command can finish.
std::string AdviseRemoval(const PoolStatus& status, NodeId node);

}  // namespace hivefs
