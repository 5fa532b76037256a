#include "admin/pool_capacity.h"

#include <gmock/gmock.h>

#include "admin/move_forecast.h"
#include "unit/control/placement_fixture.h"

namespace hivefs {
namespace {

using testing::HasSubstr;

double ConvertToGibibytes(uint64_t byte_count) { return static_cast<double>(byte_count) / kGiB; }

ShardMap CreateBalancedMap(const PoolLayout& layout, const std::vector<double>& sizes) {
  ShardMap map = *CreateInitialShardMap(layout);
  SetCapacities(map, sizes);
  RunMoves(map);
  return map;
}

double GetFillFraction(const ShardMap& map, const NodeReports& reports) {
  std::map<NodeId, ChunkSpace> spaces;
  for (const auto& [node, report] : reports) spaces[node] = GetChunkSpace(report.chunks);
  const StorageSpace space = ComputePoolSpace(map, spaces);
  return 1 -
         (static_cast<double>(space.available_bytes) / static_cast<double>(space.capacity_bytes));
}

TEST(PoolCapacityTest, StrandedSpaceNamesARackOnlyIfRacksCauseIt) {
  ShardMap map = CreateBalancedMap(CreateLayout(12, 3), {1, 1, 3});
  PoolCapacity capacity = ComputePoolCapacity(map, CreateReports(map, 0));
  EXPECT_NEAR(ConvertToGibibytes(capacity.usable_bytes), 12'000, 10);
  EXPECT_NEAR(ConvertToGibibytes(capacity.stranded_bytes), 8'000, 10);
  EXPECT_THAT(capacity.limiting_rack, testing::AnyOf("rack1", "rack2"));

  map = CreateBalancedMap(CreateLayout(12, 4), {1, 1, 3});
  capacity = ComputePoolCapacity(map, CreateReports(map, 0));
  EXPECT_NEAR(ConvertToGibibytes(capacity.usable_bytes), 18'000, 10);
  EXPECT_TRUE(capacity.limiting_node);
  EXPECT_EQ(capacity.limiting_rack, "");
}

// The limits come from a model, and the shortfall from the planner itself. The limit for racks
// is deliberately low.
TEST(PoolCapacityTest, EveryLossHealsBelowItsLimitAndSomeLossDoesNotAbove) {
  PoolLayout coded_layout = CreateLayout(12, 4);
  coded_layout.erasure_code = ErasureCode{4, 2};
  for (const PoolLayout& layout : {CreateLayout(12, 4), CreateLayout(9, 3), coded_layout}) {
    const ShardMap map = CreateBalancedMap(layout, {1});
    for (uint64_t data_bytes = 0; data_bytes < 8000 * kGiB; data_bytes += 100 * kGiB) {
      const NodeReports reports = CreateReports(map, data_bytes);
      const double fill = GetFillFraction(map, reports);
      if (fill >= 1) break;
      const PoolCapacity capacity = ComputePoolCapacity(map, reports);
      for (const bool is_rack : {false, true}) {
        SCOPED_TRACE(fmt::format("{} nodes, fill {}, is_rack {}", map.nodes.size(), fill, is_rack));
        const HealingLimit limit = *(is_rack ? capacity.rack_loss : capacity.node_loss);
        if (std::abs(fill - limit.fill_fraction) < 0.002) continue;
        EXPECT_EQ(limit.is_exceeded, fill > limit.fill_fraction);
        const auto lacks_space = [&](const NodeInfo& lost_node) {
          NodeReports remaining = reports;
          for (const NodeInfo& node : map.nodes) {
            if (is_rack ? node.rack == lost_node.rack : node == lost_node) remaining.erase(node.id);
          }
          return ComputePoolCapacity(map, remaining).healing_shortfall_bytes != 0;
        };
        if (is_rack && limit.is_exceeded && fill < limit.fill_fraction + 0.15) continue;
        EXPECT_EQ(std::ranges::any_of(map.nodes, lacks_space), limit.is_exceeded);
      }
    }
  }
}

TEST(PoolCapacityTest, APoolWithoutASpareNodeHasNoHealingLimit) {
  for (const PoolLayout& layout : {CreateLayout(3, 3), CreateLayout(6, 3, /*replica_count=*/1)}) {
    const ShardMap map = CreateBalancedMap(layout, {1});
    const PoolCapacity capacity = ComputePoolCapacity(map, CreateReports(map, 0));
    EXPECT_FALSE(capacity.node_loss || capacity.rack_loss);
  }
}

TEST(MoveForecastTest, IncludesTheMovesThatHaveNotStarted) {
  PoolLayout layout = CreateLayout(12, 4);
  layout.chunk_shard_count = 104;
  ShardMap map = CreateBalancedMap(layout, {1});
  map.nodes.push_back(CreateNode(13, 4));
  SetCapacities(map, {1});
  NodeReports reports = CreateReports(map, 1300 * kGiB);
  for (const ShardInfo* shard : map.ListShards()) {
    reports[shard->nodes.front()].replicas.push_back(
        {.shard = shard->id, .role = RaftRole::kLeader, .voters = shard->nodes});
  }
  reports[NodeId{13}].repair_bytes_per_second = kGiB;
  const MoveForecast forecast =
      ForecastMoves(PlanReplicaMoves(map, CreateConditions(map)), reports);
  EXPECT_NEAR(ConvertToGibibytes(forecast.remaining_bytes), 300, 2);
  EXPECT_NEAR(forecast.remaining_time.value_or(0s) / 1s, 300, 2);
}

TEST(MoveForecastTest, RemovalIsRefusedWithoutSpaceOrRacks) {
  const ShardMap map = CreateBalancedMap(CreateLayout(4, 3), {1});
  const auto check_removal = [&](uint32_t id, uint64_t gibibytes, bool accepts_fewer_racks) {
    return CheckNodeRemoval(map, CreateReports(map, gibibytes * kGiB), NodeId{id},
                            accepts_fewer_racks);
  };
  // Nodes 1 and 4 share a rack.
  EXPECT_TRUE(check_removal(1, 800, false).ok());
  EXPECT_THAT(check_removal(1, 930, false).message(), HasSubstr("lack the space"));
  EXPECT_THAT(check_removal(2, 100, false).message(), HasSubstr("loss of one rack"));
  EXPECT_TRUE(check_removal(2, 100, true).ok());
  NodeReports reports = CreateReports(map, 930 * kGiB);
  reports.erase(NodeId{2});
  EXPECT_TRUE(CheckNodeRemoval(map, reports, NodeId{2}, false).ok());
}

}  // namespace
}  // namespace hivefs
