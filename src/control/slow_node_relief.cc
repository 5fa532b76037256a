#include "control/slow_node_relief.h"

#include <algorithm>
#include <numeric>

#include "node_status/node_space.h"
#include "protocol/voter_roles.h"

namespace hivefs {
namespace {

// A node with a higher load is full before the pool has reached this fraction of its capacity.
constexpr double kMinUsableFraction = 0.86;
// Such a node takes replicas only while the larger fraction of its capacity stays free. It returns
// them at the smaller, which leaves room for the uploads that arrive until they have moved.
constexpr double kMinFreeFractionForRelief = 0.5;
constexpr double kFreeFractionForReturn = 0.3;

bool IsHolder(const ShardMap& map, const ShardInfo& shard, NodeId node) {
  return std::ranges::count(GetHolderNodes(map, shard), node) != 0;
}

struct Relief {
  std::set<NodeId> targets;   // Of a holder's replica.
  bool is_effective = false;  // At least half of the node's excess has moved.
};

Relief RelieveNode(const ShardMap& map, std::span<ShardInfo> shards,
                   const PlacementConditions& conditions, NodeId node, Placer& placer) {
  const uint32_t prefix_limit = conditions.long_slow_nodes.at(node);
  uint32_t prefix_count = 0;
  for (const ShardInfo& shard : shards) {
    if (IsHolder(map, shard, node)) prefix_count += shard.range_end - shard.range_begin;
  }
  const uint32_t effective_count = std::midpoint(prefix_count, prefix_limit);
  std::set<NodeId> targets;
  for (ShardInfo& shard : shards) {
    const bool is_holder = IsHolder(map, shard, node);
    // A slow processor may not even keep up with the index, which every voter applies.
    const bool must_move = prefix_limit == 0 || (is_holder && prefix_count > prefix_limit);
    if (!must_move || !conditions.available_shards.contains(shard.id)) continue;
    const NodeId target = placer.RelieveSlowMember(shard, node);
    if (!target || !is_holder) continue;
    prefix_count -= shard.range_end - shard.range_begin;
    targets.insert(target);
  }
  return {std::move(targets), prefix_count <= effective_count};
}

// Gives `node` the replicas of `source` that it can take, until both have the same load.
void ReturnReplicas(const ShardMap& map, std::span<ShardInfo> shards,
                    const PlacementConditions& conditions, NodeId source, NodeId node,
                    double mean_load, Placer& placer) {
  for (ShardInfo& shard : shards) {
    const int64_t prefix_count = shard.range_end - shard.range_begin;
    if (placer.GetHolderLoad(source) <= mean_load) return;
    if (IsHolder(map, shard, source) && conditions.available_shards.contains(shard.id) &&
        placer.GetHolderLoad(node, prefix_count) < placer.GetHolderLoad(source) &&
        std::ranges::all_of(shard.nodes,
                            [&](NodeId voter) { return placer.candidates().contains(voter); }) &&
        placer.CanSucceedHolder(shard, source, node) &&
        placer.HasSpaceToBalance(shard, source, node)) {
      placer.MoveReplica(shard, source, node);
    }
  }
}

double GetMeanLoad(const ShardMap& map, const Placer& placer) {
  double prefix_count = 0;
  double writable_bytes = 0;
  for (const NodeId node : placer.candidates()) {
    const auto node_bytes =
        static_cast<double>(GetWritableBytes(*map.FindNode(node)->capacity_bytes) + 1);
    prefix_count += placer.GetHolderLoad(node) * node_bytes;
    writable_bytes += node_bytes;
  }
  return prefix_count / writable_bytes;
}

}  // namespace

void ApplyPrefixLimits(const ShardMap& map, std::span<ShardInfo> shards,
                       const PlacementConditions& conditions, Placer& placer) {
  if (conditions.long_slow_nodes.empty() || !placer.is_weighted()) return;
  const double mean_load = GetMeanLoad(map, placer);
  const auto fills_early = [mean_load](const Placer& plan, NodeId node, double min_free_fraction) {
    return plan.GetHolderLoad(node) * kMinUsableFraction > mean_load &&
           plan.GetFreeFraction(node) < min_free_fraction;
  };
  for (const auto& [node, prefix_limit] : conditions.long_slow_nodes) {
    if (!placer.candidates().contains(node) || prefix_limit == kHashPrefixCount) continue;
    // A part of the moves would only be returned again, so they start all together or not at all.
    std::vector<ShardInfo> trial_shards(shards.begin(), shards.end());
    Placer trial(map, trial_shards, placer.candidates(), conditions);
    const Relief relief = RelieveNode(map, trial_shards, conditions, node, trial);
    if (relief.is_effective && std::ranges::none_of(relief.targets, [&](NodeId target) {
          return fills_early(trial, target, kMinFreeFractionForRelief);
        })) {
      RelieveNode(map, shards, conditions, node, placer);
    }
  }
  for (const NodeId source : placer.candidates()) {
    if (!fills_early(placer, source, kFreeFractionForReturn)) continue;
    for (const auto& [node, prefix_limit] : conditions.long_slow_nodes) {
      if (placer.candidates().contains(node))
        ReturnReplicas(map, shards, conditions, source, node, mean_load, placer);
    }
  }
}

}  // namespace hivefs
