#include "control/racks.h"
#include "unit/pool/saturated_pool_fixture.h"

namespace hivefs {
namespace {

constexpr uint64_t kDebtLinkRate = 4 * kMiB;

// Two hosts write new data beside a node whose link becomes slow.
class CopyDebtTest : public SaturatedPoolTest {
 protected:
  CopyDebtTest(SimulatedClusterOptions options, Duration write_pause)
      : SaturatedPoolTest(CompleteOptions(std::move(options))) {
    for (const SimulatedNode& node : cluster_.nodes()) SetLinkRate(node, kDebtLinkRate);
    StartWriters(write_pause);
    MeasureRate(4s);
    healthy_rate_ = MeasureRate(4s);
  }

  static SimulatedClusterOptions CompleteOptions(SimulatedClusterOptions options) {
    options.chunk_shard_count = 2 * options.node_count;
    options.node.data_directories = {"/data"};
    options.host.journal_size = 64 * kMiB;
    return options;
  }

  void SetLinkRate(const SimulatedNode& node, uint64_t bytes_per_second) {
    simulator_.fabric().LimitReceiveRate(node.name(), bytes_per_second);
  }

  size_t CountHeldShards() {
    const ShardMap map = GetPoolStatus().map;
    EXPECT_TRUE(std::ranges::all_of(map.chunk_shards, [&](const ShardInfo& shard) {
      return HoldersSurviveRackLoss(map, shard) && SurvivesRackLoss(map, shard);
    }));
    return std::ranges::count_if(map.chunk_shards, [&](const ShardInfo& shard) {
      return std::ranges::count(GetHolderNodes(map, shard), slow_node_.GetInfo().id) != 0;
    });
  }

  // The queued repairs and the chunks that await their fragments.
  uint64_t CountOwedChunks() {
    const PoolStatus status = GetPoolStatus();
    uint64_t count = status.totals.repair_count;
    for (const auto& [node, report] : status.reports) {
      for (const ChunkShardStatistics& shard : report.chunks.shards)
        count += shard.is_leader ? shard.unconverted_count.value_or(0) : 0;
    }
    return count;
  }

