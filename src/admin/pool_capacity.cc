#include "admin/pool_capacity.h"

#include <algorithm>
#include <cmath>

#include "node_status/pool_space.h"

namespace hivefs {
namespace {

// A placement within this fraction of a bound has reached it.
constexpr double kBoundFraction = 0.98;

// Below, a size of "data" is that of the pool's distinct chunks after compression.
struct NodeShare {
  const NodeInfo* info = nullptr;
  uint64_t capacity_bytes = 0;
  double share = 0;  // See GetNodeShares.

  double GetCapacity() const { return static_cast<double>(capacity_bytes); }
  double GetWritable() const { return static_cast<double>(GetWritableBytes(capacity_bytes)); }
};

std::vector<NodeShare> ListNodeShares(const ShardMap& map, const NodeReports& reports) {
  std::map<NodeId, double> shares = GetNodeShares(map);
  std::vector<NodeShare> nodes;
  for (const NodeInfo& node : map.nodes) {
    const auto report = reports.find(node.id);
    if (report == reports.end() && !node.capacity_bytes) continue;
    if (shares[node.id] == 0 && (node.is_removing || report == reports.end())) continue;
    nodes.push_back(
        {&node,
         report != reports.end() ? report->second.chunks.capacity_bytes : *node.capacity_bytes,
         shares[node.id]});
  }
  return nodes;
}

// The most data that `nodes` could hold with shards of any size, if the copies spread over racks.
double ComputeRackBound(const ShardMap& map, const std::vector<NodeShare>& nodes) {
  std::map<std::pair<std::string, NodeId>, std::vector<double>> racks;
  double high = 0;
  for (const NodeShare& node : nodes) {
    const std::string& rack = node.info->rack;
    racks[{rack, rack.empty() ? node.info->id : NodeId{}}].push_back(node.GetCapacity());
    high += node.GetCapacity();
  }
  const double holder_count = GetHolderCount(map);
  const double max_count_per_rack =
      std::max<double>(map.erasure_code ? map.erasure_code->parity_count : 1,
                       std::ceil(holder_count / static_cast<double>(racks.size())));
  double low = 0;  // The bytes of one holder of every shard.
  for (int step = 0; step < 40; ++step) {
    const double middle = (low + high) / 2;
    double placeable_bytes = 0;
    for (const auto& [rack, capacities] : racks) {
      double rack_bytes = 0;
      for (const double capacity : capacities) rack_bytes += std::min(capacity, middle);
      placeable_bytes += std::min(rack_bytes, middle * max_count_per_rack);
    }
    (placeable_bytes >= middle * holder_count * (1 - 1e-9) ? low : high) = middle;
  }
  return low * GetDataHolderCount(map);
}

// Predicts for which sizes of data the replicas of lost nodes fit on the others.
class HealingModel {
 public:
  HealingModel(const ShardMap& map, const std::vector<NodeShare>& nodes)
      : map_(map), nodes_(nodes) {
    for (const ShardInfo& shard : map.chunk_shards) {
      for (const NodeId node : GetHolderNodes(map, shard)) held_shards_[node].push_back(&shard);
    }
  }

  // Returns the most data with which the loss of `lost_nodes` heals, or nullopt if it never does.
  std::optional<double> ComputeMaxData(const std::set<NodeId>& lost_nodes) {
    if (GetHolderCount(map_) == GetDataHolderCount(map_)) return std::nullopt;
    std::vector<NodeShare> targets = nodes_;
    std::erase_if(targets, [&](const NodeShare& node) {
      return lost_nodes.contains(node.info->id) || node.info->is_removing;
    });
    double max_data = INFINITY;
    std::map<ShardId, std::vector<NodeId>> holders;
    for (const NodeId lost_node : lost_nodes) {
      for (const ShardInfo* shard : held_shards_[lost_node]) {
        std::vector<NodeId>& shard_holders =
            holders.try_emplace(shard->id, GetHolderNodes(map_, *shard)).first->second;
        const double share = GetShardShare(map_, *shard);
        NodeShare* best_target = nullptr;
        double best_data = -1;
        for (NodeShare& target : targets) {
          const double data = (target.GetWritable() - (kMoveMargin * target.GetCapacity())) /
                              (target.share + share);
          if (data <= best_data || std::ranges::count(shard_holders, target.info->id) != 0)
            continue;
          best_target = &target;
          best_data = data;
        }
        if (best_target == nullptr) return std::nullopt;
        best_target->share += share;
        shard_holders.push_back(best_target->info->id);
        // The planner is greedy, so after the loss of several nodes, only holders of the last
        // shards may have space left. One more shard on each target allows for that.
        const double spare_share = lost_nodes.size() > 1 ? share : 0;
        max_data =
            std::min(max_data, best_data * best_target->share / (best_target->share + spare_share));
      }
    }
    return max_data;
  }

