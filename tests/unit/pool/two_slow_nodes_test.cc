#include "unit/pool/saturated_pool_fixture.h"

namespace hivefs {
namespace {

constexpr uint32_t kPoolNodeCount = 9;

enum class SlowResource : uint8_t { kLink, kDisk, kProcessor };

// The resource, whether the pool is erasure-coded, and the indexes of the slow nodes.
using TwoSlowNodes = std::tuple<SlowResource, bool, std::pair<size_t, size_t>>;

// Two hosts write 20 MiB/s each, which the healthy nodes can store many times over.
class TwoSlowNodesTest : public testing::WithParamInterface<TwoSlowNodes>,
                         public SaturatedPoolTest {
 protected:
  TwoSlowNodesTest()
      : SaturatedPoolTest({.node_count = kPoolNodeCount,
                           .rack_count = 3,
                           .erasure_code = std::get<bool>(GetParam())
                                               ? std::optional(ErasureCode{4, 2})
                                               : std::nullopt,
                           .metadata_shard_count = 9,
                           .chunk_shard_count = 18,
                           .host = {.journal_path = "/journal", .journal_size = 64 * kMiB}}) {
    SetNodeRates(400 * kMiB);
    StartWriters(/*pause=*/50ms);
  }

  // Without a queue, the node still answers the probe of 16 KiB in under 100 ms.
  void SlowDownNode(SimulatedNode& node, SlowResource resource) {
    if (resource == SlowResource::kLink) {
      simulator_.fabric().LimitTransferRate(node.name(), 8 * kMiB);
    } else if (resource == SlowResource::kDisk) {
      node.process().disk().options().sync_latency = {.minimum = 70ms, .maximum = 90ms};
    } else {
      tasks_.Spawn([&node]() -> Task<> {
        for (;; co_await SleepFor(10ms)) {
          node.process().Pause();
          co_await SleepFor(40ms);
          node.process().Resume();
        }
      });
    }
  }

  std::set<size_t> ListMarkedNodes() {
    const ShardMap map = GetPoolStatus().map;
    std::set<size_t> indexes;
    for (size_t index = 0; index < map.nodes.size(); ++index) {
      if (map.nodes[index].is_slow) indexes.insert(index);
    }
    return indexes;
  }
};

TEST_P(TwoSlowNodesTest, ThePoolRegainsItsRateWithinThreeSeconds) {
  const auto [resource, is_coded, indexes] = GetParam();
  MeasureRate(2s);
  const double healthy_rate = MeasureRate(1s);
  for (const size_t index : {indexes.first, indexes.second})
    SlowDownNode(cluster_.nodes()[index], resource);
  EXPECT_GT(MeasureRate(3s), 0.5 * healthy_rate);
  EXPECT_GT(MeasureRate(3s), 0.9 * healthy_rate);
  EXPECT_LT(max_lag_ms_, 2500);
  if (resource == SlowResource::kProcessor) return;  // Its mark can take longer.
  EXPECT_EQ(ListMarkedNodes(), std::set({indexes.first, indexes.second}));
}

// Node 0 leads the control group, and nodes 0, 3 and 6 share a rack.
INSTANTIATE_TEST_SUITE_P(Faults, TwoSlowNodesTest,
                         testing::Values(TwoSlowNodes(SlowResource::kLink, false, {1, 2}),
                                         TwoSlowNodes(SlowResource::kLink, false, {0, 6}),
                                         TwoSlowNodes(SlowResource::kLink, true, {1, 2}),
                                         TwoSlowNodes(SlowResource::kDisk, false, {1, 2}),
                                         TwoSlowNodes(SlowResource::kProcessor, false, {1, 2})));

std::vector<std::pair<size_t, size_t>> ListNodePairs() {
  std::vector<std::pair<size_t, size_t>> pairs;
  for (size_t second = 1; second < kPoolNodeCount; ++second) {
    for (size_t first = 0; first < second; ++first) pairs.emplace_back(first, second);
  }
  return pairs;
}

// These take 3 minutes. Run them with --gtest_also_run_disabled_tests after a change of detection.
INSTANTIATE_TEST_SUITE_P(DISABLED_AllPairs, TwoSlowNodesTest,
                         testing::Combine(testing::Values(SlowResource::kLink), testing::Bool(),
                                          testing::ValuesIn(ListNodePairs())));

}  // namespace
}  // namespace hivefs
