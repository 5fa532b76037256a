#include "control/pool_layout.h"

#include "config/config.h"
#include "control/placer.h"
#include "io/credentials.h"
#include "protocol/chunk_layout.h"

namespace hivefs {
namespace {

constexpr uint32_t kMaxMetadataShardCount = 1024;

std::vector<ShardInfo> SplitRange(uint32_t first_id, uint32_t shard_count, uint32_t range_size) {
  std::vector<ShardInfo> shards;
  shards.reserve(shard_count);
  for (uint32_t index = 0; index < shard_count; ++index) {
    shards.push_back({.id = ShardId{first_id + index},
                      .range_begin = range_size * index / shard_count,
                      .range_end = range_size * (index + 1) / shard_count});
  }
  return shards;
}

uint32_t SelectMetadataShardCount(uint32_t node_count, uint32_t growth_factor) {
  // Each mount registers with every metadata shard, and each GC epoch seals all of them.
  constexpr uint32_t kMaxCountForGrowth = 256;
  return std::max(node_count * (node_count < 6 ? 2 : 1),
                  std::min(node_count * growth_factor, kMaxCountForGrowth));
}

Status CheckCount(std::string_view name, size_t count, size_t maximum) {
  if (count >= 1 && count <= maximum) return {};
  return MakeError(ErrorCode::kInvalidArgument, "the {} count is {}; it must be from 1 to {}", name,
                   count, maximum);
}

Status CheckLayout(const PoolLayout& layout) {
  HIVEFS_TRY(CheckCount("node", layout.nodes.size(), kMaxNodeCount));
  HIVEFS_TRY(CheckCount("replica", layout.replica_count, kMaxReplicaCount));
  if (layout.replica_count > layout.nodes.size()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "{0} replicas need at least {0} nodes, but the pool has {1}; add nodes or "
                     "lower --replicas",
                     layout.replica_count, layout.nodes.size());
  }
  if (layout.erasure_code) HIVEFS_TRY(CheckErasureCode(*layout.erasure_code, layout.nodes));
  for (size_t index = 0; index < layout.nodes.size(); ++index) {
    HIVEFS_TRY(CheckNewNode(layout.nodes[index], std::span(layout.nodes).first(index)));
  }
  return {};
}

}  // namespace

Status CheckNewNode(const NodeInfo& node, std::span<const NodeInfo> existing_nodes) {
  HIVEFS_TRY(ValidateIdentityName(node.name).WithContext("node name"));
  if (!node.rack.empty()) HIVEFS_TRY(ValidateIdentityName(node.rack).WithContext("rack name"));
  HIVEFS_TRY(CheckAddress(node.address));
  for (const NodeInfo& existing : existing_nodes) {
    if (existing.name != node.name && existing.address != node.address) continue;
    return MakeError(
        ErrorCode::kAlreadyExists,
        "node {} at {} conflicts with node {} at {}; names and addresses must be unique", node.name,
        node.address, existing.name, existing.address);
  }
  return {};
}

bool IsAddedNode(const NodeInfo& existing, const NodeInfo& requested) {
  return existing.name == requested.name && existing.address == requested.address &&
         existing.rack == requested.rack && !existing.is_removing;
}

Result<ShardMap> CreateInitialShardMap(const PoolLayout& layout) {
  HIVEFS_TRY(CheckLayout(layout));
  // Uploads batch per shard, so a small pool gets few shards (journal/decisions/050-placement.md).
  const auto node_count = static_cast<uint32_t>(layout.nodes.size());
  uint32_t metadata_count = layout.metadata_shard_count;
  if (metadata_count == 0)
    metadata_count = SelectMetadataShardCount(node_count, layout.growth_factor);
  uint32_t chunk_count = layout.chunk_shard_count;
  if (chunk_count == 0) chunk_count = node_count * 2;
  HIVEFS_TRY(CheckCount("metadata shard", metadata_count, kMaxMetadataShardCount));
  HIVEFS_TRY(CheckCount("chunk shard", chunk_count, kMaxChunkShardCount));
  const uint64_t chunk_size = layout.mean_chunk_size.value_or(ChunkingParameters().mean_size);
  if (chunk_size != 16 * kKiB && chunk_size != 32 * kKiB && chunk_size != 64 * kKiB) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the chunk size is {} bytes; expected 16KiB, 32KiB or 64KiB", chunk_size);
  }

  std::set<NodeId> node_ids;
  for (const NodeInfo& node : layout.nodes) node_ids.insert(node.id);
  HIVEFS_CHECK(node_ids.size() == node_count && !node_ids.contains(NodeId{}));
  const uint32_t first_id = kControlShard.value + 1;
  ShardMap map{.version = 1,
               .pool = layout.pool,
               .replica_count = layout.replica_count,
               .nodes = layout.nodes,
               .control_shard = {.id = kControlShard},
               .metadata_shards = SplitRange(first_id, metadata_count, kInodeSlotCount),
               .chunk_shards = SplitRange(first_id + metadata_count, chunk_count, kHashPrefixCount),
               .last_node_id = *node_ids.rbegin()};
  if (layout.levels.node > kLevel0) map.levels = layout.levels;
  if (layout.erasure_code) {
    HIVEFS_TRY(CheckNodeLevel(map, kLevel1, "erasure coding"));
    map.erasure_code = *layout.erasure_code;
    for (ShardInfo& shard : map.chunk_shards) shard.positions.emplace();
  }
  map.chunking.mean_size = chunk_size;
  map.chunking.min_size = chunk_size / 2;
  for (const std::span<ShardInfo> shards : GetShardsByKind(map)) {
    Placer placer(map, shards, node_ids);
    placer.AssignReplicas();
    placer.BalanceLeaders();
  }
  return map;
}

}  // namespace hivefs
