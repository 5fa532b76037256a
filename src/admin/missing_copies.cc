#include "admin/missing_copies.h"

#include <algorithm>

#include "node_status/pool_space.h"

namespace hivefs {
namespace {

uint64_t CountAbsentChunks(const ChunkShardStatistics& replica, uint64_t chunk_count) {
  // Nodes report at different times, so `chunk_count` can be ahead of a complete replica.
  const uint64_t unheld_count =
      replica.is_complete ? 0 : chunk_count - std::min(chunk_count, replica.held_count);
  return std::min(chunk_count, std::max(unheld_count, replica.repair_count));
}

MissingCopies CountShardMissingCopies(const ShardInfo& shard, uint32_t holder_count,
                                      const NodeReports& reports) {
  // A leaving node counts too, because it keeps its copies until the move finishes.
  std::vector<const ChunkShardStatistics*> replicas;
  uint64_t chunk_count = 0;
  uint64_t held_count = 0;
  uint64_t stored_bytes = 0;
  for (const NodeId node : shard.ListReplicaNodes()) {
    const auto report = reports.find(node);
    if (report == reports.end()) continue;
    const ChunkShardStatistics* replica = report->second.FindChunkShard(shard.id);
    if (replica == nullptr) continue;
    replicas.push_back(replica);
    chunk_count = std::max(chunk_count, replica->chunk_count);
    held_count += replica->held_count;
    stored_bytes += replica->stored_bytes;
  }
  std::vector<uint64_t> absent_counts(holder_count, chunk_count);
  for (const ChunkShardStatistics* replica : replicas)
    absent_counts.push_back(CountAbsentChunks(*replica, chunk_count));
  std::ranges::sort(absent_counts);
  absent_counts.resize(holder_count);

  const uint64_t mean_chunk_bytes = stored_bytes / std::max<uint64_t>(held_count, 1);
  MissingCopies missing;
  for (const uint64_t absent_count : absent_counts) {
    missing.chunk_count = std::max(missing.chunk_count, absent_count);
    missing.byte_count += absent_count * mean_chunk_bytes;
  }
  return missing;
}

}  // namespace

MissingCopies CountMissingCopies(const ShardMap& map, const NodeReports& reports) {
  MissingCopies total;
  for (const ShardInfo& shard : map.chunk_shards) {
    const MissingCopies missing = CountShardMissingCopies(shard, GetHolderCount(map), reports);
    total.chunk_count += missing.chunk_count;
    total.byte_count += missing.byte_count;
  }
  return total;
}

}  // namespace hivefs
