#pragma once

#include "metadata/leader/shard_context.h"
#include "protocol/snapshot_reads.h"

namespace hivefs::metadata {

// Answers the reads of snapshots, also on a follower. A replica that retains a snapshot has its
// final rows, so only a refusal needs the leader and a read barrier.
class SnapshotReadService {
 public:
  explicit SnapshotReadService(const ShardContext& context) : context_(context) {}

  Task<Result<Inode>> Handle(GetSnapshotInodeRequest request);
  Task<Result<std::optional<DirectoryEntry>>> Handle(SnapshotLookupRequest request);
  Task<Result<ReadSnapshotDirectoryReply>> Handle(ReadSnapshotDirectoryRequest request);
  Task<Result<GetExtentsReply>> Handle(GetSnapshotExtentsRequest request);

 private:
  using RowVisitor = absl::FunctionRef<bool(std::string_view key, std::string_view value)>;

  // After success, the caller can read `snapshot` until it next suspends.
  Task<Status> CheckRetained(SnapshotId snapshot);
  // Visits the rows of [begin, end) until `visitor` returns false. Returns whether it saw them all.
  Task<Result<bool>> VisitRows(SnapshotId snapshot, std::string begin, std::string end,
                               size_t batch_count, RowVisitor visitor);
  std::optional<Inode> FindInode(SnapshotId snapshot, InodeId id);
  DirectoryEntry MakeEntry(SnapshotId snapshot, StoredEntry stored, bool with_inode);

  const ShardContext& context_;
};

}  // namespace hivefs::metadata
