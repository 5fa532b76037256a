#pragma once

// Conversion between inodes and paths. A path starts at the pool's root.

#include <map>
#include <set>
#include <string>

#include "protocol/inode.h"
#include "rpc/shard_router.h"

namespace hivefs {

struct InodePath {
  std::string text;
  // Otherwise `text` is a former or unverified path, which another file may have.
  bool is_current = true;
  bool is_orphan = false;

  // Returns `text` if it is current, and otherwise "<inode N, last named TEXT>".
  std::string Format(InodeId inode) const;
};

// Returns the last committed path of each of `inodes`, without disturbing their owners. An ancestor
// that cannot be read appears as "<inode N>". `checks_directories` also verifies their entries.
Task<std::map<InodeId, InodePath>> FindInodePaths(ShardRouter& router, std::vector<InodeId> inodes,
                                                  TimePoint deadline,
                                                  bool checks_directories = false);

struct InodeAncestors {
  std::set<InodeId> directories;
  // The hive lists only a file's newest link. False if a file has other links, or has lost that
  // one.
  bool is_complete = true;
};

struct InodeLocation {
  InodeAncestors ancestors;
  bool is_directory = false;
};

// Returns the committed location of each of `inodes` that has a name.
Task<Result<std::map<InodeId, InodeLocation>>> LocateInodes(ShardRouter& router,
                                                            std::set<InodeId> inodes);
// Returns the union of the ancestors that LocateInodes finds.
Task<Result<InodeAncestors>> FindInodeAncestors(ShardRouter& router, std::set<InodeId> inodes);

// Follows no symlink. Live owners first commit their writes.
Task<Result<Inode>> LookupPath(ShardRouter& router, std::string path, TimePoint deadline);

}  // namespace hivefs
