#pragma once

// Conversion between inodes and paths. A path starts at the pool's root.

#include <map>
#include <set>
#include <string>

#include "protocol/inode.h"
#include "rpc/shard_router.h"

namespace hivefs {

// Returns the last committed path of each of `inodes`, without disturbing their owners. An ancestor
// that cannot be read appears as "<inode N>".
Task<std::map<InodeId, std::string>> FindInodePaths(ShardRouter& router,
                                                    std::vector<InodeId> inodes,
                                                    TimePoint deadline);

struct InodeAncestors {
  std::set<InodeId> directories;
  bool is_complete = true;  // False if a file has several links, of which the hive lists one.
};

// Returns the committed ancestors of those of `inodes` that have a name.
Task<Result<InodeAncestors>> FindInodeAncestors(ShardRouter& router, std::set<InodeId> inodes);

// Follows no symlink. Live owners first commit their writes.
Task<Result<Inode>> LookupPath(ShardRouter& router, std::string path, TimePoint deadline);

}  // namespace hivefs
