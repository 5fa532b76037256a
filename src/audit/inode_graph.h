#pragma once

// Reads of inodes and their ancestors, across all metadata shards.

#include <map>
#include <set>

#include "protocol/inode.h"
#include "rpc/shard_router.h"

namespace hivefs::audit {

using InodeMap = std::map<InodeId, Inode>;

// An absent inode maps to a default Inode.
Task<Result<InodeMap>> ReadInodes(ShardRouter& router, const std::set<InodeId>& ids);

// Returns those of `directories` that are their own ancestors.
Task<Result<std::set<InodeId>>> FindCycles(ShardRouter& router, std::set<InodeId> directories);

}  // namespace hivefs::audit
