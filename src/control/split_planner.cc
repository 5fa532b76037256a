#include "control/split_planner.h"

#include <algorithm>

#include "control/balancer.h"
#include "control/pool_layout.h"
#include "node_status/pool_space.h"
#include "protocol/shard_split.h"

namespace hivefs {
namespace {

// In shards for each node. The first is the count of a new pool, which gives every node leaders.
constexpr size_t kMinShardsPerNode = 2;
constexpr size_t kMaxShardsPerNodeForSize = 4;
// Higher, so that a pool whose shards have split for their size can still balance an added node.
constexpr size_t kMaxShardsPerNodeForBalance = 8;

// A shard splits for balance if a node that may take it has this much less load than the most
// loaded one. A pool that is filling needs the last percents: a 13th node adds only 8%.
constexpr double kLoadTolerance = 0.05;
constexpr double kFillingLoadTolerance = 0.015;
constexpr double kFillingFreeFraction = 0.3;

size_t GetShardLimit(const ShardMap& map, size_t shards_per_node) {
  return std::min<size_t>(shards_per_node * map.nodes.size(), kMaxChunkShardCount);
}

uint32_t CountPrefixes(const ShardInfo& shard) { return shard.range_end - shard.range_begin; }

bool IsPoolFilling(const ShardMap& map, const SpaceBudget& space) {
  return std::ranges::any_of(map.nodes, [&](const NodeInfo& node) {
    return space.GetFreeFraction(node.id) < kFillingFreeFraction;
  });
}

// If every node holds every shard, further shards change neither the balance nor a rebuild.
bool AllowsAutomaticSplits(const ShardMap& map, const PlacementConditions& conditions) {
  return conditions.shard_split_bytes != 0 && conditions.allows_splits &&
         conditions.blocked_move_count == 0 && map.GetLevels().Includes({kLevel1, kLevel1}) &&
         map.nodes.size() > GetHolderCount(map) &&
         std::ranges::all_of(map.nodes, [&](const NodeInfo& node) {
           return conditions.live_nodes.contains(node.id) && !node.is_removing && !node.is_stopping;
         });
}

// A clone needs space on the first disk.
bool IsSplittable(const ShardInfo& shard, const PlacementConditions& conditions) {
  return CanSplitShard(shard) && std::ranges::none_of(shard.nodes, [&](NodeId node) {
           return conditions.low_first_disk_nodes.contains(node);
         });
}

std::optional<ShardId> SelectSplitForBalance(ShardMap map, const PlacementConditions& conditions) {
  if (map.chunk_shards.size() >= GetShardLimit(map, kMaxShardsPerNodeForBalance) ||
      CountMovingShards(map) != 0 || !conditions.long_slow_nodes.empty()) {
    return std::nullopt;
  }
  // A node that has just left the map may still be live.
  std::set<NodeId> nodes;
  for (const NodeInfo& node : map.nodes) nodes.insert(node.id);
  Placer placer(map, map.chunk_shards, std::move(nodes), conditions);
  if (!placer.is_weighted()) return std::nullopt;
  const double tolerance =
      IsPoolFilling(map, conditions.space) ? kFillingLoadTolerance : kLoadTolerance;
  const ShardInfo* shard = SelectShardToDivide(map, map.chunk_shards, placer, tolerance);
  if (shard == nullptr || !IsSplittable(*shard, conditions)) return std::nullopt;
  return shard->id;
}

}  // namespace

Status CheckShardCanSplit(const ShardMap& map, ShardId shard) {
  HIVEFS_TRY(CheckNodeLevel(map, kLevel1, "a shard split"));
  if (map.GetLevels().host < kLevel1) {
    return MakeError(ErrorCode::kFailedPrecondition,
                     "a shard split needs host level {}, and the pool has level {}: run hivefs {} "
                     "on all hosts, and then `hivefs upgrade finish`",
                     kLevel1, map.GetLevels().host, GetReleaseName(kLevel1));
  }
  const ShardInfo* info = map.FindShard(shard);
  if (info == nullptr || !map.IsChunkShard(shard)) {
    return MakeError(ErrorCode::kNotFound,
                     "the pool has no chunk shard {}; `hivefs shard list` shows the ids", shard);
  }
  if (!CanSplitShard(*info)) {
    return MakeError(ErrorCode::kFailedPrecondition, "the range of shard {} is too small to split",
                     shard);
  }
  if (map.chunk_shards.size() >= kMaxChunkShardCount) {
    return MakeError(ErrorCode::kFailedPrecondition, "a pool is limited to {} chunk shards",
                     kMaxChunkShardCount);
  }
  return {};
}

std::vector<ShardId> ListOversizedShards(const ShardMap& map,
                                         const PlacementConditions& conditions) {
  if (!AllowsAutomaticSplits(map, conditions)) return {};
  std::vector<const ShardInfo*> shards;
  for (const ShardInfo& shard : map.chunk_shards) {
    if (IsSplittable(shard, conditions)) shards.push_back(&shard);
  }
  std::ranges::sort(shards, std::greater(), [](const ShardInfo* shard) {
    return std::pair(CountPrefixes(*shard), shard->id);
  });
  std::vector<ShardId> oversized_shards;
  for (const ShardInfo* shard : shards) {
    const size_t shard_count = map.chunk_shards.size() + oversized_shards.size();
    // The halves of the largest shard precede the shards that are no larger than they are.
    if (shard_count >= GetShardLimit(map, kMaxShardsPerNodeForSize) ||
        3 * CountPrefixes(*shard) < 2 * CountPrefixes(*shards.front())) {
      break;
    }
    if (shard_count < GetShardLimit(map, kMinShardsPerNode) ||
        conditions.space.GetShardBytes(shard->id) > conditions.shard_split_bytes) {
      oversized_shards.push_back(shard->id);
    }
  }
  return oversized_shards;
}

std::vector<ShardId> ListDueSplits(const ShardMap& map, const PlacementConditions& conditions) {
  std::vector<ShardId> shards = ListOversizedShards(map, conditions);
  if (!shards.empty() || !AllowsAutomaticSplits(map, conditions)) return shards;
  if (const std::optional<ShardId> shard = SelectSplitForBalance(map, conditions))
    shards.push_back(*shard);
  return shards;
}

size_t StartSplits(ShardMap& map, const std::vector<ShardId>& shards,
                   const PlacementConditions& conditions) {
  std::set<NodeId> busy_nodes = conditions.splitting_nodes;
  size_t split_count = 0;
  for (const ShardId id : shards) {
    const ShardInfo& shard = *map.FindShard(id);
    if (!shard.leaving_nodes.empty() || !conditions.available_shards.contains(id) ||
        conditions.recovering_shards.contains(id) ||
        std::ranges::any_of(shard.nodes, [&](NodeId node) { return busy_nodes.contains(node); })) {
      continue;
    }
    busy_nodes.insert(shard.nodes.begin(), shard.nodes.end());
    SplitUntilShardExists(map, GetChildShards(id).front());
    ++split_count;
  }
  return split_count;
}

SplitTriggers GetSplitTriggers(const ShardMap& map, const SpaceBudget& space,
                               uint64_t shard_split_bytes) {
  const uint64_t oversized_count = std::ranges::count_if(
      map.chunk_shards,
      [&](const ShardInfo& shard) { return space.GetShardBytes(shard.id) > shard_split_bytes; });
  return {oversized_count, IsPoolFilling(map, space)};
}

}  // namespace hivefs
