#include "metadata/leader/shared_chunks.h"

#include "metadata/state/file_map.h"
#include "transfer/shard_groups.h"

namespace hivefs::metadata {

Task<Status> SharedChunks::ClassifyExtents(std::vector<Extent> extents) {
  if (extents.empty()) co_return Status();
  // All remainders of one overwritten chunk are within kMaxChunkSize of each other.
  const uint64_t begin =
      std::max<uint64_t>(extents.front().file_offset, kMaxChunkSize) - kMaxChunkSize;
  absl::erase_if(chunks_, [&](const auto& entry) { return entry.second.file_offset < begin; });
  auto extent_counts = CountExtents(begin, extents.back().file_offset + kMaxChunkSize);
  std::vector<ChunkDescriptor> new_chunks;
  for (const Extent& extent : extents) {
    const auto [entry, is_new] = chunks_.emplace(extent.hash, Chunk{-extent_counts[extent.hash]});
    entry->second.file_offset = extent.file_offset;
    if (is_new) new_chunks.push_back({extent.hash, extent.chunk_size});
  }
  std::vector<Task<Status>> lookups;
  for (const ChunkShardGroup& group :
       GroupChunksByShard(*context_.router.GetShardMap(), new_chunks, kMaxRequestChunkCount)) {
    std::vector<ChunkHash> hashes;
    hashes.reserve(group.chunks.size());
    for (const GroupedChunk& chunk : group.chunks) hashes.push_back(chunk.descriptor.hash);
    lookups.push_back(AddIndexCounts(group.shard, std::move(hashes)));
  }
  co_return co_await AwaitAllOk(std::move(lookups));
}

bool SharedChunks::IsShared(const Extent& extent) const {
  const auto entry = chunks_.find(extent.hash);
  return entry != chunks_.end() && entry->second.other_reference_count > 0;
}

absl::flat_hash_map<ChunkHash, int64_t> SharedChunks::CountExtents(uint64_t begin,
                                                                   uint64_t end) const {
  constexpr size_t kReadExtentCount = 256;
  const std::shared_ptr<const Inode> inode = context_.tables.ShareInode(inode_);
  absl::flat_hash_map<ChunkHash, int64_t> counts;
  for (uint64_t offset = begin; offset < std::min(end, kMaxFileSize);) {
    const GetExtentsReply page = ReadExtents(context_.tables, *inode, offset, kReadExtentCount);
    for (const Extent& extent : page.extents) {
      if (extent.file_offset < end) ++counts[extent.hash];
    }
    offset = page.end_offset;
  }
  return counts;
}

Task<Status> SharedChunks::AddIndexCounts(ShardId shard, std::vector<ChunkHash> hashes) {
  constexpr Duration kLookupTimeout = 30s;
  const LookupChunksReply reply = HIVEFS_CO_TRY(co_await context_.router.Call(
      shard, LookupChunksRequest{hashes}, GetTime() + kLookupTimeout));
  if (reply.entries.size() != hashes.size()) {
    co_return MakeError(ErrorCode::kCorruption, "shard {} gave {} index entries for {} hashes",
                        shard, reply.entries.size(), hashes.size());
  }
  for (size_t index = 0; index < hashes.size(); ++index) {
    chunks_[hashes[index]].other_reference_count += reply.entries[index].reference_count;
  }
  co_return Status();
}

}  // namespace hivefs::metadata
