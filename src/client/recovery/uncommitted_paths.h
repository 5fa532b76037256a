#pragma once

#include <map>
#include <string>
#include <vector>

#include "client/push/pending_record.h"
#include "rpc/shard_router.h"

namespace hivefs {

struct UncommittedPath {
  std::string path;  // Absolute.
  bool is_removed =
      false;               // The records remove or replace this name, and leave no other known one.
  bool is_orphan = false;  // A committed change, by any host, has removed the last name.
};

// Returns the path that each of `inodes` would have, or would last have had, if `records` were
// committed.
Task<std::map<InodeId, UncommittedPath>> FindUncommittedPaths(
    ShardRouter& router, const std::vector<PendingRecord>& records, std::vector<InodeId> inodes);

}  // namespace hivefs
