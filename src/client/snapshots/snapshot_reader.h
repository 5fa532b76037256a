#pragma once

#include <absl/container/flat_hash_map.h>

#include "client/content/file_content.h"
#include "protocol/snapshot_catalog.h"
#include "protocol/snapshot_reads.h"
#include "rpc/shard_router.h"

namespace hivefs {

// Reads snapshots for one host. What it reads never changes, so it uses no lease, no ownership and
// no cache of the live filesystem. It belongs to the main loop.
//
// After the removal of a snapshot, a read that needs the hive fails with ESTALE.
class SnapshotReader {
 public:
  using ContentFactory = std::function<std::unique_ptr<FileContent>(SnapshotId, const Inode&)>;
  using InodePointer = std::shared_ptr<const Inode>;

  // The names are valid until `expiry`.
  struct NameList {
    std::vector<NamedSnapshot> snapshots;
    TimePoint expiry;
  };

  SnapshotReader(ShardRouter& router, ContentFactory open_content)
      : router_(router), open_content_(std::move(open_content)) {}

  // False until the pool's levels permit snapshots.
  bool IsSupported() const { return CheckSnapshotLevels(*router_.GetShardMap()).ok(); }
  Task<Result<NameList>> ListSnapshots(ProjectId project);

  Task<Result<InodePointer>> GetInode(SnapshotId snapshot, InodeId inode);
  // Returns nullptr if the name is absent.
  Task<Result<InodePointer>> Lookup(SnapshotId snapshot, InodeId directory, std::string name);
  // Lists up to `max_count` entries after `cookie`, without the dot names. An empty result is the
  // end.
  Task<Result<std::vector<DirectoryEntry>>> ReadDirectory(SnapshotId snapshot, InodeId directory,
                                                          uint64_t cookie, size_t max_count);
  // `inode` is a regular file.
  Task<Result<std::shared_ptr<FileContent>>> OpenContent(SnapshotId snapshot, InodeId inode);

 private:
  // Keeps the entries that were used last, in two generations.
  template <typename Key, typename Value>
  class RecentCache {
   public:
    std::optional<Value> Find(const Key& key) {
      if (const auto found = current_.find(key); found != current_.end()) return found->second;
      auto old = previous_.extract(key);
      if (!old) return std::nullopt;
      Insert(key, old.mapped());
      return std::move(old.mapped());
    }
    void Insert(Key key, Value value) {
      if (current_.size() >= kMaxGenerationCount) previous_ = std::exchange(current_, {});
      current_.insert_or_assign(std::move(key), std::move(value));
    }

   private:
    static constexpr size_t kMaxGenerationCount = 8192;

    absl::flat_hash_map<Key, Value> current_;
    absl::flat_hash_map<Key, Value> previous_;
  };

  InodePointer CacheInode(SnapshotId snapshot, Inode inode);

  ShardRouter& router_;
  const ContentFactory open_content_;
  RecentCache<std::pair<SnapshotId, InodeId>, InodePointer> inodes_;
  RecentCache<std::tuple<SnapshotId, InodeId, std::string>, InodeId> entries_;
  RecentCache<std::pair<SnapshotId, InodeId>, uint64_t> last_cookies_;  // Of each directory.
};

}  // namespace hivefs
