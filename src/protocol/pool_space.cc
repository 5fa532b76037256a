#include "protocol/pool_space.h"

#include "protocol/chunk_admin.h"

namespace hivefs {

StorageSpace ComputePoolSpace(const ShardMap& map,
                              const std::map<NodeId, StorageSpace>& node_spaces) {
  std::map<NodeId, uint32_t> prefix_counts;
  for (const ShardInfo& shard : map.chunk_shards) {
    for (const NodeId node : GetHolderNodes(map, shard))
      prefix_counts[node] += shard.range_end - shard.range_begin;
  }
  StorageSpace space;
  bool is_first = true;
  for (const auto& [node, prefix_count] : prefix_counts) {
    if (!node_spaces.contains(node)) continue;
    for (const auto field : {&StorageSpace::capacity_bytes, &StorageSpace::available_bytes}) {
      const uint64_t pool_bytes = node_spaces.at(node).*field / prefix_count * kHashPrefixCount;
      space.*field = is_first ? pool_bytes : std::min(space.*field, pool_bytes);
    }
    is_first = false;
  }
  return space;
}

}  // namespace hivefs
