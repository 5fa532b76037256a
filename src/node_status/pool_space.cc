#include "node_status/pool_space.h"

#include <algorithm>

namespace hivefs {

uint32_t GetDataHolderCount(const ShardMap& map) {
  return map.erasure_code ? map.erasure_code->data_count : 1;
}

uint32_t GetHolderCount(const ShardMap& map) {
  return map.erasure_code ? map.erasure_code->GetFragmentCount() : map.replica_count;
}

double GetShardShare(const ShardMap& map, const ShardInfo& shard) {
  return static_cast<double>(shard.range_end - shard.range_begin) / kHashPrefixCount /
         GetDataHolderCount(map);
}

std::map<NodeId, double> GetNodeShares(const ShardMap& map) {
  std::map<NodeId, double> shares;
  for (const ShardInfo& shard : map.chunk_shards) {
    for (const NodeId node : GetHolderNodes(map, shard)) shares[node] += GetShardShare(map, shard);
  }
  return shares;
}

StorageSpace ComputePoolSpace(const ShardMap& map,
                              const std::map<NodeId, ChunkSpace>& node_spaces) {
  std::optional<StorageSpace> space;
  for (const auto& [node, share] : GetNodeShares(map)) {
    const auto node_space = node_spaces.find(node);
    if (node_space == node_spaces.end()) continue;
    const auto scale = [share](uint64_t byte_count) {
      return static_cast<uint64_t>(std::min(static_cast<double>(byte_count) / share, 0x1p63));
    };
    if (!space) space = {UINT64_MAX, UINT64_MAX};
    space->capacity_bytes =
        std::min(space->capacity_bytes, scale(node_space->second.capacity_bytes));
    space->available_bytes =
        std::min(space->available_bytes, scale(node_space->second.available_bytes));
  }
  return space.value_or(StorageSpace{});
}

}  // namespace hivefs
