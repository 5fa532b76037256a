#include "control/placement.h"

#include <algorithm>

#include "control/balancer.h"
#include "control/slow_node_relief.h"
#include "control/split_planner.h"
#include "node_status/pool_space.h"
#include "protocol/voter_roles.h"

namespace hivefs {
namespace {

// True if a planned stop is the only fault of `shard`. With a second dead replica, or one that
// cannot finish its recovery, the shard may be down to a bare quorum or to one copy of its chunks.
bool WaitsForStoppedNode(const ShardMap& map, const ShardInfo& shard,
                         const PlacementConditions& conditions) {
  std::vector<NodeId> dead_nodes = shard.ListReplicaNodes();
  std::erase_if(dead_nodes, [&](NodeId node) { return !conditions.dead_nodes.contains(node); });
  return dead_nodes.size() == 1 && map.FindNode(dead_nodes.front())->remaining_stop_seconds != 0 &&
         !conditions.recovering_shards.contains(shard.id);
}

std::set<NodeId> ListCandidates(const ShardMap& map, const PlacementConditions& conditions) {
  std::set<NodeId> candidates;
  for (const NodeInfo& node : map.nodes) {
    if (!node.is_removing && conditions.live_nodes.contains(node.id)) candidates.insert(node.id);
  }
  return candidates;
}

// The holders of `shard` that answer and have all of its chunks.
size_t CountLiveCopies(const ShardMap& map, const ShardInfo& shard,
                       const PlacementConditions& conditions) {
  return std::ranges::count_if(GetHolderNodes(map, shard), [&](NodeId node) {
    return conditions.live_nodes.contains(node) && !conditions.space.IsRepairing(node, shard.id);
  });
}

// The shards with the fewest live copies come first, so that they get the space that is left.
void EvacuateShards(const ShardMap& map, std::span<ShardInfo> shards,
                    const PlacementConditions& conditions, Placer& placer) {
  std::multimap<size_t, ShardInfo*> shards_by_copy_count;
  for (ShardInfo& shard : shards) {
    if (!conditions.available_shards.contains(shard.id)) continue;
    placer.UndoSubstitution(shard);
    shards_by_copy_count.emplace(CountLiveCopies(map, shard, conditions), &shard);
  }
  for (const auto& [copy_count, shard] : shards_by_copy_count) {
    const bool is_waiting = WaitsForStoppedNode(map, *shard, conditions);
    const bool is_moving = !shard->leaving_nodes.empty();
    const auto source = std::ranges::find_if(shard->nodes, [&](NodeId node) {
      return (conditions.dead_nodes.contains(node) && !is_waiting) ||
             (map.FindNode(node)->is_removing && !is_moving);
    });
    if (source == shard->nodes.end()) continue;
    const bool is_dead = conditions.dead_nodes.contains(*source);
    placer.EvacuateReplica(*shard, *source, is_dead,
                           /*is_urgent=*/is_dead && copy_count <= GetDataHolderCount(map));
  }
}

ShardMap EvacuateNodes(ShardMap map, const PlacementConditions& conditions) {
  for (const std::span<ShardInfo> shards : GetShardsByKind(map)) {
    Placer placer(map, shards, ListCandidates(map, conditions), conditions);
    EvacuateShards(map, shards, conditions, placer);
    if (!map.IsChunkShard(shards.front().id)) continue;
    ApplyPrefixLimits(map, shards, conditions, placer);
    for (const bool is_repairing : {true, false}) {
      for (ShardInfo& shard : shards) {
        if (conditions.available_shards.contains(shard.id))
          placer.RelieveOverfullHolder(shard, is_repairing);
      }
    }
  }
  return map;
}

// Returns false if it has started a move, or waits for splits.
bool RebalanceShards(const ShardMap& map, std::span<ShardInfo> shards,
                     const PlacementConditions& conditions, Placer& placer) {
  bool is_balanced = true;
  if (placer.is_weighted()) {
    while (placer.StartRebalanceMove(/*only_for_racks=*/true)) is_balanced = false;
    // A shard that moved before its split would copy chunks that soon move again.
    if (!ListOversizedShards(map, conditions).empty()) return false;
    // A move of a holder can change the extra voters, so these spread after the holders.
    if (!is_balanced || BalanceHolders(map, shards, placer)) return false;
  }
  while (placer.StartRebalanceMove()) is_balanced = false;
  return is_balanced;
}

// Applies `plan` and finishes its moves, until it changes nothing.
ShardMap RepeatPlan(ShardMap map, const PlacementConditions& conditions,
                    ShardMap (*plan)(ShardMap, const PlacementConditions&)) {
  // A real plan gets new reports after each round. With fixed ones, two full nodes could exchange
  // a shard forever.
  constexpr int kMaxRoundCount = 32;
  for (int round = 0; round < kMaxRoundCount; ++round) {
    const ShardMap previous_map = map;
    map = plan(std::move(map), conditions);
    for (const std::span<ShardInfo> shards : GetShardsByKind(map)) {
      for (ShardInfo& shard : shards) {
        shard.leaving_nodes.clear();
        shard.substitute_node = {};
      }
    }
    if (map == previous_map) break;
  }
  return map;
}

}  // namespace

std::array<std::span<ShardInfo>, 3> GetShardsByKind(ShardMap& map) {
  return {std::span(&map.control_shard, 1), map.metadata_shards, map.chunk_shards};
}

uint64_t CountMovingShards(const ShardMap& map) {
  return std::ranges::count_if(
      map.ListShards(), [](const ShardInfo* shard) { return !shard->leaving_nodes.empty(); });
}

Status CheckRemainingNodeCount(const ShardMap& map, NodeId removed_node) {
  const size_t remaining_count = std::ranges::count(map.nodes, false, &NodeInfo::is_removing);
  const size_t required_count = std::max(GetBaseVoters(map, map.control_shard).size(),
                                         GetBaseVoters(map, map.chunk_shards.front()).size());
  if (remaining_count >= required_count) return {};
  return MakeError(ErrorCode::kFailedPrecondition,
                   "removing {} would leave {} nodes, but the pool needs {}; first run `hivefs "
                   "node add`",
                   map.GetNodeName(removed_node), remaining_count, required_count);
}

ShardMap PlanReplicaMoves(ShardMap map, const PlacementConditions& conditions) {
  map = EvacuateNodes(std::move(map), conditions);
  if (conditions.has_growing_shards) return map;

  const std::set<NodeId> candidates = ListCandidates(map, conditions);
  const bool is_stable = std::ranges::all_of(map.ListShards(), [&](const ShardInfo* shard) {
    return conditions.available_shards.contains(shard->id) &&
           std::ranges::all_of(shard->nodes,
                               [&](NodeId node) { return candidates.contains(node); });
  });
  const bool is_idle = is_stable && CountMovingShards(map) <= conditions.blocked_move_count;
  for (const std::span<ShardInfo> shards : GetShardsByKind(map)) {
    Placer placer(map, shards, candidates, conditions);
    if (!is_idle) {
      for (ShardInfo& shard : shards) {
        if (conditions.available_shards.contains(shard.id)) placer.RegrowGroup(shard);
      }
      continue;
    }
    if (RebalanceShards(map, shards, conditions, placer)) placer.ResizeGroups();
    if (CountMovingShards(map) == 0) placer.BalanceLeaders();
  }
  return map;
}

ShardMap PredictEvacuation(ShardMap map, const PlacementConditions& conditions) {
  return RepeatPlan(std::move(map), conditions, EvacuateNodes);
}

ShardMap PredictPlacement(ShardMap map, PlacementConditions conditions) {
  conditions.has_growing_shards = conditions.allows_splits = false;
  conditions.max_move_count_per_node = UINT32_MAX;
  return RepeatPlan(std::move(map), conditions, PlanReplicaMoves);
}

}  // namespace hivefs
