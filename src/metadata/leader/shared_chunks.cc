#include "metadata/leader/shared_chunks.h"

#include "metadata/state/file_map.h"
#include "rpc/split_retry.h"
#include "transfer/shard_groups.h"

namespace hivefs::metadata {
namespace {

Task<Result<ChunkCounts>> LookUpReferenceCounts(ShardRouter& router,
                                                const std::vector<Extent>& extents) {
  constexpr Duration kLookupTimeout = 30s;
  std::vector<ChunkDescriptor> chunks;
  chunks.reserve(extents.size());
  for (const Extent& extent : extents) chunks.push_back({extent.hash, extent.chunk_size});
  const std::vector<ChunkShardGroup> groups =
      GroupChunksByShard(*router.GetShardMap(), chunks, kMaxRequestChunkCount);
  std::vector<Task<Result<LookupChunksReply>>> lookups;
  for (const ChunkShardGroup& group : groups) {
    LookupChunksRequest request;
    for (const GroupedChunk& chunk : group.chunks) request.hashes.push_back(chunk.descriptor.hash);
    lookups.push_back(router.Call(group.shard, request, GetTime() + kLookupTimeout));
  }
  const auto replies = HIVEFS_CO_TRY(CollectValues(co_await AwaitAll(std::move(lookups))));
  ChunkCounts counts;
  auto reply = replies.begin();
  for (const ChunkShardGroup& group : groups) {
    const std::vector<ChunkIndexEntry>& entries = reply++->entries;
    if (entries.size() != group.chunks.size()) {
      co_return MakeError(ErrorCode::kCorruption, "shard {} gave {} index entries for {} hashes",
                          group.shard, entries.size(), group.chunks.size());
    }
    for (size_t index = 0; index < entries.size(); ++index) {
      counts[group.chunks[index].descriptor.hash] = entries[index].reference_count;
    }
  }
  co_return counts;
}

}  // namespace

Task<Result<ChunkCounts>> FetchReferenceCounts(ShardRouter& router,
                                               const std::vector<Extent>& extents) {
  return RepeatAfterSplit([&router, &extents] { return LookUpReferenceCounts(router, extents); });
}

Task<Status> SharedChunks::ClassifyExtents(std::vector<Extent> extents) {
  constexpr uint64_t kMaxSpaceAmplification = 3;
  if (extents.empty()) co_return Status();
  // All remainders of one overwritten chunk are within kMaxChunkSize of each other.
  const uint64_t begin =
      std::max<uint64_t>(extents.front().file_offset, kMaxChunkSize) - kMaxChunkSize;
  absl::erase_if(chunks_, [&](const auto& entry) { return entry.second.file_offset < begin; });
  auto usages = MeasureUsage(begin, extents.back().file_offset + kMaxChunkSize);
  std::vector<Extent> unclassified = extents;
  std::erase_if(unclassified, [&](const Extent& extent) { return chunks_.contains(extent.hash); });
  ChunkCounts reference_counts =
      HIVEFS_CO_TRY(co_await FetchReferenceCounts(context_.router, unclassified));
  for (const Extent& extent : extents) {
    const ChunkUsage usage = usages[extent.hash];
    const Chunk chunk{.is_shared = reference_counts[extent.hash] > usage.extent_count &&
                                   usage.mapped_bytes * kMaxSpaceAmplification > extent.chunk_size};
    chunks_.emplace(extent.hash, chunk).first->second.file_offset = extent.file_offset;
  }
  co_return Status();
}

bool SharedChunks::IsShared(const Extent& extent) const {
  const auto entry = chunks_.find(extent.hash);
  return entry != chunks_.end() && entry->second.is_shared;
}

absl::flat_hash_map<ChunkHash, SharedChunks::ChunkUsage> SharedChunks::MeasureUsage(
    uint64_t begin, uint64_t end) const {
  constexpr size_t kReadExtentCount = 256;
  const std::shared_ptr<const Inode> inode = context_.tables.ShareInode(inode_);
  absl::flat_hash_map<ChunkHash, ChunkUsage> usages;
  for (uint64_t offset = begin; offset < std::min(end, kMaxFileSize);) {
    const GetExtentsReply page = ReadExtents(context_.tables, *inode, offset, kReadExtentCount);
    for (const Extent& extent : page.extents) {
      if (extent.file_offset >= end) break;
      ChunkUsage& usage = usages[extent.hash];
      ++usage.extent_count;
      usage.mapped_bytes += extent.length;
    }
    offset = page.end_offset;
  }
  return usages;
}

}  // namespace hivefs::metadata
