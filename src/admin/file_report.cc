#include "admin/file_report.h"

#include "async/wait.h"
#include "protocol/metadata_admin.h"
#include "rpc/split_retry.h"
#include "transfer/inode_paths.h"
#include "transfer/shard_groups.h"

namespace hivefs {
namespace {

Task<Status> FetchOwnerName(ShardRouter& router, ShardId shard, FileReport& report,
                            TimePoint deadline) {
  const auto reply = HIVEFS_CO_TRY(co_await router.Call(shard, ListJournalsRequest{0}, deadline));
  for (const JournalSummary& summary : reply.journals) {
    if (summary.mount.journal == report.inode.owner.journal) report.owner_name = summary.host_name;
  }
  co_return Status();
}

Task<Status> FetchExtents(ShardRouter& router, ShardId shard, uint64_t offset, uint32_t max_count,
                          FileReport& report, TimePoint deadline) {
  while (offset < kMaxFileSize && report.extents.size() <= max_count) {
    const auto reply = HIVEFS_CO_TRY(
        co_await router.Call(shard, GetExtentsRequest{report.inode.id, offset}, deadline));
    report.extents.insert(report.extents.end(), reply.extents.begin(), reply.extents.end());
    offset = reply.end_offset;
  }
  report.has_more_extents = report.extents.size() > max_count;
  if (report.has_more_extents) report.extents.resize(max_count);
  co_return Status();
}

Task<Status> FetchChunkReports(ShardRouter& router, std::shared_ptr<const ShardMap> map,
                               ChunkShardGroup group, FileReport& report, TimePoint deadline) {
  const ShardInfo& shard = *map->FindShard(group.shard);
  std::vector<ChunkHash> hashes;
  hashes.reserve(group.chunks.size());
  for (const GroupedChunk& chunk : group.chunks) hashes.push_back(chunk.descriptor.hash);
  const auto lookup =
      HIVEFS_CO_TRY(co_await router.Call(shard.id, LookupChunksRequest{hashes}, deadline));
  for (size_t index = 0; index < hashes.size(); ++index) {
    report.chunks[hashes[index]].index_entry = lookup.entries.at(index);
  }
  for (const NodeInfo& node : map->nodes) {
    if (!shard.HasReplicaOn(node.id)) continue;
    const auto reply =
        co_await router.GetEndpoint().Call(node.address, shard.id, LocateChunksRequest{hashes});
    if (!reply.ok() || reply->node != node.id) {
      report.unavailable_nodes.insert(node.name);
      continue;
    }
    for (size_t index = 0; index < hashes.size(); ++index) {
      if (const auto& copy = reply->copies.at(index))
        report.chunks[hashes[index]].copies[node.name] = *copy;
    }
  }
  // A node that has split its replica refuses the request, and would seem to have no copy.
  co_return (co_await router.Call(shard.id, LookupChunksRequest{{hashes.front()}}, deadline))
      .status();
}

Task<Result<FileReport>> AddChunkReports(ShardRouter& router, FileReport report,
                                         TimePoint deadline) {
  const auto map = router.GetShardMap();
  std::vector<ChunkDescriptor> chunks;
  chunks.reserve(report.extents.size());
  for (const Extent& extent : report.extents) chunks.push_back({extent.hash, extent.chunk_size});
  std::vector<Task<Status>> calls;
  for (ChunkShardGroup& group : GroupChunksByShard(*map, chunks, kMaxRequestChunkCount))
    calls.push_back(FetchChunkReports(router, map, std::move(group), report, deadline));
  HIVEFS_CO_TRY(co_await AwaitAllOk(std::move(calls)));
  co_return report;
}

}  // namespace

Task<Result<FileReport>> CollectFileReport(ShardRouter& router, std::string path, uint64_t offset,
                                           uint32_t max_extent_count, TimePoint deadline) {
  FileReport report;
  report.inode = HIVEFS_CO_TRY(co_await LookupPath(router, std::move(path), deadline));
  const auto map = router.GetShardMap();
  const ShardId shard = map->GetMetadataShard(report.inode.id).id;
  if (report.inode.owner.journal)
    HIVEFS_CO_TRY(co_await FetchOwnerName(router, shard, report, deadline));
  if (report.inode.IsRegularFile()) {
    HIVEFS_CO_TRY(co_await FetchExtents(router, shard, offset, max_extent_count, report, deadline));
  }
  co_return co_await RepeatAfterSplit([&] { return AddChunkReports(router, report, deadline); });
}

}  // namespace hivefs
