#include "control/placement.h"

#include <algorithm>
#include <deque>
#include <map>
#include <ranges>
#include <tuple>

#include "config/config.h"
#include "io/credentials.h"

namespace hivefs {
namespace {

constexpr uint32_t kMaxMetadataShardCount = 1024;
constexpr uint32_t kMaxChunkShardCount = 4096;
// Limits the copies that rebalancing sends to one node at a time, for each kind of shard.
constexpr uint32_t kMaxRebalanceMovesPerNode = 4;

bool Contains(const std::vector<NodeId>& nodes, NodeId node) {
  return std::ranges::find(nodes, node) != nodes.end();
}

// Places the replicas and leaders of one kind of shard on `candidates`.
class Placer {
 public:
  Placer(const ShardMap& map, std::span<ShardInfo> shards, std::set<NodeId> candidates,
         std::set<NodeId> nearly_full_nodes = {})
      : shards_(shards),
        candidates_(std::move(candidates)),
        nearly_full_nodes_(std::move(nearly_full_nodes)) {
    for (const NodeInfo& node : map.nodes) racks_[node.id] = node.rack;
    for (const ShardInfo& shard : shards_) CountReplicas(shard, 1);
  }

  void AssignReplicas(size_t voter_count) {
    for (ShardInfo& shard : shards_) {
      while (shard.nodes.size() < voter_count) shard.nodes.push_back(SelectNode(shard, NodeId{}));
      CountReplicas(shard, 1);
    }
    while (StartRebalanceMove()) {
      for (ShardInfo& shard : shards_) shard.leaving_nodes.clear();
      move_counts_.clear();
    }
  }

  // Has no effect if every candidate already has a replica.
  void EvacuateReplica(ShardInfo& shard, NodeId source, bool is_source_dead) {
    const NodeId target = SelectNode(shard, source);
    if (!target) return;
    MoveReplica(shard, source, target);
    if (is_source_dead && shard.leaving_nodes.size() == 1) shard.substitute_node = target;
  }

  // A node that returns already has most of the shard, so it needs less repair than its substitute.
  void UndoSubstitution(ShardInfo& shard) {
    if (shard.substitute_node && candidates_.contains(shard.leaving_nodes.front())) {
      MoveReplica(shard, shard.substitute_node, shard.leaving_nodes.front());
    }
  }

  // Starts the move that best separates the replicas of a rack, or else best evens out the nodes.
  // Returns false if no move helps.
  bool StartRebalanceMove() {
    std::pair<int64_t, int64_t> best_gain{0, 1};
    std::tuple<ShardInfo*, NodeId, NodeId> best_move;
    for (ShardInfo& shard : shards_) {
      if (!shard.leaving_nodes.empty()) continue;
      for (const NodeId source : shard.nodes) {
        const NodeId target = SelectNode(shard, source);
        if (!target || move_counts_[target] >= kMaxRebalanceMovesPerNode) continue;
        const std::pair gain{
            CountRackPeers(shard, source, source) - CountRackPeers(shard, target, source),
            replica_counts_[source] - replica_counts_[target]};
        if (gain <= best_gain) continue;
        best_gain = gain;
        best_move = {&shard, source, target};
      }
    }
    const auto [shard, source, target] = best_move;
    if (shard != nullptr) MoveReplica(*shard, source, target);
    return shard != nullptr;
  }

  void BalanceLeaders() {
    for (bool has_changed = true; has_changed;) {
      has_changed = false;
      for (const NodeId node : candidates_) has_changed |= ShiftLeadership(node);
    }
  }

 private:
  void CountReplicas(const ShardInfo& shard, int64_t increment) {
    for (const NodeId node : shard.nodes) {
      replica_counts_[node] += increment;
      for (const NodeId peer : shard.nodes) shared_shard_counts_[{node, peer}] += increment;
    }
  }

