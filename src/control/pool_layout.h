#pragma once

#include <span>
#include <vector>

#include "base/status.h"
#include "protocol/shard_map.h"

namespace hivefs {

inline constexpr uint32_t kMaxChunkShardCount = 4096;
inline constexpr uint32_t kMaxReplicaCount = 5;
inline constexpr uint32_t kMaxNodeCount = 1024;

struct PoolLayout {
  PoolId pool;
  std::vector<NodeInfo> nodes;
  uint32_t replica_count = 3;
  // 0 selects a count that suits the number of nodes.
  uint32_t metadata_shard_count = 0;
  uint32_t chunk_shard_count = 0;
  // The default count of metadata shards gives each node one to lead after this much growth.
  uint32_t growth_factor = 1;
  std::optional<uint64_t> mean_chunk_size;
  FeatureLevels levels = kNewestLevels;
  std::optional<ErasureCode> erasure_code;
};

// Returns version 1 of a pool's map. The replicas of a shard are in distinct racks where possible,
// and replicas and preferred leaders of each kind are spread evenly. A node with no rack counts as
// a rack of its own.
Result<ShardMap> CreateInitialShardMap(const PoolLayout& layout);

// Fails if `node` is malformed, or shares its name or address with one of `existing_nodes`.
Status CheckNewNode(const NodeInfo& node, std::span<const NodeInfo> existing_nodes);

// True if `existing` is the result of an AddNodeRequest for `requested`, which has no id.
bool IsAddedNode(const NodeInfo& existing, const NodeInfo& requested);

}  // namespace hivefs
