#include <gmock/gmock.h>

#include <cmath>
#include <ranges>

#include "control/capacity_tracker.h"
#include "control/racks.h"
#include "protocol/shard_map_validation.h"
#include "unit/control/placement_fixture.h"

namespace hivefs {
namespace {

// The part of all capacity that is in use when the first node is full.
double MeasureUsableFraction(const ShardMap& map) {
  double total_bytes = 0;
  double total_share = 0;
  double max_data = INFINITY;
  for (const NodeInfo& node : map.nodes) total_bytes += static_cast<double>(*node.capacity_bytes);
  for (const auto& [node, share] : GetNodeShares(map)) {
    total_share += share;
    max_data = std::min(max_data, static_cast<double>(*map.FindNode(node)->capacity_bytes) / share);
  }
  return max_data * total_share / total_bytes;
}

ShardMap CreateWeightedMap(PoolLayout layout, uint32_t shard_count,
                           const std::vector<double>& sizes) {
  layout.chunk_shard_count = shard_count;
  ShardMap map = *CreateInitialShardMap(layout);
  SetCapacities(map, sizes);
  return map;
}

uint64_t CountChangedHolders(const ShardMap& before, const ShardMap& after) {
  uint64_t count = 0;
  for (const ShardInfo& shard : after.chunk_shards) {
    const std::vector<NodeId> old_holders = GetHolderNodes(before, *before.FindShard(shard.id));
    for (const NodeId node : GetHolderNodes(after, shard))
      count += std::ranges::count(old_holders, node) == 0 ? 1 : 0;
  }
  return count;
}

PlacementConditions CreateSpaceConditions(const ShardMap& map, NodeReports reports,
                                          const std::set<NodeId>& dead_nodes = {}) {
  PlacementConditions conditions = CreateConditions(map, dead_nodes);
  for (const NodeId node : dead_nodes) reports.erase(node);
  conditions.space = CreateSpaceBudget(reports);
  return conditions;
}

TEST(BalancerTest, LargeNodesHoldMoreAtEveryReplicaCount) {
  for (uint32_t replica_count = 1; replica_count <= 3; ++replica_count) {
    for (const auto& [shard_count, min_fraction] : {std::pair{24, 0.79}, {96, 0.95}}) {
      SCOPED_TRACE(fmt::format("{} replicas, {} shards", replica_count, shard_count));
      ShardMap map = CreateWeightedMap(CreateLayout(12, 4, replica_count), shard_count, {1, 1, 3});
      EXPECT_LE(MeasureUsableFraction(map), 0.61);
      RunMoves(map);
      EXPECT_GE(MeasureUsableFraction(map), min_fraction);
      if (replica_count > 1) EXPECT_EQ(CountRackDependentShards(map), 0);
    }
  }
}

TEST(BalancerTest, CodedShardsFollowCapacitiesAndKeepTwoFragmentsInARack) {
  PoolLayout layout = CreateLayout(16, 4);
  layout.erasure_code = ErasureCode{4, 2};
  ShardMap map = CreateWeightedMap(layout, 64, {1, 1, 1, 1, 2, 2, 2, 2});
  RunMoves(map);
  EXPECT_GE(MeasureUsableFraction(map), 0.97);
  EXPECT_TRUE(ValidateNextShardMap(map, map).ok());
  for (const ShardInfo& shard : map.chunk_shards)
    EXPECT_EQ(std::ranges::max(CountNodesPerRack(map, shard.nodes)), 2);
}

TEST(BalancerTest, ALargeRackGetsNoSecondCopy) {
  ShardMap map = CreateWeightedMap(CreateLayout(12, 3), 24, {1, 1, 3});
  EXPECT_EQ(RunMoves(map), 0);
}

TEST(BalancerTest, GrowthMovesLittleMoreThanTheNewNodesShare) {
  for (const auto& [old_count, new_count, rack_count] :
       {std::tuple{3U, 24U, 3U}, {12U, 13U, 4U}, {24U, 96U, 6U}}) {
    SCOPED_TRACE(fmt::format("{} to {} nodes", old_count, new_count));
    ShardMap map = CreateWeightedMap(CreateLayout(old_count, rack_count), 8 * new_count, {1});
    while (map.nodes.size() < new_count)
      map.nodes.push_back(CreateNode(map.nodes.size() + 1, rack_count));
    SetCapacities(map, {1});
    uint64_t copy_count = 0;
    for (ShardMap previous_map; previous_map != map;) {
      previous_map = std::exchange(map, PlanReplicaMoves(map, CreateConditions(map)));
      copy_count += CountChangedHolders(previous_map, map);
      for (const std::span<ShardInfo> shards : GetShardsByKind(map)) {
        for (ShardInfo& shard : shards) shard.leaving_nodes.clear();
      }
    }
    EXPECT_GE(MeasureUsableFraction(map), 0.99);
    EXPECT_LE(copy_count, 24 * (new_count - old_count) * 11 / 10);
    EXPECT_EQ(CountRackDependentShards(map), 0);
  }
}

TEST(BalancerTest, ShardsOfUnequalSizesAreBalancedByTheirRanges) {
  ShardMap map = CreateWeightedMap(CreateLayout(9), 36, {1});
  for (size_t index = 0; index < map.chunk_shards.size(); index += 6) {
    map.chunk_shards[index].range_end = map.chunk_shards[index + 1].range_begin += 1500;
  }
  EXPECT_LE(MeasureUsableFraction(map), 0.9);
  RunMoves(map);
  EXPECT_GE(MeasureUsableFraction(map), 0.99 - kCapacityTolerance);
}

TEST(BalancerTest, CapacitiesWithinTheToleranceMoveNoLargeShard) {
  ShardMap map = CreateWeightedMap(CreateLayout(13, 4), 24, {1});
  RunMoves(map);
  for (const std::vector<double>& sizes :
       {std::vector{1.0, 1.04}, {1.04, 1.0}, {1.0, 1.02, 1.04}}) {
    SetCapacities(map, sizes);
    EXPECT_EQ(RunMoves(map), 0);
  }
}

TEST(BalancerTest, AFullPoolGivesAnAddedNodeItsWholeShare) {
  ShardMap map = CreateWeightedMap(CreateLayout(12, 4), 104, {1});
  map.nodes.push_back(CreateNode(13, 4));
  SetCapacities(map, {1});
  // Writers refill the pool after each round of moves.
  for (ShardMap previous_map; previous_map != map;) {
    const double max_share = std::ranges::max(std::views::values(GetNodeShares(map)));
    const auto data_bytes =
        static_cast<uint64_t>(static_cast<double>(GetWritableBytes(1000 * kGiB)) / max_share);
    const PlacementConditions conditions =
        CreateSpaceConditions(map, CreateReports(map, data_bytes));
    previous_map = std::exchange(map, PlanReplicaMoves(map, conditions));
    for (const std::span<ShardInfo> shards : GetShardsByKind(map)) {
      for (ShardInfo& shard : shards) shard.leaving_nodes.clear();
    }
  }
  EXPECT_GE(MeasureUsableFraction(map), 0.99);
}

TEST(BalancerTest, GarbageOnATargetDoesNotPreventHealing) {
  const ShardMap map = CreateWeightedMap(CreateLayout(6), 12, {1});
  NodeReports reports = CreateReports(map, 1000 * kGiB);
  for (auto& [node, report] : reports)
    report.chunks.container_bytes += std::exchange(report.chunks.available_bytes, 0);
  const ShardMap healed = PlanReplicaMoves(map, CreateSpaceConditions(map, reports, {NodeId{1}}));
  EXPECT_FALSE(GetNodeShares(healed).contains(NodeId{1}));
}

TEST(BalancerTest, LastCopiesHealFirstAndMayUseTheMargin) {
  const ShardMap map = CreateWeightedMap(CreateLayout(8), 16, {1});
  const std::vector<NodeId>& holders = map.chunk_shards.back().nodes;
  const std::set<NodeId> dead_nodes{holders[0], holders[1]};
  const auto count_live_holders = [&](const ShardInfo& shard) {
    return std::ranges::count_if(GetHolderNodes(map, shard),
                                 [&](NodeId node) { return !dead_nodes.contains(node); });
  };
  // With 2,000 GiB each node has space for one more shard, and with 2,150 only in its margin.
  for (const uint64_t data_bytes : {2000 * kGiB, 2150 * kGiB}) {
    const ShardMap healed = PredictEvacuation(
        map, CreateSpaceConditions(map, CreateReports(map, data_bytes), dead_nodes));
    EXPECT_TRUE(GetNodeShares(healed).contains(holders[0]) ||
                GetNodeShares(healed).contains(holders[1]));
    for (const ShardInfo& shard : healed.chunk_shards) EXPECT_GE(count_live_holders(shard), 2);
  }
}

TEST(BalancerTest, ShardsRegainExtraVotersBesideADeadHolderWithNoSuccessor) {
  ShardMap map = CreateWeightedMap(CreateLayout(12, 4), 24, {1});
  const NodeReports reports = CreateReports(map, 3600 * kGiB);
  const NodeId dead_node{1};
  for (const std::span<ShardInfo> shards : GetShardsByKind(map)) {
    for (ShardInfo& shard : shards) shard.nodes.resize(3);
  }
  map = PredictPlacement(map, CreateSpaceConditions(map, reports, {dead_node}));
  EXPECT_TRUE(GetNodeShares(map).contains(dead_node));
  for (const ShardInfo* shard : map.ListShards())
    EXPECT_EQ(shard->nodes.size(), shard->HasReplicaOn(dead_node) ? 3 : 5);
}

class CapacityTrackerTest : public testing::Test {
 protected:
  // Reports `gibibytes` for node 1 once a minute, and returns how often the map changed.
  int ReportCapacity(uint64_t gibibytes, Duration duration) {
    report_.chunks.capacity_bytes = gibibytes * kGiB;
    int change_count = 0;
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 1min) {
      report_.uptime_ms += 60'000;
      change_count += tracker_.UpdateCapacities(map_, reports_, now_) ? 1 : 0;
    }
    return change_count;
  }
  uint64_t GetGibibytes() const { return *map_.nodes.front().capacity_bytes / kGiB; }

