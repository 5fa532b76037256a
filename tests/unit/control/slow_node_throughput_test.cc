#include "control/slow_node_throughput.h"

#include <gtest/gtest.h>

namespace hivefs {
namespace {

// The rates are those of the chunks and of three probes of 1 MiB, in MB/s.
ThroughputSample CreateThroughputSample(double chunk_rate, double probe_rate) {
  return {.byte_count = kMiB,
          .latency = std::chrono::duration_cast<Duration>(3.0s * kMiB / (probe_rate * 1e6)),
          .probe_rate = probe_rate * 1e6,
          .chunk_rate = chunk_rate * 1e6,
          .store_rate = chunk_rate * 1e6};
}

// Returns the number of equal comparisons after which the node limits the pool, or 0 if it never
// does.
int CountComparisonsUntilLimit(const ThroughputSample& sample, const ThroughputSample& reference,
                               NodeThroughput::Conditions conditions = {}) {
  conditions.recent_store_rate = reference.store_rate;
  NodeThroughput throughput;
  for (int count = 1; count <= 1000; ++count) {
    throughput.RecordComparison(sample, reference, conditions);
    if (throughput.LimitsPool()) return count;
  }
  return 0;
}

TEST(NodeThroughputTest, ABusyNodeLimitsThePoolIfItsPeersHaveThroughputToSpare) {
  EXPECT_EQ(
      CountComparisonsUntilLimit(CreateThroughputSample(110, 25), CreateThroughputSample(110, 140)),
      3);
}

TEST(NodeThroughputTest, TheQueueOfASaturatedPoolIsNoEvidence) {
  const ThroughputSample sample = CreateThroughputSample(110, 3);
  const ThroughputSample reference = CreateThroughputSample(100, 30);
  EXPECT_EQ(CountComparisonsUntilLimit(sample, reference), 0);
  NodeThroughput throughput;
  throughput.RecordComparison(sample, reference, {.delays_uploads = true});
  EXPECT_FALSE(throughput.is_slow());
}

TEST(NodeThroughputTest, ANodeWithThroughputToSpareLimitsNoPool) {
  EXPECT_EQ(
      CountComparisonsUntilLimit(CreateThroughputSample(10, 100), CreateThroughputSample(10, 300)),
      0);
}

TEST(NodeThroughputTest, ACostlyMarkAndAStallingNodeNeedAHigherRatio) {
  const ThroughputSample sample = CreateThroughputSample(110, 25);
  for (const NodeThroughput::Conditions& conditions :
       {NodeThroughput::Conditions{.is_mark_costly = true}, {.stall = 15ms, .usual_stall = 2ms}}) {
    EXPECT_EQ(CountComparisonsUntilLimit(sample, CreateThroughputSample(110, 140), conditions), 0);
    EXPECT_EQ(CountComparisonsUntilLimit(sample, CreateThroughputSample(110, 500), conditions), 3);
  }
}

TEST(NodeThroughputTest, ReadsAloneLimitNoPool) {
  ThroughputSample reference = CreateThroughputSample(110, 140);
  reference.store_rate = 0;
  EXPECT_EQ(CountComparisonsUntilLimit(CreateThroughputSample(110, 25), reference), 0);
}

TEST(NodeThroughputTest, AMarkNeedsOverFourSecondsIfMostNodesHaveStalled) {
  EXPECT_GT(
      CountComparisonsUntilLimit(CreateThroughputSample(110, 25), CreateThroughputSample(110, 500),
                                 {.usual_peak_stall = 30ms}),
      8);
}

TEST(NodeThroughputTest, SaturatedProbersRenewNoMark) {
  const ThroughputSample reference = CreateThroughputSample(300, 20);
  NodeThroughput throughput;
  throughput.RecordComparison(CreateThroughputSample(50, 20), reference, {.is_marked = true});
  EXPECT_FALSE(throughput.is_slow());
  throughput.RecordComparison(CreateThroughputSample(50, 10), reference, {.is_marked = true});
  EXPECT_TRUE(throughput.is_slow());
}

}  // namespace
}  // namespace hivefs
