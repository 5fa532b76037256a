#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "protocol/chunk_admin.h"
#include "protocol/inode.h"
#include "rpc/shard_router.h"

namespace hivefs {

struct ChunkReport {
  ChunkIndexEntry index_entry;
  std::map<std::string, ChunkCopy> copies;  // By the name of each reachable node that has one.
};

struct FileReport {
  Inode inode;
  std::string owner_name;  // Empty if the inode is unowned.
  std::vector<Extent> extents;
  bool has_more_extents = false;
  std::map<ChunkHash, ChunkReport> chunks;
  std::set<std::string> unavailable_nodes;  // `chunks` omits any copies that they have.
};

// Describes the file at the pool path `path`, with up to `max_extent_count` extents from `offset`.
Task<Result<FileReport>> CollectFileReport(ShardRouter& router, std::string path, uint64_t offset,
                                           uint32_t max_extent_count, TimePoint deadline);

}  // namespace hivefs
