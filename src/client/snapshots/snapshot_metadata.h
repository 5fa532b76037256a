#pragma once

#include <map>

#include "async/notifier.h"
#include "client/snapshots/snapshot_cache.h"
#include "rpc/shard_router.h"

namespace hivefs {

// Reads the inodes and directory pages of snapshots through a SnapshotCache.
class SnapshotMetadata {
 public:
  SnapshotMetadata(ShardRouter& router, uint64_t cache_bytes)
      : router_(router), cache_(cache_bytes) {}

  SnapshotCache& cache() { return cache_; }
  Task<Result<SnapshotCache::InodePointer>> GetInode(SnapshotInodeKey inode);
  // See SnapshotCache::FindPage. Concurrent calls share one request.
  Task<Result<SnapshotCache::PagePointer>> GetPage(SnapshotInodeKey directory, uint64_t cookie);
  // Returns nullptr if the name is absent.
  Task<Result<SnapshotCache::InodePointer>> Lookup(SnapshotInodeKey directory, std::string name);

 private:
  ShardRouter& router_;
  SnapshotCache cache_;
  std::map<std::pair<SnapshotInodeKey, uint64_t>, Notifier> page_requests_;
};

}  // namespace hivefs
