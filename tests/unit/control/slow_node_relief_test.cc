#include <gtest/gtest.h>

#include "control/long_slow_nodes.h"
#include "control/racks.h"
#include "unit/control/placement_fixture.h"

namespace hivefs {
namespace {

constexpr NodeId kSlowNode{2};

ShardMap CreateEqualPool(uint32_t node_count) {
  PoolLayout layout = CreateLayout(node_count, /*rack_count=*/3);
  layout.chunk_shard_count = 16 * node_count;
  ShardMap map = *CreateInitialShardMap(layout);
  SetCapacities(map, {1});
  return map;
}

uint32_t CountHeldPrefixes(const ShardMap& map, NodeId node) {
  uint32_t count = 0;
  for (const ShardInfo& shard : map.chunk_shards) {
    if (std::ranges::count(GetHolderNodes(map, shard), node) != 0)
      count += shard.range_end - shard.range_begin;
  }
  return count;
}

// Plans the moves of a pool with this fraction of its capacity in use, and finishes them.
ShardMap RunRelief(const ShardMap& map, PrefixLimits limits, double used_fraction) {
  PlacementConditions conditions = CreateConditions(map);
  conditions.long_slow_nodes = std::move(limits);
  const auto pool_bytes = static_cast<double>(map.nodes.size() * *map.nodes.front().capacity_bytes);
  conditions.space =
      CreateSpaceBudget(CreateReports(map, static_cast<uint64_t>(used_fraction * pool_bytes / 3)));
  ShardMap next_map = PlanReplicaMoves(map, conditions);
  for (ShardInfo& shard : next_map.chunk_shards) {
    EXPECT_TRUE(HoldersSurviveRackLoss(next_map, shard) && SurvivesRackLoss(next_map, shard));
    shard.leaving_nodes.clear();
    shard.substitute_node = {};
  }
  return next_map;
}

TEST(SlowNodeReliefTest, ANodeKeepsWhatItSustainsAndGetsNoMore) {
  ShardMap map = CreateEqualPool(12);
  const uint32_t limit = CountHeldPrefixes(map, kSlowNode) / 2;
  for (int round = 0; round < 5; ++round) {
    map = RunRelief(map, {{kSlowNode, limit}}, 0.1);
    EXPECT_LE(CountHeldPrefixes(map, kSlowNode), limit);
    EXPECT_GT(CountHeldPrefixes(map, kSlowNode), 0.9 * limit);
  }
}

TEST(SlowNodeReliefTest, ASmallRackReturnsTheReplicasBeforeItIsFull) {
  ShardMap map = CreateEqualPool(6);
  const uint32_t initial_count = CountHeldPrefixes(map, kSlowNode);
  for (const double used_fraction : {0.1, 0.3}) {
    map = RunRelief(map, {{kSlowNode, 0}}, used_fraction);
    EXPECT_EQ(CountHeldPrefixes(map, kSlowNode), 0);
  }
  for (const double used_fraction : {0.35, 0.35, 0.8}) {
    map = RunRelief(map, {{kSlowNode, 0}}, used_fraction);
    EXPECT_NEAR(CountHeldPrefixes(map, kSlowNode), initial_count, 0.05 * initial_count);
  }
}

TEST(SlowNodeReliefTest, ALargeRackKeepsTheReplicasWhileThePoolFills) {
  ShardMap map = CreateEqualPool(36);
  for (const double used_fraction : {0.6, 0.85}) {
    map = RunRelief(map, {{kSlowNode, 0}}, used_fraction);
    EXPECT_EQ(CountHeldPrefixes(map, kSlowNode), 0);
  }
}

TEST(SlowNodeReliefTest, MovesAreUndoneIfTheNodeRecoversFirst) {
  const ShardMap initial_map = CreateEqualPool(12);
  PlacementConditions conditions = CreateConditions(initial_map);
  conditions.long_slow_nodes = {{kSlowNode, 0}};
  ShardMap map = PlanReplicaMoves(initial_map, conditions);
  EXPECT_EQ(CountHeldPrefixes(PlanReplicaMoves(map, conditions), kSlowNode), 0);
  map = PlanReplicaMoves(map, CreateConditions(map));
  EXPECT_EQ(CountHeldPrefixes(map, kSlowNode), CountHeldPrefixes(initial_map, kSlowNode));
}

// Hosts offer chunks of 32 bytes. The slow node applies only a part of its log, so its repair queue
// stays empty.
class TinyChunkDebtTest : public testing::Test {
 protected:
  static constexpr double kOfferedRate = 10'000;  // Chunks a second, for each shard.
  static constexpr Duration kRoundDuration = 500ms;

