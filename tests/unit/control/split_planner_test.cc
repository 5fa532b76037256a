#include "control/split_planner.h"

#include <gmock/gmock.h>

#include "control/racks.h"
#include "protocol/shard_map_validation.h"
#include "protocol/shard_split.h"
#include "unit/control/placement_fixture.h"

namespace hivefs {
namespace {

ShardMap CreatePool(PoolLayout layout, const std::vector<double>& sizes = {1}) {
  layout.levels = {kLevel1, kLevel1};
  ShardMap map = *CreateInitialShardMap(layout);
  SetCapacities(map, sizes);
  return map;
}

void AddNodes(ShardMap& map, uint32_t node_count, uint32_t rack_count, double size = 1) {
  while (map.nodes.size() < node_count) {
    map.nodes.push_back(CreateNode(++map.last_node_id.value, rack_count));
    map.nodes.back().capacity_bytes = static_cast<uint64_t>(size * 1000) * kGiB;
  }
}

// The distinct bytes that the pool holds when its first node is full.
double MeasureUsableBytes(const ShardMap& map) {
  double max_bytes = INFINITY;
  for (const auto& [node, share] : GetNodeShares(map))
    max_bytes =
        std::min(max_bytes, static_cast<double>(*map.FindNode(node)->capacity_bytes) / share);
  return max_bytes;
}

double MeasureUsableFraction(const ShardMap& map) {
  double total_bytes = 0;
  for (const NodeInfo& node : map.nodes) total_bytes += static_cast<double>(*node.capacity_bytes);
  return MeasureUsableBytes(map) * GetHolderCount(map) / GetDataHolderCount(map) / total_bytes;
}

PlacementConditions CreateSplitConditions(const ShardMap& map, double data_bytes = 0,
                                          uint64_t shard_split_bytes = UINT64_MAX) {
  PlacementConditions conditions = CreateConditions(map);
  conditions.space = CreateSpaceBudget(CreateReports(map, static_cast<uint64_t>(data_bytes)));
  conditions.allows_splits = true;
  conditions.shard_split_bytes = shard_split_bytes;
  return conditions;
}

// Runs the control leader's rounds until nothing changes. Each move and split finishes at once.
void Converge(ShardMap& map, double data_bytes = 0, uint64_t shard_split_bytes = UINT64_MAX) {
  for (ShardMap previous_map; previous_map != map;) {
    const PlacementConditions conditions =
        CreateSplitConditions(map, data_bytes, shard_split_bytes);
    previous_map = std::exchange(map, PlanReplicaMoves(map, conditions));
    if (map == previous_map) StartSplits(map, ListDueSplits(map, conditions), conditions);
    ASSERT_TRUE(ValidateNextShardMap(previous_map, map).ok());
    for (const std::span<ShardInfo> shards : GetShardsByKind(map)) {
      for (ShardInfo& shard : shards) shard.leaving_nodes.clear();
    }
  }
}

TEST(SplitPlannerTest, ANewPoolOfEqualNodesDoesNotSplit) {
  for (const uint32_t rack_count : {0, 3, 4}) {
    for (uint32_t node_count = 3; node_count <= 16; ++node_count) {
      ShardMap map = CreatePool(CreateLayout(node_count, rack_count));
      Converge(map);
      // Racks of different sizes give their nodes different loads.
      if (rack_count == 0 || node_count % rack_count == 0) {
        EXPECT_EQ(map.chunk_shards.size(), 2 * node_count) << rack_count << " racks";
      }
    }
  }
}

TEST(SplitPlannerTest, ThreeNodesGrowTo24) {
  for (const uint32_t replica_count : {1, 3}) {
    for (const uint32_t step : {1, 21}) {
      ShardMap map = CreatePool(CreateLayout(3, 3, replica_count));
      while (map.nodes.size() < 24) {
        AddNodes(map, map.nodes.size() + step, 3);
        Converge(map);
      }
      EXPECT_GE(MeasureUsableFraction(map), 0.95) << replica_count << " replicas, step " << step;
      EXPECT_GE(map.chunk_shards.size(), 48);
      EXPECT_LE(map.chunk_shards.size(), replica_count == 1 ? 192 : 72);
      if (replica_count == 3) {
        EXPECT_EQ(CountRackDependentShards(map), 0);
      }
    }
  }
}

TEST(SplitPlannerTest, AFullPoolGainsMostOfAnAddedNode) {
  for (const uint32_t rack_count : {0, 4}) {
    ShardMap map = CreatePool(CreateLayout(12, rack_count));
    const double old_bytes = MeasureUsableBytes(map);
    AddNodes(map, 13, rack_count);
    Converge(map, 0.85 * old_bytes);
    EXPECT_GE((MeasureUsableBytes(map) - old_bytes) / (old_bytes / 12), 0.85);
  }
}

TEST(SplitPlannerTest, MixedDisksAreUsed) {
  ShardMap map = CreatePool(CreateLayout(12, 4), {1, 1, 3});
  Converge(map);
  EXPECT_GE(MeasureUsableFraction(map), 0.96);
  EXPECT_LE(map.chunk_shards.size(), 48);
}

TEST(SplitPlannerTest, NoShardSplitsForABoundThatTheRacksSet) {
  ShardMap map = CreatePool(CreateLayout(12, 3), {1, 1, 3});
  Converge(map);
  EXPECT_NEAR(MeasureUsableFraction(map), 0.6, 0.01);
  EXPECT_EQ(map.chunk_shards.size(), 24);
}

TEST(SplitPlannerTest, LargePoolsAndCodedPoolsGrow) {
  ShardMap map = CreatePool(CreateLayout(24, 4));
  AddNodes(map, 96, 4, 2);
  Converge(map);
  EXPECT_GE(MeasureUsableFraction(map), 0.95);
  EXPECT_LE(map.chunk_shards.size(), 4 * 96);

  PoolLayout layout = CreateLayout(6, 3);
  layout.erasure_code = {4, 2};
  map = CreatePool(layout);
  AddNodes(map, 24, 3, 2);
  Converge(map);
  EXPECT_GE(MeasureUsableFraction(map), 0.95);
}

TEST(SplitPlannerTest, LargeShardsSplitSoThatARebuildReachesMostNodes) {
  ShardMap map = CreatePool(CreateLayout(12));
  Converge(map, 1000.0 * kGiB, /*shard_split_bytes=*/kGiB);
  EXPECT_EQ(map.chunk_shards.size(), 48);
  const std::map<NodeId, double> old_shares = GetNodeShares(map);
  const ShardMap healed = PredictEvacuation(map, CreateConditions(map, {NodeId{1}}));
  EXPECT_GE(std::ranges::count_if(
                GetNodeShares(healed),
                [&](const auto& entry) { return entry.second > old_shares.at(entry.first); }),
            10);
}

TEST(SplitPlannerTest, OnlyAHealthyUpgradedPoolSplits) {
  ShardMap map = CreatePool(CreateLayout(3));
  AddNodes(map, 6, 0);
  const auto count_splits =
      [&](const std::function<void(ShardMap&, PlacementConditions&)>& modify) {
        ShardMap next = map;
        PlacementConditions conditions = CreateSplitConditions(map);
        modify(next, conditions);
        return StartSplits(next, ListDueSplits(next, conditions), conditions);
      };
  EXPECT_EQ(count_splits([](auto&, auto&) {}), 1);  // All shards have the same three nodes.
  EXPECT_EQ(count_splits([](auto& next, auto&) { next.levels->host = kLevel0; }), 0);
  EXPECT_EQ(count_splits([](auto& next, auto&) { next.nodes[5].is_removing = true; }), 0);
  EXPECT_EQ(count_splits([](auto&, auto& state) { state.live_nodes.erase(NodeId{6}); }), 0);
  EXPECT_EQ(count_splits([](auto&, auto& state) { state.splitting_nodes = {NodeId{2}}; }), 0);
  EXPECT_EQ(count_splits([](auto&, auto& state) { state.allows_splits = false; }), 0);
  EXPECT_EQ(count_splits([](auto&, auto& state) { state.shard_split_bytes = 0; }), 0);
}

}  // namespace
}  // namespace hivefs