 private:
  const ShardMap& map_;
  const std::vector<NodeShare>& nodes_;
  std::map<NodeId, std::vector<const ShardInfo*>> held_shards_;
};

// `losses` has the nodes of each loss.
std::optional<HealingLimit> ComputeHealingLimit(
    const ShardMap& map, const std::vector<NodeShare>& nodes,
    const std::map<std::string, std::set<NodeId>>& losses, double live_data) {
  HealingModel model(map, nodes);
  double max_data = INFINITY;
  for (const auto& [name, lost_nodes] : losses) {
    const std::optional<double> data = model.ComputeMaxData(lost_nodes);
    if (!data) return std::nullopt;
    max_data = std::min(max_data, *data);
  }
  if (std::isinf(max_data)) return std::nullopt;
  std::map<NodeId, ChunkSpace> spaces;
  for (const NodeShare& node : nodes) {
    spaces[node.info->id] = {
        node.capacity_bytes,
        static_cast<uint64_t>(std::max(node.GetWritable() - (max_data * node.share), 0.0))};
  }
  const StorageSpace space = ComputePoolSpace(map, spaces);
  return HealingLimit{1 - (static_cast<double>(space.available_bytes) /
                           static_cast<double>(space.capacity_bytes + 1)),
                      live_data > max_data};
}

void ComputeUsableBytes(const ShardMap& map, const std::vector<NodeShare>& nodes,
                        PoolCapacity& capacity) {
  const NodeShare& fullest = *std::ranges::max_element(
      nodes, {}, [](const NodeShare& node) { return node.share / (node.GetCapacity() + 1); });
  if (fullest.share == 0) return;
  const double max_data = fullest.GetCapacity() / fullest.share;
  uint64_t total_bytes = 0;
  for (const NodeShare& node : nodes) {
    total_bytes += node.capacity_bytes;
    capacity.usable_bytes +=
        std::min(node.capacity_bytes, static_cast<uint64_t>(std::round(max_data * node.share)));
  }
  capacity.stranded_bytes = total_bytes - capacity.usable_bytes;
  capacity.limiting_node = fullest.info->id;
  if (static_cast<double>(capacity.usable_bytes) <
          kBoundFraction * static_cast<double>(total_bytes) &&
      max_data >= kBoundFraction * ComputeRackBound(map, nodes)) {
    capacity.limiting_rack = fullest.info->rack;
  }
}

uint64_t SumReclaimableBytes(const NodeReports& reports) {
  uint64_t byte_count = 0;
  for (const auto& [node, report] : reports) {
    uint64_t needed_bytes = 0;
    for (const ChunkShardStatistics& replica : report.chunks.shards) {
      const double condemned_fraction = static_cast<double>(replica.condemned_bytes) /
                                        static_cast<double>(replica.distinct_bytes + 1);
      needed_bytes += static_cast<uint64_t>(static_cast<double>(GetLiveBytes(replica)) *
                                            std::max(1 - condemned_fraction, 0.0));
    }
    byte_count +=
        report.chunks.container_bytes - std::min(report.chunks.container_bytes, needed_bytes);
  }
  return byte_count;
}

uint64_t ComputeHealingShortfall(ShardMap map, const NodeReports& reports) {
  if (reports.size() == map.nodes.size()) return 0;
  PlacementConditions conditions = GetReportedConditions(map, reports);
  for (NodeInfo& node : map.nodes) {
    node.remaining_stop_seconds = 0;
    if (!reports.contains(node.id)) conditions.dead_nodes.insert(node.id);
  }
  for (const ShardInfo& shard : map.chunk_shards) conditions.available_shards.insert(shard.id);
  map = PredictEvacuation(std::move(map), conditions);
  uint64_t byte_count = 0;
  for (const ShardInfo& shard : map.chunk_shards) {
    for (const NodeId node : GetHolderNodes(map, shard)) {
      if (!reports.contains(node)) byte_count += conditions.space.GetShardBytes(shard.id);
    }
  }
  return byte_count;
}

}  // namespace

PoolCapacity ComputePoolCapacity(const ShardMap& map, const NodeReports& reports) {
  PoolCapacity capacity{.reclaimable_bytes = SumReclaimableBytes(reports),
                        .healing_shortfall_bytes = ComputeHealingShortfall(map, reports)};
  const std::vector<NodeShare> nodes = ListNodeShares(map, reports);
  if (nodes.empty()) return capacity;
  ComputeUsableBytes(map, nodes, capacity);

  const SpaceBudget space = CreateSpaceBudget(reports);
  double live_data = 0;
  for (const ShardInfo& shard : map.chunk_shards)
    live_data += static_cast<double>(space.GetShardBytes(shard.id) * GetDataHolderCount(map));
  std::map<std::string, std::set<NodeId>> node_losses;
  std::map<std::string, std::set<NodeId>> rack_losses;
  for (const NodeInfo& node : map.nodes) {
    node_losses[node.name].insert(node.id);
    if (!node.rack.empty()) rack_losses[node.rack].insert(node.id);
  }
  capacity.node_loss = ComputeHealingLimit(map, nodes, node_losses, live_data);
  capacity.rack_loss = ComputeHealingLimit(map, nodes, rack_losses, live_data);
  return capacity;
}

}  // namespace hivefs