  // The replicas of `shard`, other than `excluded`, in the rack of `node`.
  int64_t CountRackPeers(const ShardInfo& shard, NodeId node, NodeId excluded) const {
    const std::string& rack = racks_.at(node);
    return std::ranges::count_if(shard.nodes, [&](NodeId peer) {
      return peer != excluded && !rack.empty() && racks_.at(peer) == rack;
    });
  }

  // Returns the best successor of `replaced`, or 0. Among equally loaded nodes it selects the one
  // that shares the fewest shards with the other replicas, so that many nodes take part in a
  // repair.
  NodeId SelectNode(const ShardInfo& shard, NodeId replaced) {
    std::vector<std::tuple<int64_t, int64_t, int64_t, NodeId>> costs;
    for (const NodeId node : candidates_) {
      if (Contains(shard.nodes, node) || nearly_full_nodes_.contains(node)) continue;
      int64_t shared_count = 0;
      for (const NodeId peer : shard.nodes) shared_count += shared_shard_counts_[{node, peer}];
      costs.emplace_back(CountRackPeers(shard, node, replaced), replica_counts_[node], shared_count,
                         node);
    }
    return costs.empty() ? NodeId{} : std::get<NodeId>(std::ranges::min(costs));
  }

  void MoveReplica(ShardInfo& shard, NodeId source, NodeId target) {
    CountReplicas(shard, -1);
    std::ranges::replace(shard.nodes, source, target);
    CountReplicas(shard, 1);
    std::erase(shard.leaving_nodes, target);
    shard.leaving_nodes.push_back(source);
    shard.substitute_node = {};
    ++move_counts_[target];
  }

  // Searches breadth-first for a chain of shards along which `source` can pass one leadership to a
  // node that has at least two fewer. Returns whether it applied one.
  bool ShiftLeadership(NodeId source) {
    std::map<NodeId, std::vector<ShardInfo*>> led_shards;
    for (ShardInfo& shard : shards_) led_shards[shard.nodes.front()].push_back(&shard);
    std::map<NodeId, ShardInfo*> incoming_shards{{source, nullptr}};
    std::deque<NodeId> queue{source};
    while (led_shards[queue.front()].size() + 2 > led_shards[source].size()) {
      for (ShardInfo* shard : led_shards[queue.front()]) {
        for (const NodeId node : shard->nodes) {
          if (candidates_.contains(node) && incoming_shards.emplace(node, shard).second) {
            queue.push_back(node);
          }
        }
      }
      queue.pop_front();
      if (queue.empty()) return false;
    }
    for (NodeId node = queue.front(); node != source;) {
      std::vector<NodeId>& nodes = incoming_shards[node]->nodes;
      const auto position = std::ranges::find(nodes, node);
      std::iter_swap(nodes.begin(), position);
      node = *position;
    }
    return true;
  }

  std::span<ShardInfo> shards_;
  std::set<NodeId> candidates_;
  std::set<NodeId> nearly_full_nodes_;
  std::map<NodeId, std::string> racks_;
  std::map<NodeId, int64_t> replica_counts_;
  std::map<std::pair<NodeId, NodeId>, int64_t> shared_shard_counts_;
  std::map<NodeId, uint32_t> move_counts_;
};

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
  for (size_t index = 0; index < layout.nodes.size(); ++index) {
    HIVEFS_TRY(CheckNewNode(layout.nodes[index], std::span(layout.nodes).first(index)));
  }
  return {};
}

// A node with no rack counts as a rack of its own.
std::vector<size_t> CountNodesPerRack(const ShardMap& map, const std::vector<NodeId>& nodes) {
  std::map<std::pair<std::string, NodeId>, size_t> counts_by_rack;
  for (const NodeId node : nodes) {
    const std::string& rack = map.FindNode(node)->rack;
    ++counts_by_rack[{rack, rack.empty() ? node : NodeId{}}];
  }
  const auto counts = std::views::values(counts_by_rack);
  return {counts.begin(), counts.end()};
}

void EvacuateNodes(ShardMap& map, const PlacementConditions& conditions,
                   const std::set<NodeId>& candidates) {
  for (const std::span<ShardInfo> shards : GetShardsByKind(map)) {
    Placer placer(map, shards, candidates, conditions.nearly_full_nodes);
    for (ShardInfo& shard : shards) {
      if (!conditions.available_shards.contains(shard.id)) continue;
      placer.UndoSubstitution(shard);
      const auto source = std::ranges::find_if(shard.nodes, [&](NodeId node) {
        return conditions.dead_nodes.contains(node) ||
               (map.FindNode(node)->is_removing && shard.leaving_nodes.empty());
      });
      if (source == shard.nodes.end()) continue;
      placer.EvacuateReplica(shard, *source, conditions.dead_nodes.contains(*source));
    }
  }
}

}  // namespace

