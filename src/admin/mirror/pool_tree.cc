#include "admin/mirror/pool_tree.h"

#include "async/wait.h"

namespace hivefs {

Task<Status> PoolTree::VisitChanges(SnapshotNumber earlier, RowVisitor visitor) const {
  if (earlier == number) co_return Status();
  const auto visit_shard = [&](ShardId shard) -> Task<Status> {
    ListChangedRowsRequest request{earlier, number};
    do {
      ChangedRows rows = HIVEFS_CO_TRY(co_await CallForMirror(router, shard, request));
      request.cursor = rows.next_cursor;
      HIVEFS_CO_TRY(co_await visitor(std::move(rows)));
    } while (!request.cursor.empty());
    co_return Status();
  };
  std::vector<Task<Status>> visits;
  for (const auto map = router.GetShardMap(); const ShardInfo& shard : map->metadata_shards)
    visits.push_back(visit_shard(shard.id));
  co_return co_await AwaitAllOk(std::move(visits));
}

Task<Result<std::vector<Inode>>> PoolTree::ReadInodes(std::vector<InodeId> ids) const {
  std::vector<Inode> inodes(ids.size());
  if (number == kEmptyTree) co_return inodes;
  const auto map = router.GetShardMap();
  std::map<ShardId, std::vector<size_t>> shard_indexes;
  for (size_t index = 0; index < ids.size(); ++index)
    shard_indexes[map->GetMetadataShard(ids[index]).id].push_back(index);
  const auto read_shard = [&](ShardId shard, std::span<const size_t> indexes) -> Task<Status> {
    while (!indexes.empty()) {
      ReadTreeInodesRequest request{number};
      for (const size_t index : indexes) request.inodes.push_back(ids[index]);
      std::vector<Inode> reply = HIVEFS_CO_TRY(co_await CallForMirror(router, shard, request));
      if (reply.empty() || reply.size() > indexes.size()) {
        co_return MakeError(ErrorCode::kCorruption, "shard {} returned {} of {} inodes", shard,
                            reply.size(), indexes.size());
      }
      for (size_t index = 0; index < reply.size(); ++index)
        inodes[indexes[index]] = std::move(reply[index]);
      indexes = indexes.subspan(reply.size());
    }
    co_return Status();
  };
  std::vector<Task<Status>> reads;
  reads.reserve(shard_indexes.size());
  for (const auto& [shard, indexes] : shard_indexes) reads.push_back(read_shard(shard, indexes));
  HIVEFS_CO_TRY(co_await AwaitAllOk(std::move(reads)));
  co_return inodes;
}

Task<Result<GetExtentsReply>> PoolTree::ReadExtents(const Inode& inode, uint64_t offset) const {
  if (!inode.has_extent_pages) {
    GetExtentsReply reply{.extents = inode.inline_extents, .end_offset = kMaxFileSize};
    std::erase_if(reply.extents, [&](const Extent& extent) { return extent.GetEnd() <= offset; });
    co_return reply;
  }
  const ShardId shard = router.GetShardMap()->GetMetadataShard(inode.id).id;
  const GetExtentsRequest request{inode.id, offset, kMaxReplyExtentCount};
  if (number == kLiveTree) co_return co_await CallForMirror(router, shard, request);
  co_return co_await CallForMirror(router, shard,
                                   GetSnapshotExtentsRequest{{kRootProject, number}, request});
}

}  // namespace hivefs
