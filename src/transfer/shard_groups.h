#pragma once

#include <absl/container/inlined_vector.h>

#include <vector>

#include "protocol/chunk.h"
#include "protocol/shard_map.h"

namespace hivefs {

// A distinct chunk, and its indexes in the caller's list.
struct GroupedChunk {
  ChunkDescriptor descriptor;
  absl::InlinedVector<size_t, 1> indexes;
};

// Distinct chunks that fit one request to one shard.
struct ChunkShardGroup {
  ShardId shard;
  std::vector<GroupedChunk> chunks;
  uint64_t total_bytes = 0;
};

// Splits `chunks` into groups of at most `max_count` chunks and `max_bytes`.
std::vector<ChunkShardGroup> GroupChunksByShard(const ShardMap& map,
                                                const std::vector<ChunkDescriptor>& chunks,
                                                size_t max_count, uint64_t max_bytes = UINT64_MAX);

// Divides the remaining `chunks` of a group among the shards that a split has left in `map`.
std::vector<ChunkShardGroup> RegroupChunks(const ShardMap& map, std::vector<GroupedChunk> chunks);

}  // namespace hivefs