std::array<std::span<ShardInfo>, 3> GetShardsByKind(ShardMap& map) {
  return {std::span(&map.control_shard, 1), map.metadata_shards, map.chunk_shards};
}

uint64_t CountMovingShards(const ShardMap& map) {
  return std::ranges::count_if(
      map.ListShards(), [](const ShardInfo* shard) { return !shard->leaving_nodes.empty(); });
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
    return 2 * max_per_rack >= shard->nodes.size() && placeable_count >= shard->nodes.size();
  });
}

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

Result<ShardMap> CreateInitialShardMap(const PoolLayout& layout) {
  HIVEFS_TRY(CheckLayout(layout));
  // Uploads are batched per shard, so a small pool gets few shards (journal/050-placement.md).
  const auto node_count = static_cast<uint32_t>(layout.nodes.size());
  const bool is_small = node_count < 6;
  uint32_t metadata_count = layout.metadata_shard_count;
  if (metadata_count == 0) metadata_count = node_count * (is_small ? 2 : 1);
  uint32_t chunk_count = layout.chunk_shard_count;
  if (chunk_count == 0) chunk_count = node_count * 2;
  HIVEFS_TRY(CheckCount("metadata shard", metadata_count, kMaxMetadataShardCount));
  HIVEFS_TRY(CheckCount("chunk shard", chunk_count, kMaxChunkShardCount));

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
  // Two voters tolerate no failure, so a group has three wherever the pool can hold them.
  const uint32_t voter_count = std::min(std::max(layout.replica_count, 3U), node_count);
  for (const std::span<ShardInfo> shards : GetShardsByKind(map)) {
    const bool is_unreplicated =
        layout.replica_count == 1 && shards.data() == map.chunk_shards.data();
    Placer placer(map, shards, node_ids);
    placer.AssignReplicas(is_unreplicated ? 1 : voter_count);
    placer.BalanceLeaders();
  }
  return map;
}

ShardMap PlanReplicaMoves(ShardMap map, const PlacementConditions& conditions) {
  std::set<NodeId> candidates;
  for (const NodeInfo& node : map.nodes) {
    if (!node.is_removing && conditions.live_nodes.contains(node.id)) candidates.insert(node.id);
  }
  EvacuateNodes(map, conditions, candidates);

  const bool is_stable = std::ranges::all_of(map.ListShards(), [&](const ShardInfo* shard) {
    return conditions.available_shards.contains(shard->id) &&
           std::ranges::all_of(shard->nodes,
                               [&](NodeId node) { return candidates.contains(node); });
  });
  if (!is_stable || CountMovingShards(map) != 0) return map;
  for (const std::span<ShardInfo> shards : GetShardsByKind(map)) {
    Placer placer(map, shards, candidates, conditions.nearly_full_nodes);
    while (placer.StartRebalanceMove()) {
    }
    if (CountMovingShards(map) == 0) placer.BalanceLeaders();
  }
  return map;
}

}  // namespace hivefs
