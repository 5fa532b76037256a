#include "admin/file_report.h"

#include "async/wait.h"
#include "protocol/metadata_admin.h"
#include "transfer/inode_paths.h"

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

Task<Status> FetchChunkReports(ShardRouter& router, std::vector<ChunkHash> hashes,
                               FileReport& report, TimePoint deadline) {
  const auto map = router.GetShardMap();
  const ShardInfo& shard = map->GetChunkShard(hashes.front());
  const auto lookup =
      HIVEFS_CO_TRY(co_await router.Call(shard.id, LookupChunksRequest{hashes}, deadline));
  for (size_t index = 0; index < hashes.size(); ++index) {
    report.chunks[hashes[index]].index_entry = lookup.entries.at(index);
  }
  for (const NodeInfo& node : map->nodes) {
    if (!shard.HasReplicaOn(node.id)) continue;
    const auto reply =
        co_await router.GetEndpoint().Call(node.address, shard.id, LocateChunksRequest{hashes});
    for (size_t index = 0; reply.ok() && reply->node == node.id && index < hashes.size(); ++index) {
      if (const auto& copy = reply->copies.at(index))
        report.chunks[hashes[index]].copies[node.name] = *copy;
    }
  }
  co_return Status();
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

  std::map<ShardId, std::vector<ChunkHash>> batches;
  std::vector<Task<Status>> calls;
  for (const Extent& extent : report.extents) {
    if (!report.chunks.try_emplace(extent.hash).second) continue;
    std::vector<ChunkHash>& batch = batches[map->GetChunkShard(extent.hash).id];
    if (batch.size() == kMaxRequestChunkCount) {
      calls.push_back(FetchChunkReports(router, std::exchange(batch, {}), report, deadline));
    }
    batch.push_back(extent.hash);
  }
  for (auto& [id, batch] : batches)
    calls.push_back(FetchChunkReports(router, std::move(batch), report, deadline));
  HIVEFS_CO_TRY(co_await AwaitAllOk(std::move(calls)));
  co_return report;
}

}  // namespace hivefs