  SimulatedNode& slow_node_ = cluster_.nodes()[1];
  double healthy_rate_ = 0;
};

std::optional<ErasureCode> SelectErasureCode(bool is_coded) {
  return is_coded ? std::optional(ErasureCode{4, 2}) : std::nullopt;
}

// Every node is a holder of every shard. The parameter is whether the pool is erasure-coded.
class NoSpareNodeTest : public testing::WithParamInterface<bool>, public CopyDebtTest {
 protected:
  NoSpareNodeTest()
      : CopyDebtTest({.node_count = GetParam() ? 6U : 3U,
                      .erasure_code = SelectErasureCode(GetParam()),
                      .node = {.capacity_bytes = kGiB}},
                     /*write_pause=*/500ms) {}
};

TEST_P(NoSpareNodeTest, UploadsSlowToTheRateOfAMarkedNodeUntilItRecovers) {
  const uint64_t slow_rate = kDebtLinkRate / (GetParam() ? 12 : 5);
  SetLinkRate(slow_node_, slow_rate);
  MeasureRate(80s);
  const uint64_t owed_count = CountOwedChunks();
  EXPECT_GT(MeasureRate(40s), slow_rate * (GetParam() ? 2 : 0.6));
  EXPECT_LT(CountOwedChunks(), 1.15 * owed_count);
  EXPECT_LT(max_lag_ms_, 10'000);
  SetLinkRate(slow_node_, 10 * kDebtLinkRate);
  MeasureRate(50s);  // The mark outlasts its cause by 30 s.
  EXPECT_GT(MeasureRate(10s), 0.85 * healthy_rate_);
}

TEST_P(NoSpareNodeTest, AFailedNodeSlowsNoWriter) {
  SetLinkRate(slow_node_, kDebtLinkRate / 12);
  MeasureRate(80s);
  slow_node_.process().CutPower();
  MeasureRate(15s);
  EXPECT_GT(MeasureRate(20s), 0.7 * healthy_rate_);
}

TEST_P(NoSpareNodeTest, AHungDiskSlowsNoWriterForLong) {
  slow_node_.process().disk().options().sync_latency = {.minimum = 1h, .maximum = 1h};
  MeasureRate(35s);
  EXPECT_GT(MeasureRate(20s), 0.7 * healthy_rate_);
  EXPECT_LT(max_lag_ms_, 10'000);
}

TEST_P(NoSpareNodeTest, ANodeThatReturnsAfterAnOutageSlowsNoWriter) {
  for (const SimulatedNode& node : cluster_.nodes()) SetLinkRate(node, 4 * kDebtLinkRate);
  slow_node_.process().CutPower();
  MeasureRate(30s);
  slow_node_.Start();
  for (int count = 0; count < 4; ++count) EXPECT_GT(MeasureRate(5s), 0.7 * healthy_rate_);
}

INSTANTIATE_TEST_SUITE_P(Codes, NoSpareNodeTest, testing::Bool());

class SpareNodeTest : public testing::WithParamInterface<bool>, public CopyDebtTest {
 protected:
  SpareNodeTest()
      : CopyDebtTest({.node_count = 9,
                      .rack_count = 3,
                      .erasure_code = SelectErasureCode(GetParam()),
                      .node = {.control = {.dead_node_timeout = 10s}}},
                     /*write_pause=*/600ms) {}
};

TEST_P(SpareNodeTest, ReplicasLeaveANodeThatStaysBehindAndReturnOnceItHasRecovered) {
  const size_t initial_count = CountHeldShards();
  SetLinkRate(slow_node_, kDebtLinkRate / 50);
  MeasureRate(60s);
  EXPECT_EQ(CountHeldShards(), 0);
  const uint64_t owed_count = CountOwedChunks();
  EXPECT_GT(MeasureRate(30s), 0.85 * healthy_rate_);
  EXPECT_LE(CountOwedChunks(), std::max<uint64_t>(owed_count, 100));
  EXPECT_EQ(CountHeldShards(), 0);
  EXPECT_LT(max_lag_ms_, 10'000);

  is_stopped_ = true;
  SetLinkRate(slow_node_, 10 * kDebtLinkRate);
  for (const TimePoint deadline = GetTime() + 10min;
       CountHeldShards() != initial_count || GetPoolStatus().health != PoolHealth::kOk;) {
    ASSERT_LT(GetTime(), deadline);
    simulator_.RunFor(10s);
  }
  EXPECT_EQ(CountOwedChunks(), 0);
}

INSTANTIATE_TEST_SUITE_P(Codes, SpareNodeTest, testing::Bool());

// The other node of the slow node's rack is too small for all shards.
class SmallPoolDebtTest : public CopyDebtTest {
 protected:
  static constexpr uint64_t kCapacityBytes = 256 * kMiB;

  SmallPoolDebtTest()
      : CopyDebtTest({.node_count = 6, .rack_count = 3, .node = {.capacity_bytes = kCapacityBytes}},
                     /*write_pause=*/300ms) {}
};

TEST_F(SmallPoolDebtTest, WritersFillMostOfThePoolBesideASlowNode) {
  SetLinkRate(slow_node_, kDebtLinkRate / 5);
  const TimePoint deadline = GetTime() + 10min;
  while (CountUploadedBytes() < 0.85 * 2 * GetWritableBytes(kCapacityBytes)) {
    ASSERT_FALSE(HasFailure());  // A writer has got ENOSPC.
    ASSERT_LT(GetTime(), deadline);
    MeasureRate(1s);
  }
  EXPECT_LT(max_lag_ms_, 10'000);
}

}  // namespace
}  // namespace hivefs
