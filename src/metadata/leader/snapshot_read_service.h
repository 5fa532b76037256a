#pragma once

#include "metadata/leader/shard_context.h"
#include "metadata/leader/snapshot_reply_cache.h"
#include "protocol/snapshot_changes.h"

namespace hivefs::metadata {

// Answers the reads of snapshots, also on a follower. A replica that retains a snapshot has its
// final rows, so only a refusal needs the leader and a read barrier.
class SnapshotReadService {
 public:
  explicit SnapshotReadService(const ShardContext& context) : context_(context) {}

  // Answers an encoded `Request` of protocol/snapshot_reads.h, from the cache if possible.
  template <typename Request>
  Task<Result<BufferList>> HandleEncoded(Buffer bytes) {
    Request request = HIVEFS_CO_TRY(DecodeMessage<Request>(bytes));
    HIVEFS_CO_TRY(co_await CheckRetained(request.snapshot));
    std::string key = MakeKey(Request::kMethod.GetId(), bytes.view());
    if (Buffer cached = replies_.FindReply(key); !cached.empty())
      co_return BufferList{std::move(cached)};
    const auto reply = HIVEFS_CO_TRY(co_await Handle(std::move(request)));
    BufferList encoded = EncodeToBuffers(reply);
    replies_.AddReply(std::move(key), encoded);
    co_return encoded;
  }

  Task<Result<Inode>> Handle(GetSnapshotInodeRequest request);
  Task<Result<std::optional<DirectoryEntry>>> Handle(SnapshotLookupRequest request);
  Task<Result<ReadSnapshotDirectoryReply>> Handle(ReadSnapshotDirectoryRequest request);
  Task<Result<GetExtentsReply>> Handle(GetSnapshotExtentsRequest request);
  Task<Result<ListSnapshotChangesReply>> Handle(ListSnapshotChangesRequest request);
  Task<Result<std::vector<SnapshotLink>>> Handle(LocateSnapshotDirectoriesRequest request);
  Task<Result<std::vector<InodeId>>> Handle(VerifySnapshotLinksRequest request);

 private:
  using RowVisitor = absl::FunctionRef<bool(std::string_view key, std::string_view value)>;

  // After success, the caller can read `snapshot` until it next suspends.
  Task<Status> CheckRetained(SnapshotId snapshot);
  // Visits the rows of [begin, end) until `visitor` returns false. Returns whether it saw them all.
  Task<Result<bool>> VisitRows(SnapshotId snapshot, std::string begin, std::string end,
                               size_t batch_count, RowVisitor visitor);
  // True for the root of a project that the snapshot does not cover. It appears as an empty
  // directory.
  bool IsOmittedRoot(SnapshotId snapshot, InodeId id);
  std::optional<Inode> FindInode(SnapshotId snapshot, InodeId id);
  DirectoryEntry MakeEntry(SnapshotId snapshot, StoredEntry stored, bool with_inode);

  const ShardContext& context_;
  SnapshotReplyCache replies_;
};

}  // namespace hivefs::metadata
