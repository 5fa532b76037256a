#include "control/racks.h"

#include <algorithm>
#include <ranges>

namespace hivefs {

std::vector<size_t> CountNodesPerRack(const ShardMap& map, const std::vector<NodeId>& nodes) {
  std::map<std::pair<std::string, NodeId>, size_t> counts_by_rack;
  for (const NodeId node : nodes) {
    const std::string& rack = map.FindNode(node)->rack;
    ++counts_by_rack[{rack, rack.empty() ? node : NodeId{}}];
  }
  const auto counts = std::views::values(counts_by_rack);
  return {counts.begin(), counts.end()};
}

bool SurvivesRackLoss(const ShardMap& map, const std::vector<NodeId>& voters) {
  return !voters.empty() && 2 * std::ranges::max(CountNodesPerRack(map, voters)) < voters.size();
}

uint64_t CountRackDependentShards(const ShardMap& map) {
  std::vector<NodeId> remaining_nodes;
  for (const NodeInfo& node : map.nodes) {
    if (!node.is_removing) remaining_nodes.push_back(node.id);
  }
  const std::vector<size_t> rack_sizes = CountNodesPerRack(map, remaining_nodes);
  return std::ranges::count_if(map.ListShards(), [&](const ShardInfo* shard) {
    const size_t max_per_rack = std::ranges::max(CountNodesPerRack(map, shard->nodes));
    size_t placeable_count = 0;  // With fewer than max_per_rack replicas in each rack.
    for (const size_t rack_size : rack_sizes)
      placeable_count += std::min(rack_size, max_per_rack - 1);
    return !SurvivesRackLoss(map, shard->nodes) && placeable_count >= shard->nodes.size();
  });
}

uint64_t CountShardsWithTooFewRacks(const ShardMap& map) {
  if (std::ranges::all_of(map.nodes, &std::string::empty, &NodeInfo::rack)) return 0;
  const uint64_t shard_count = std::ranges::count_if(map.ListShards(), [&](const ShardInfo* shard) {
    return !SurvivesRackLoss(map, shard->nodes);
  });
  return shard_count - CountRackDependentShards(map);
}

}  // namespace hivefs