  // Returns the admitted fraction of the offered chunks in the last round.
  double RunRounds(Duration duration, double slow_fraction) {
    double rate = 0;
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += kRoundDuration) {
      rate = std::min(kOfferedRate, admitted_rate_);
      chunk_count_ += rate / 2;
      slow_count_ = std::min(chunk_count_, slow_count_ + (slow_fraction * kOfferedRate / 2));
      NodeReports reports = CreateReports(map_, 0);
      for (auto& [node, report] : reports) {
        for (ChunkShardStatistics& shard : report.chunks.shards) {
          shard.applied_index = shard.held_count = shard.chunk_count =
              static_cast<uint64_t>(node == kSlowNode ? slow_count_ : chunk_count_);
          shard.distinct_bytes = 32 * shard.chunk_count;
        }
      }
      debts_.RecordRound(map_, reports, slow_nodes_.nodes(), now_);
      slow_nodes_.UpdateNodes(map_, debts_, now_);
      const NodeReport leader{
          .chunks = {.shards = {{.shard = map_.chunk_shards.front().id, .is_leader = true}}}};
      admitted_rate_ =
          static_cast<double>(debts_.GetUploadRate(map_, leader).value_or(UINT64_MAX)) /
          (32 + (8 * kKiB));
    }
    return rate / kOfferedRate;
  }

  double GetDebtSeconds() const { return (chunk_count_ - slow_count_) / kOfferedRate; }

  ShardMap map_ = CreateEqualPool(6);
  CopyDebts debts_;
  LongSlowNodes slow_nodes_{30s};
  TimePoint now_;
  double admitted_rate_ = kOfferedRate;
  double chunk_count_ = 0;
  double slow_count_ = 0;
};

TEST_F(TinyChunkDebtTest, AStallSlowsNoUpload) {
  RunRounds(10s, 1);
  EXPECT_EQ(RunRounds(10s, 0), 1);
  for (int count = 0; count < 60; ++count) EXPECT_EQ(RunRounds(1s, 1.3), 1);
  EXPECT_TRUE(slow_nodes_.nodes().empty());
}

TEST_F(TinyChunkDebtTest, ASmallLastingDeficitSetsThePaceAndMovesNothing) {
  RunRounds(10s, 1);
  EXPECT_NEAR(RunRounds(10min, 0.8), 0.8, 0.15);
  EXPECT_LT(GetDebtSeconds(), 7);
  EXPECT_TRUE(slow_nodes_.nodes().empty());
}

TEST_F(TinyChunkDebtTest, TheDebtOfAVerySlowNodeLevelsOff) {
  RunRounds(10s, 1);
  EXPECT_EQ(RunRounds(35s, 0.02), 1);
  EXPECT_EQ(slow_nodes_.nodes(), (PrefixLimits{{kSlowNode, 0}}));
  EXPECT_NEAR(RunRounds(1h, 0.02), 0.02, 0.01);
  EXPECT_LT(GetDebtSeconds(), 45);
}

TEST_F(TinyChunkDebtTest, AnEmptyDiskIsNoDebt) {
  RunRounds(10min, 1);
  slow_count_ = 0;
  EXPECT_EQ(RunRounds(10min, 1.05), 1);
}

TEST_F(TinyChunkDebtTest, ARelapseLengthensTheLimit) {
  RunRounds(10s, 1);
  for (const Duration recovery_duration : {2min, 8min, 32min}) {
    RunRounds(50s, 0.5);
    RunRounds(recovery_duration, 10);
    EXPECT_TRUE(slow_nodes_.nodes().contains(kSlowNode));
    RunRounds(20s, 10);
    EXPECT_TRUE(slow_nodes_.nodes().empty());
  }
}

}  // namespace
}  // namespace hivefs
