#pragma once

// Conversion between inodes and paths. A path starts at the pool's root.

#include <map>
#include <string>

#include "protocol/inode.h"
#include "rpc/shard_router.h"

namespace hivefs {

// Returns the last committed path of each of `inodes`, without disturbing their owners. An ancestor
// that cannot be read appears as "<inode N>".
Task<std::map<InodeId, std::string>> FindInodePaths(ShardRouter& router,
                                                    std::vector<InodeId> inodes,
                                                    TimePoint deadline);

// Follows no symlink. Live owners first commit their writes.
Task<Result<Inode>> LookupPath(ShardRouter& router, std::string path, TimePoint deadline);

}  // namespace hivefs
