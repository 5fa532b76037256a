#include "transfer/shard_groups.h"

#include <algorithm>
#include <numeric>

namespace hivefs {

std::vector<ChunkShardGroup> GroupChunksByShard(const ShardMap& map,
                                                const std::vector<ChunkDescriptor>& chunks,
                                                size_t max_count, uint64_t max_bytes) {
  // A shard is a range of hashes, so sorting makes both shards and repeats adjacent.
  std::vector<size_t> order(chunks.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {},
                    [&](size_t index) { return std::pair(chunks[index].hash.view(), index); });

  std::vector<ChunkShardGroup> groups;
  for (const size_t index : order) {
    const ChunkDescriptor& chunk = chunks[index];
    if (!groups.empty() && groups.back().chunks.back().descriptor.hash == chunk.hash) {
      groups.back().chunks.back().indexes.push_back(index);
      continue;
    }
    const ShardId shard = map.GetChunkShard(chunk.hash).id;
    if (groups.empty() || groups.back().shard != shard ||
        groups.back().chunks.size() == max_count ||
        groups.back().total_bytes + chunk.size > max_bytes) {
      groups.push_back({.shard = shard});
    }
    groups.back().chunks.push_back({.descriptor = chunk, .indexes = {index}});
    groups.back().total_bytes += chunk.size;
  }
  return groups;
}

std::vector<ChunkShardGroup> RegroupChunks(const ShardMap& map, std::vector<GroupedChunk> chunks) {
  std::vector<ChunkDescriptor> descriptors;
  descriptors.reserve(chunks.size());
  for (const GroupedChunk& chunk : chunks) descriptors.push_back(chunk.descriptor);
  std::vector<ChunkShardGroup> groups = GroupChunksByShard(map, descriptors, chunks.size());
  for (ChunkShardGroup& group : groups) {
    for (GroupedChunk& chunk : group.chunks) chunk = std::move(chunks[chunk.indexes.front()]);
  }
  return groups;
}

}  // namespace hivefs
