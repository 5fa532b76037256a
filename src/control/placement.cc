#include "control/placement.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <deque>
#include <map>
#include <ranges>
#include <tuple>

#include "config/config.h"
#include "io/credentials.h"
#include "protocol/voter_roles.h"

namespace hivefs {
namespace {

constexpr uint32_t kMaxMetadataShardCount = 1024;
constexpr uint32_t kMaxChunkShardCount = 4096;
// Limits the copies that rebalancing sends to one node at a time, for each kind of shard.
constexpr uint32_t kMaxRebalanceMovesPerNode = 4;
// Five voters, at most two in a rack, survive the loss of a rack and restart without one node.
constexpr size_t kPreferredVoterCount = 5;
constexpr int64_t kMaxVotersPerRack = 2;

bool Contains(std::span<const NodeId> nodes, NodeId node) {
  return std::ranges::find(nodes, node) != nodes.end();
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

bool SurvivesRackLoss(const ShardMap& map, const std::vector<NodeId>& voters) {
  return !voters.empty() && 2 * std::ranges::max(CountNodesPerRack(map, voters)) < voters.size();
}

// The number of voters that `shard` should have if only `nodes` can hold them.
size_t SelectVoterCount(const ShardMap& map, const ShardInfo& shard,
                        const std::set<NodeId>& nodes) {
  if (shard.positions) return map.erasure_code->GetFragmentCount();
  if (map.replica_count == 1 && map.IsChunkShard(shard.id)) return 1;
  const std::vector<size_t> rack_sizes = CountNodesPerRack(map, {nodes.begin(), nodes.end()});
  const auto survives_rack_loss = [&](size_t voter_count) {
    size_t placeable_count = 0;
    for (const size_t size : rack_sizes) placeable_count += std::min(size, (voter_count - 1) / 2);
    return placeable_count >= voter_count;
  };
  const size_t base_count = std::min(nodes.size(), GetMaxBaseVoterCount(map, shard));
  const size_t full_count = std::min(nodes.size(), kPreferredVoterCount);
  // Extra voters must not make a shard depend on one rack, as five would on racks of 3+1+1 nodes.
  const bool has_extra_voters =
      survives_rack_loss(full_count) ||
      (full_count == kPreferredVoterCount && !survives_rack_loss(base_count));
  return has_extra_voters ? full_count : base_count;
}

// Places the replicas and leaders of one kind of shard on `candidates`. Base voters hold the
// chunks, so they and the extra voters are balanced separately.
class Placer {
 public:
  Placer(const ShardMap& map, std::span<ShardInfo> shards, std::set<NodeId> candidates,
         const PlacementConditions& conditions = {})
      : map_(map),
        shards_(shards),
        candidates_(std::move(candidates)),
        low_first_disk_nodes_(conditions.low_first_disk_nodes),
        space_(conditions.space),
        voter_count_(SelectVoterCount(map, shards.front(), candidates_)),
        max_base_count_(GetMaxBaseVoterCount(map, shards.front())),
        max_base_count_per_rack_(shards.front().positions ? map.erasure_code->parity_count : 1) {
    std::map<std::string, NodeId> first_nodes;
    for (const NodeInfo& node : map.nodes) {
      racks_[node.id] =
          node.rack.empty() ? node.id : first_nodes.emplace(node.rack, node.id).first->second;
    }
    for (const ShardInfo& shard : shards_) CountReplicas(shard, 1);
  }

  void AssignReplicas() {
    for (const size_t count : {std::min(voter_count_, max_base_count_), voter_count_}) {
      for (ShardInfo& shard : shards_) AddVoters(shard, count);
      while (StartRebalanceMove()) {
        for (ShardInfo& shard : shards_) {
          if (!std::exchange(shard.leaving_nodes, {}).empty()) AddVoters(shard, count);
        }
        move_counts_.clear();
      }
    }
  }

  void ResizeGroups() {
    for (ShardInfo& shard : shards_) {
      while (shard.nodes.size() > voter_count_) RemoveExtraVoter(shard, shard.nodes.back());
      const size_t old_count = shard.nodes.size();
      // A second voter alone would tolerate no failure, and add one that stops the shard.
      if (old_count == voter_count_ || voter_count_ == 2 ||
          move_counts_[SelectNode(shard, old_count)] >= kMaxRebalanceMovesPerNode) {
        continue;
      }
      // The source of a blocked move may become a voter again.
      std::vector<NodeId> leaving_nodes = std::exchange(shard.leaving_nodes, {});
      AddVoters(shard, voter_count_);
      if (std::erase_if(leaving_nodes, [&](NodeId node) { return Contains(shard.nodes, node); }) !=
          0)
        shard.substitute_node = {};
      shard.leaving_nodes = std::move(leaving_nodes);
      for (const NodeId node : shard.nodes | std::views::drop(old_count)) ++move_counts_[node];
    }
  }

  // A base voter stays if no candidate can replace it. An extra voter leaves in any case, so that
  // no recovery waits for it.
  void EvacuateReplica(ShardInfo& shard, NodeId source, bool is_source_dead) {
    const size_t index = FindVoterIndex(shard, source);
    const NodeId target = SelectNode(shard, index);
    if (!target) {
      if (!IsBaseIndex(index)) RemoveExtraVoter(shard, source);
      return;
    }
    MoveReplica(shard, source, target);
    if (is_source_dead && IsBaseIndex(index) && shard.leaving_nodes.size() == 1) {
      shard.substitute_node = target;
    }
  }

  // A node that returns already has most of the shard, so it needs less repair than its substitute.
  void UndoSubstitution(ShardInfo& shard) {
    if (shard.substitute_node && candidates_.contains(shard.leaving_nodes.front())) {
      MoveReplica(shard, shard.substitute_node, shard.leaving_nodes.front());
    }
  }

  // Moves a replica of `shard` from a holder that is overfull, if all of its voters can take part.
  // `is_repairing` selects the replicas that lack chunks. Only these may add to a rack, because a
  // missing copy is worse than one in a shared rack.
  void RelieveOverfullHolder(ShardInfo& shard, bool is_repairing) {
    const auto is_candidate = [this](NodeId node) { return candidates_.contains(node); };
    if (!std::ranges::all_of(shard.nodes, is_candidate)) return;
    if (!is_repairing && !shard.leaving_nodes.empty()) return;
    for (const NodeId source : GetHolderNodes(map_, shard)) {
      if (!space_.IsOverfull(source) || space_.IsRepairing(source, shard.id) != is_repairing)
        continue;
      const size_t index = FindVoterIndex(shard, source);
      const NodeId target = SelectNode(shard, index);
      if (!target || (!is_repairing &&
                      GetRackCost(shard, index, target) > GetRackCost(shard, index, source))) {
        continue;
      }
      MoveReplica(shard, source, target);
      return;
    }
  }

  // Starts the move that best separates the replicas of a rack, or else best evens out the nodes.
  // Returns false if no move helps.
  bool StartRebalanceMove() {
    std::tuple<int64_t, int64_t, bool> best_gain{0, 1, true};
    std::tuple<ShardInfo*, NodeId, NodeId> best_move;
    for (ShardInfo& shard : shards_) {
      if (!shard.leaving_nodes.empty()) continue;
      for (size_t index = 0; index < shard.nodes.size(); ++index) {
        const NodeId source = shard.nodes[index];
        const NodeId target = SelectNode(shard, index);
        if (!target || move_counts_[target] >= kMaxRebalanceMovesPerNode) continue;
        // A target that is an extra voter would need a successor of its own.
        const std::tuple gain{GetRackCost(shard, index, source) - GetRackCost(shard, index, target),
                              GetLoad(source, index) - GetLoad(target, index),
                              !Contains(shard.nodes, target)};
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
  static size_t FindVoterIndex(const ShardInfo& shard, NodeId node) {
    return std::ranges::find(shard.nodes, node) - shard.nodes.begin();
  }

  // In the following methods, `index` is a position in ShardInfo::nodes, or its end.
  bool IsBaseIndex(size_t index) const { return index < max_base_count_; }

  static NodeId GetVoter(const ShardInfo& shard, size_t index) {
    return index < shard.nodes.size() ? shard.nodes[index] : NodeId{};
  }

  // A rack should have at most max_base_count_per_rack_ base voters, and an extra voter should
  // share its rack with one voter at most.
  int64_t GetRackCost(const ShardInfo& shard, size_t index, NodeId node) const {
    const NodeId replaced = GetVoter(shard, index);
    if (!IsBaseIndex(index)) return CountExcessVoters(shard, node, replaced);
    const int64_t peer_count = CountRackPeers(GetBaseVoters(map_, shard), node, replaced);
    return std::max<int64_t>(peer_count + 1 - max_base_count_per_rack_, 0);
  }

  int64_t GetLoad(NodeId node, size_t index) {
    return IsBaseIndex(index) ? base_voter_counts_[node] : extra_voter_counts_[node];
  }

  void CountReplicas(const ShardInfo& shard, int64_t increment) {
    space_.CountShard(map_, shard, increment);
    const std::span<const NodeId> base_voters = GetBaseVoters(map_, shard);
    for (const NodeId node : shard.nodes | std::views::drop(base_voters.size()))
      extra_voter_counts_[node] += increment;
    for (const NodeId node : base_voters) {
      base_voter_counts_[node] += increment;
      for (const NodeId peer : base_voters) shared_shard_counts_[{node, peer}] += increment;
    }
  }

  // The members of `voters`, other than `excluded`, in the rack of `node`.
  int64_t CountRackPeers(std::span<const NodeId> voters, NodeId node, NodeId excluded) const {
    const NodeId rack = racks_.at(node);
    return std::ranges::count_if(
        voters, [&](NodeId peer) { return peer != excluded && racks_.at(peer) == rack; });
  }

  // The voters beyond kMaxVotersPerRack in the rack of `node`, if it succeeded `replaced`.
  int64_t CountExcessVoters(const ShardInfo& shard, NodeId node, NodeId replaced) const {
    return std::max<int64_t>(CountRackPeers(shard.nodes, node, replaced) + 1 - kMaxVotersPerRack,
                             0);
  }

  // Returns the best other node for `index`, or 0. An extra voter may become a base voter. Among
  // equally loaded nodes it selects the one that shares the fewest shards with the other replicas,
  // so that many nodes take part in a repair.
  NodeId SelectNode(const ShardInfo& shard, size_t index) {
    const NodeId replaced = GetVoter(shard, index);
    const auto peers = IsBaseIndex(index) ? GetBaseVoters(map_, shard) : std::span(shard.nodes);
    std::vector<std::tuple<int64_t, int64_t, int64_t, int64_t, NodeId>> costs;
    for (const NodeId node : candidates_) {
      if (Contains(peers, node) || low_first_disk_nodes_.contains(node) ||
          (IsBaseIndex(index) ? !space_.HasSpace(node, shard.id)
                              : Contains(shard.leaving_nodes, node))) {
        continue;
      }
      // If an extra voter succeeds `replaced`, the rack of `replaced` has room for the next one.
      const NodeId rack_node = Contains(shard.nodes, node) ? replaced : node;
      int64_t shared_count = 0;
      for (const NodeId peer : peers) shared_count += shared_shard_counts_[{node, peer}];
      costs.emplace_back(GetRackCost(shard, index, node),
                         CountExcessVoters(shard, rack_node, replaced), GetLoad(node, index),
                         shared_count, node);
    }
    return costs.empty() ? NodeId{} : std::get<NodeId>(std::ranges::min(costs));
  }

  // Has no effect unless `shard` can reach `voter_count`, or if it would begin to depend on one
  // rack because the nodes of the others have no space.
  void AddVoters(ShardInfo& shard, size_t voter_count) {
    ShardInfo grown = shard;
    while (grown.nodes.size() < voter_count) {
      const NodeId node = SelectNode(grown, grown.nodes.size());
      if (!node) return;
      grown.nodes.push_back(node);
      if (grown.positions) grown.positions->push_back(node);
    }
    if (SurvivesRackLoss(map_, shard.nodes) && !SurvivesRackLoss(map_, grown.nodes)) return;
    CountReplicas(shard, -1);
    shard = std::move(grown);
    CountReplicas(shard, 1);
  }

  void RemoveExtraVoter(ShardInfo& shard, NodeId node) {
    --extra_voter_counts_[node];
    std::erase(shard.nodes, node);
    shard.leaving_nodes.push_back(node);
  }

  void MoveReplica(ShardInfo& shard, NodeId source, NodeId target) {
    const size_t old_count = shard.nodes.size();
    if (IsBaseIndex(FindVoterIndex(shard, source))) shard.substitute_node = {};
    CountReplicas(shard, -1);
    std::erase(shard.nodes, target);
    std::ranges::replace(shard.nodes, source, target);
    if (shard.positions) std::ranges::replace(*shard.positions, source, target);
    CountReplicas(shard, 1);
    std::erase(shard.leaving_nodes, target);
    shard.leaving_nodes.push_back(source);
    ++move_counts_[target];
    AddVoters(shard, old_count);  // `target` may have been an extra voter.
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
        for (const NodeId node : GetBaseVoters(map_, *shard)) {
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

  const ShardMap& map_;
  std::span<ShardInfo> shards_;
  std::set<NodeId> candidates_;
  std::set<NodeId> low_first_disk_nodes_;
  SpaceBudget space_;
  size_t voter_count_;
  size_t max_base_count_;
  int64_t max_base_count_per_rack_;
  absl::flat_hash_map<NodeId, NodeId> racks_;  // The first node of each node's rack.
  absl::flat_hash_map<NodeId, int64_t> base_voter_counts_;
  absl::flat_hash_map<NodeId, int64_t> extra_voter_counts_;
  absl::flat_hash_map<std::pair<NodeId, NodeId>, int64_t> shared_shard_counts_;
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
  if (const auto& code = layout.erasure_code;
      code && code->GetFragmentCount() > layout.nodes.size()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the erasure code {}+{} needs at least {} nodes, but the pool has {}",
                     code->data_count, code->parity_count, code->GetFragmentCount(),
                     layout.nodes.size());
  }
  for (size_t index = 0; index < layout.nodes.size(); ++index) {
    HIVEFS_TRY(CheckNewNode(layout.nodes[index], std::span(layout.nodes).first(index)));
  }
  return {};
}

// True if a planned stop is the only fault of `shard`. With a second dead replica, or one that
// cannot finish its recovery, the shard may be down to a bare quorum or to one copy of its chunks.
bool WaitsForStoppedNode(const ShardMap& map, const ShardInfo& shard,
                         const PlacementConditions& conditions) {
  std::vector<NodeId> dead_nodes = shard.ListReplicaNodes();
  std::erase_if(dead_nodes, [&](NodeId node) { return !conditions.dead_nodes.contains(node); });
  return dead_nodes.size() == 1 && map.FindNode(dead_nodes.front())->remaining_stop_seconds != 0 &&
         !conditions.recovering_shards.contains(shard.id);
}

void EvacuateNodes(ShardMap& map, const PlacementConditions& conditions,
                   const std::set<NodeId>& candidates) {
  for (const std::span<ShardInfo> shards : GetShardsByKind(map)) {
    Placer placer(map, shards, candidates, conditions);
    for (ShardInfo& shard : shards) {
      if (!conditions.available_shards.contains(shard.id)) continue;
      placer.UndoSubstitution(shard);
      const bool is_waiting = WaitsForStoppedNode(map, shard, conditions);
      const auto source = std::ranges::find_if(shard.nodes, [&](NodeId node) {
        return (conditions.dead_nodes.contains(node) && !is_waiting) ||
               (map.FindNode(node)->is_removing && shard.leaving_nodes.empty());
      });
      if (source == shard.nodes.end()) continue;
      placer.EvacuateReplica(shard, *source, conditions.dead_nodes.contains(*source));
    }
    if (!map.IsChunkShard(shards.front().id)) continue;
    for (const bool is_repairing : {true, false}) {
      for (ShardInfo& shard : shards) {
        if (conditions.available_shards.contains(shard.id))
          placer.RelieveOverfullHolder(shard, is_repairing);
      }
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
  if (!is_stable || conditions.has_growing_shards ||
      CountMovingShards(map) > conditions.blocked_move_count) {
    return map;
  }
  for (const std::span<ShardInfo> shards : GetShardsByKind(map)) {
    Placer placer(map, shards, candidates, conditions);
    bool is_balanced = true;
    while (placer.StartRebalanceMove()) is_balanced = false;
    if (is_balanced) placer.ResizeGroups();
    if (CountMovingShards(map) == 0) placer.BalanceLeaders();
  }
  return map;
}

}  // namespace hivefs
