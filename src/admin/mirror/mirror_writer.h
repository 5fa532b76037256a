#pragma once

#include "admin/mirror/chunk_transfer.h"
#include "admin/mirror/link_counts.h"

namespace hivefs {

struct MirrorProgress {
  uint64_t link_count = 0;    // Added or removed.
  uint64_t copied_bytes = 0;  // Of the chunks that the mirror lacked, before compression.
};

// Changes the state and the live tree of a mirror. A later writer fences it, so that its calls fail
// with kFenced. In all methods, `base` is a snapshot of the mirror that every shard retains.
class MirrorWriter {
 public:
  MirrorWriter(Environment& environment, ShardRouter& router, MirrorProgress& progress)
      : environment_(environment), router_(router), progress_(progress) {}

  // Fences the earlier writers with an epoch above `min_epoch`, and returns the pool's state, which
  // only this writer can then change.
  Task<Result<std::optional<MirrorState>>> Begin(uint64_t min_epoch = 0);
  uint64_t epoch() const { return epoch_; }

  Task<Status> SetState(MirrorState state);
  // Gives each shard but the root's a state, or else ends all states with that of the root's last.
  Task<Status> SetShardStates(std::optional<MirrorState> state);

  // These two make the live tree equal to the source's snapshot `target`. They fail with kNoSpace
  // instead of using the mirror's reserves, and with kCorruption if the source is damaged.
  //
  // `base` is a copy of the source's `source_base`, and each live row is that of `base` or of
  // `target`. See LinkChanges for `lacks_hosts` and for kConflict.
  Task<Status> CopyChanges(SnapshotNumber base, SnapshotNumber source_base, PoolTree target,
                           bool lacks_hosts);
  // Assumes nothing about the live tree, and also stores the lost chunks of equal files.
  Task<Status> CopyAllRows(SnapshotNumber base, PoolTree target);

  // These two need neither space nor a chunk's bytes, because `base` references its chunks.
  //
  // Makes the live tree equal to `base` again. If a shard `may_have_lost_entries`, it reads all
  // inodes to find those without an entry.
  Task<Status> RevertTree(SnapshotNumber base, bool may_have_lost_entries);
  // Reverts only the rows that differ between the source's snapshots `earlier_target` and `target`,
  // so that a partial copy of the first becomes one of the second.
  Task<Status> RevertOutdatedRows(SnapshotNumber base, SnapshotNumber earlier_target,
                                  PoolTree target);

 private:
  struct ShardProgress {
    uint64_t last_prepare_id = 0;
    Semaphore import_mutex{1};
  };

  ShardId GetShardOf(InodeId inode) const {
    return router_.GetShardMap()->GetMetadataShard(inode).id;
  }
  PoolTree GetLiveTree() const { return {router_, kLiveTree}; }
  // Removes those of the mirror's `links` that `target` lacks.
  Task<Status> RemoveSurplusLinks(PoolTree target, LinkCounter& counter,
                                  std::vector<SnapshotLink> links);
  // Gives `rows.inodes` and the inodes of `rows.added_links` their values of `base`.
  Task<Status> RevertInodes(SnapshotNumber base, ChangedRows rows);
  Task<Status> ImportLinks(ChangedRows rows);
  // Stores the chunks that the mirror lacks, and then imports the inodes.
  Task<Status> ImportInodes(ChunkTransfer& transfer, InodeImports imports);
  Task<Status> ImportRowsOnly(InodeImports imports);
  Task<Status> SendImport(ShardId shard, ImportRowsRequest request);

  Environment& environment_;
  ShardRouter& router_;
  MirrorProgress& progress_;
  uint64_t epoch_ = 0;
  uint64_t last_request_id_ = 0;
  std::map<ShardId, ShardProgress> shards_;
};

}  // namespace hivefs