  ShardMap map_ = CreateWeightedMap(CreateLayout(4), 8, {1});
  NodeReports reports_ = CreateReports(map_, 0);
  NodeReport& report_ = reports_.at(NodeId{1});
  CapacityTracker tracker_;
  TimePoint now_;
};

TEST_F(CapacityTrackerTest, SmallAndBriefChangesAreIgnored) {
  EXPECT_EQ(ReportCapacity(960, 48h) + ReportCapacity(1040, 48h), 0);
  for (int cycle = 0; cycle < 10; ++cycle)
    EXPECT_EQ(ReportCapacity(500, 9min) + ReportCapacity(2000, 9min), 0);
}

TEST_F(CapacityTrackerTest, ADailyJobOnASharedDiskChangesTheMapOnce) {
  int change_count = 0;
  for (int day = 0; day < 7; ++day)
    change_count += ReportCapacity(800, 2h) + ReportCapacity(1000, 22h);
  EXPECT_EQ(change_count, 1);
  EXPECT_EQ(GetGibibytes(), 800);
  EXPECT_EQ(ReportCapacity(1000, 4h), 1);
  EXPECT_EQ(GetGibibytes(), 1000);
}

TEST_F(CapacityTrackerTest, ANearlyFullPoolUsesAnEnlargedDiskAfterTenMinutes) {
  reports_.at(NodeId{2}).chunks.available_bytes = 0;
  EXPECT_EQ(ReportCapacity(2000, 11min), 1);
}

TEST_F(CapacityTrackerTest, AFailedDiskAndARestartCountAtOnce) {
  report_.chunks.failed_directories = {"/disk"};
  EXPECT_EQ(ReportCapacity(500, 1min), 1);
  report_ = {.chunks = {.capacity_bytes = 2000 * kGiB}};
  EXPECT_TRUE(tracker_.UpdateCapacities(map_, reports_, now_));
  EXPECT_EQ(GetGibibytes(), 2000);
}

TEST_F(CapacityTrackerTest, AMapOfLevelZeroGetsNoCapacity) {
  map_.levels.reset();
  for (NodeInfo& node : map_.nodes) node.capacity_bytes.reset();
  EXPECT_EQ(ReportCapacity(1000, 1h), 0);
  EXPECT_FALSE(map_.nodes.front().capacity_bytes);
}

}  // namespace
}  // namespace hivefs
