#include "admin/maintenance.h"
#include "unit/pool/saturated_pool_fixture.h"

namespace hivefs {
namespace {

// Nodes miss copies under load, and the pool then has nothing to do but to settle.
class SettleTimeTest : public SaturatedPoolTest {
 protected:
  static constexpr uint64_t kNodeRate = 100 * kMiB;
  static constexpr uint64_t kMeanChunkBytes = 64 * kKiB;

  SettleTimeTest()
      : SaturatedPoolTest({.node_count = kNodeCount,
                           .rack_count = 3,
                           .host_count = 6,
                           .metadata_shard_count = 4 * kNodeCount,
                           .chunk_shard_count = 16 * kNodeCount,
                           .node = {.data_directories = {"/data"}, .memory_bytes = kGiB},
                           .host = {.journal_path = "/journal", .journal_size = 64 * kMiB}}) {
    simulator_.fabric().latency() = {.minimum = 1ms, .maximum = 1500us};
    for (SimulatedNode& node : cluster_.nodes()) {
      node.process().disk().options().sync_latency = {.minimum = 4ms, .maximum = 8ms};
      node.process().disk().options().access_latency = {.minimum = 500us, .maximum = 2ms};
    }
    SetNodeRates(kNodeRate);
  }

  void RunWriters(Duration duration) {
    StartWriters();
    simulator_.RunFor(duration);
    is_stopped_ = true;
    for (const TestFile file : files_) {
      while (GetHostStatus(file.host_index).backlog_age_ms != 0) simulator_.RunFor(20ms);
    }
  }

  // Returns the time of `gc --wait`.
  Duration SettleAndCheckCopies() {
    const TimePoint start_time = GetTime();
    const SettleOutcome outcome = TakeValue(
        Await(SettlePool(cluster_.router(), /*scrubs=*/false, [](const std::string&) {})));
    const Duration duration = GetTime() - start_time;
    EXPECT_EQ(outcome.problems, std::vector<std::string>());
    const PoolStatus status = GetPoolStatus();
    uint64_t copy_count = 0;
    for (const auto& [id, report] : status.reports)
      copy_count += report.SumChunkShards(&ChunkShardStatistics::held_count);
    EXPECT_EQ(copy_count, 3 * status.totals.chunk_count);
    return duration;
  }

  // The link of the node with the most repairs is the limit.
  void ExpectSettlingAtTheLinkRate() {
    uint64_t repair_count = 0;
    for (const auto& [id, report] : GetPoolStatus().reports) {
      repair_count =
          std::max(repair_count, report.SumChunkShards(&ChunkShardStatistics::repair_count));
    }
    const uint64_t limit_ms = 1000 * repair_count * kMeanChunkBytes / kNodeRate;
    ASSERT_GT(limit_ms, 1000);
    const auto settle_ms = static_cast<uint64_t>(SettleAndCheckCopies() / 1ms);
    RecordProperty("milliseconds", fmt::format("{} for a limit of {}", settle_ms, limit_ms));
    EXPECT_LT(settle_ms, (limit_ms * 5 / 4) + 1500);
  }
};

TEST_F(SettleTimeTest, AMarkedNodeThatHasRecoveredRepairsAtTheRateOfItsLink) {
  simulator_.fabric().LimitTransferRate(weak_node_.name(), 5 * kMiB);
  RunWriters(8s);
  SetNodeRates(kNodeRate);
  ExpectSettlingAtTheLinkRate();
}

TEST_F(SettleTimeTest, AReturnedRackRepairsAtTheRateOfItsLinks) {
  std::vector<SimulatedNode*> rack;
  for (SimulatedNode& node : cluster_.nodes()) {
    if (node.GetInfo().rack == weak_node_.GetInfo().rack) rack.push_back(&node);
  }
  for (SimulatedNode* node : rack) node->process().CutPower();
  RunWriters(8s);
  for (SimulatedNode* node : rack) node->Start();
  simulator_.RunFor(500ms);
  ExpectSettlingAtTheLinkRate();
}

// The substitute copies are too few to make a container with lasting copies due for compaction.
TEST_F(SettleTimeTest, DroppedCopiesLeaveNoBytesInContainers) {
  CommitFile(0, "/before", DrawBytes(generator_, 32 * kMiB));
  weak_node_.process().Kill();
  simulator_.RunFor(3s);
  CommitFile(0, "/during", DrawBytes(generator_, 32 * kMiB));
  weak_node_.Start();
  simulator_.RunFor(3s);
  SettleAndCheckCopies();
  EXPECT_LT(GetPoolStatus().totals.container_bytes, 3 * 64 * kMiB * 104 / 100);
}

}  // namespace
}  // namespace hivefs
