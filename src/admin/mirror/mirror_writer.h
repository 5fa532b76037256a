#pragma once

#include "admin/mirror/pool_tree.h"
#include "transfer/chunk_fetcher.h"
#include "transfer/chunk_uploader.h"

namespace hivefs {

struct MirrorProgress {
  uint64_t link_count = 0;    // Added or removed.
  uint64_t copied_bytes = 0;  // Of the chunks that the mirror lacked, before compression.
};

// Changes the state and the live tree of a mirror. A later writer fences it, so that its calls fail
// with kFenced.
class MirrorWriter {
 public:
  MirrorWriter(Environment& environment, ShardRouter& router)
      : environment_(environment), router_(router), uploader_(environment, router) {}

  // Fences the earlier writers, and returns the pool's state, which only this one can then change.
  Task<Result<std::optional<MirrorState>>> Begin();
  uint64_t epoch() const { return epoch_; }
  const MirrorProgress& progress() const { return progress_; }

  Task<Status> SetState(MirrorState state);
  // Gives each shard but the root's a state, or else ends all states with that of the root's last.
  Task<Status> SetShardStates(std::optional<MirrorState> state);

  // Makes the live tree equal to `target`. The mirror's snapshot `base` is a copy of
  // `source_base`, of the pool of `target`. If that is kEmptyTree, all rows are compared.
  Task<Status> CopyTree(SnapshotNumber base, SnapshotNumber source_base, PoolTree target);
  // Makes the live tree equal to the mirror's snapshot `base` again.
  Task<Status> RevertTree(SnapshotNumber base);

 private:
  struct ShardProgress {
    uint64_t last_prepare_id = 0;
    Semaphore import_mutex{1};
  };

  ShardId GetShardOf(InodeId inode) const {
    return router_.GetShardMap()->GetMetadataShard(inode).id;
  }
  Task<Status> ImportLinks(ChangedRows rows);
  // `fetcher` reads the chunks that the mirror lacks.
  Task<Status> ImportInodes(ChunkFetcher& fetcher, std::vector<ImportedInode> inodes);
  Task<Status> SendImport(ShardId shard, ImportRowsRequest request);

  Environment& environment_;
  ShardRouter& router_;
  ChunkUploader uploader_;
  uint64_t epoch_ = 0;
  uint64_t last_request_id_ = 0;
  std::map<ShardId, ShardProgress> shards_;
  MirrorProgress progress_;
};

}  // namespace hivefs
