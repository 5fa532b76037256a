#include "control/racks.h"

#include <algorithm>
#include <ranges>

#include "node_status/pool_space.h"
#include "protocol/chunk_admin.h"

namespace hivefs {
namespace {

size_t GetMaxCountPerRack(const ShardMap& map, const std::vector<NodeId>& nodes) {
  return nodes.empty() ? 0 : std::ranges::max(CountNodesPerRack(map, nodes));
}

bool VotersSurviveRackLoss(const ShardMap& map, const ShardInfo& shard) {
  return 2 * GetMaxCountPerRack(map, shard.nodes) < shard.nodes.size();
}

}  // namespace

std::vector<size_t> CountNodesPerRack(const ShardMap& map, const std::vector<NodeId>& nodes) {
  std::map<std::pair<std::string, NodeId>, size_t> counts_by_rack;
  for (const NodeId node : nodes) {
    const std::string& rack = map.FindNode(node)->rack;
    ++counts_by_rack[{rack, rack.empty() ? node : NodeId{}}];
  }
  const auto counts = std::views::values(counts_by_rack);
  return {counts.begin(), counts.end()};
}

bool HoldersSurviveRackLoss(const ShardMap& map, const ShardInfo& shard) {
  if (!map.IsChunkShard(shard.id)) return true;
  return GetMaxCountPerRack(map, GetHolderNodes(map, shard)) <=
         GetHolderCount(map) - GetDataHolderCount(map);
}

bool SurvivesRackLoss(const ShardMap& map, const ShardInfo& shard) {
  return VotersSurviveRackLoss(map, shard) && HoldersSurviveRackLoss(map, shard);
}

uint64_t CountRackDependentShards(const ShardMap& map) {
  std::vector<NodeId> remaining_nodes;
  for (const NodeInfo& node : map.nodes) {
    if (!node.is_removing) remaining_nodes.push_back(node.id);
  }
  const std::vector<size_t> rack_sizes = CountNodesPerRack(map, remaining_nodes);
  const auto can_spread = [&](const std::vector<NodeId>& nodes) {
    const size_t max_per_rack = GetMaxCountPerRack(map, nodes);
    size_t placeable_count = 0;  // With fewer than max_per_rack replicas in each rack.
    for (const size_t rack_size : rack_sizes)
      placeable_count += std::min(rack_size, max_per_rack - 1);
    return placeable_count >= nodes.size();
  };
  return std::ranges::count_if(map.ListShards(), [&](const ShardInfo* shard) {
    if (!VotersSurviveRackLoss(map, *shard)) return can_spread(shard->nodes);
    return !HoldersSurviveRackLoss(map, *shard) && can_spread(GetHolderNodes(map, *shard));
  });
}

uint64_t CountShardsWithTooFewRacks(const ShardMap& map) {
  if (std::ranges::all_of(map.nodes, &std::string::empty, &NodeInfo::rack)) return 0;
  const uint64_t shard_count = std::ranges::count_if(
      map.ListShards(), [&](const ShardInfo* shard) { return !SurvivesRackLoss(map, *shard); });
  return shard_count - CountRackDependentShards(map);
}

}  // namespace hivefs
