#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "admin/pool_status.h"
#include "unit/chunking/test_bytes.h"
#include "unit/client/open_file_fixture.h"

namespace hivefs {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::Field;
using testing::HasSubstr;

enum class Slowness : uint8_t { kLink, kVerySlowLink, kNearlyDeadLink, kDisk, kStalls };

// Two hosts write new data as fast as the nodes' links allow.
class SlowNodeTest : public OpenFileFixture<SimulationTest> {
 protected:
  static constexpr uint64_t kLinkRate = 8 * kMiB;

  SlowNodeTest()
      : OpenFileFixture({.node_count = 3,
                         .host_count = 2,
                         .chunk_shard_count = 3,
                         .host = {.journal_path = "/journal", .journal_size = 64 * kMiB}}) {
    for (SimulatedNode& node : cluster_.nodes()) SetLinkRate(node, kLinkRate);
    for (size_t index = 0; index < 2; ++index) {
      tasks_.Spawn([this, file = OpenPath(index, fmt::format("/{}", index))]() -> Task<> {
        EXPECT_OK(co_await cluster_.hosts()[file.host_index].RunApplication(
            std::bind_front(&SlowNodeTest::WriteUntilStopped, this, file.handle)));
      });
    }
    simulator_.RunFor(2s);
  }

  Task<Status> WriteUntilStopped(FileHandleId handle, SimulatedMount& mount) {
    for (uint64_t offset = 0; !is_stopped_; offset += kMiB, written_bytes_ += kMiB) {
      HIVEFS_CO_TRY(co_await mount.filesystem().Write(
          handle, offset, Buffer::FromString(DrawBytes(generator_, kMiB))));
    }
    co_return Status();
  }

  void SetLinkRate(const SimulatedNode& node, uint64_t bytes_per_second) {
    simulator_.fabric().LimitReceiveRate(node.name(), bytes_per_second);
  }

  Task<> StallUntilStopped(SimulatedProcess& process) {
    while (!is_stopped_) {
      process.Pause();
      co_await SleepFor(700ms);
      process.Resume();
      co_await SleepFor(random_.GenerateDuration(500ms, 1s));
    }
  }

  void SlowDownNode(SimulatedNode& node, Slowness slowness) {
    if (slowness == Slowness::kDisk) {
      node.process().disk().options().sync_latency = {.minimum = 900ms, .maximum = 1s};
    } else if (slowness == Slowness::kStalls) {
      tasks_.Spawn(StallUntilStopped(node.process()));
    } else if (slowness == Slowness::kNearlyDeadLink) {
      SetLinkRate(node, kLinkRate / 100);
    } else {
      SetLinkRate(node, kLinkRate / (slowness == Slowness::kLink ? 10 : 32));
    }
  }

  uint64_t MeasureWriteRate(Duration duration) {
    const uint64_t initial_bytes = written_bytes_;
    for (const TimePoint end_time = GetTime() + duration; GetTime() < end_time;) {
      simulator_.RunFor(200ms);
      for (size_t index = 0; index < 2; ++index)
        max_lag_ms_ = std::max(max_lag_ms_, GetHostStatus(index).backlog_age_ms);
    }
    return (written_bytes_ - initial_bytes) / (duration / 1s);
  }

  PoolStatus GetPoolStatus() { return Await(CollectPoolStatus(cluster_.router())); }

  // The control leader runs the detection, so it is a case of its own.
  SimulatedNode& FindNode(bool is_control_leader) {
    const NodeId leader = FindLeaderReport(GetPoolStatus().reports, kControlShard)->node;
    return cluster_.nodes()[(leader.value - (is_control_leader ? 1 : 0)) % 3];
  }

  std::mt19937_64 generator_{random_.Generate()};
  bool is_stopped_ = false;
  uint64_t written_bytes_ = 0;
  uint64_t max_lag_ms_ = 0;
  TaskScope tasks_;
};

class OneSlowNodeTest : public SlowNodeTest,
                        public testing::WithParamInterface<std::tuple<Slowness, bool>> {};

TEST_P(OneSlowNodeTest, IsReportedAndBypassedUntilItRecovers) {
  const auto [slowness, is_control_leader] = GetParam();
  SimulatedNode& node = FindNode(is_control_leader);
  const NodeId id = node.GetInfo().id;
  SlowDownNode(node, slowness);
  MeasureWriteRate(12s);
  EXPECT_GT(MeasureWriteRate(4s), kLinkRate * 3 / 4);
  EXPECT_LT(max_lag_ms_, 10'000);
  PoolStatus status = GetPoolStatus();
  EXPECT_EQ(status.health, PoolHealth::kDegraded);
  EXPECT_THAT(status.warnings,
              Contains(AllOf(Field(&PoolWarning::code, "node_slow"),
                             Field(&PoolWarning::message, HasSubstr(node.name())))));
  EXPECT_EQ(status.reports.at(id).CountLeaderships(), 0);

  is_stopped_ = true;
  SetLinkRate(node, kLinkRate);
  node.process().disk().options() = {};
  simulator_.RunFor(60s);
  status = GetPoolStatus();
  EXPECT_EQ(status.health, PoolHealth::kOk);
  EXPECT_GT(status.reports.at(id).CountLeaderships(), 0);
  EXPECT_EQ(3 * status.reports.at(id).chunks.stored_bytes, status.totals.stored_bytes);
}

INSTANTIATE_TEST_SUITE_P(Faults, OneSlowNodeTest,
                         testing::Combine(testing::Values(Slowness::kLink, Slowness::kVerySlowLink,
                                                          Slowness::kDisk, Slowness::kStalls),
                                          testing::Bool()));

// Control messages to the node take seconds.
INSTANTIATE_TEST_SUITE_P(Congestion, OneSlowNodeTest,
                         testing::Combine(testing::Values(Slowness::kNearlyDeadLink),
                                          testing::Bool()));

TEST_F(SlowNodeTest, RepairsDoNotStarveTheLogOfASlowNode) {
  SimulatedNode& node = FindNode(/*is_control_leader=*/false);
  SlowDownNode(node, Slowness::kLink);
  simulator_.RunFor(25s);
  const auto get_report = [&] { return GetPoolStatus().reports.at(node.GetInfo().id); };
  const uint64_t initial_bytes = get_report().chunks.counters.repaired_bytes;
  // The counter advances by whole batches, which take up to 1.2 s, so its rate needs a long window.
  const TimePoint start_time = GetTime();
  while (GetTime() < start_time + 24s) {
    const uint64_t chunk_count = GetPoolStatus().totals.chunk_count;
    simulator_.RunFor(2s);
    EXPECT_GE(get_report().SumChunkShards(&ChunkShardStatistics::chunk_count), chunk_count);
  }
  const uint64_t byte_count = get_report().chunks.counters.repaired_bytes - initial_bytes;
  EXPECT_GT(byte_count / ((GetTime() - start_time) / 1.0s), kLinkRate / 10 * 3 / 4);
}

TEST_F(SlowNodeTest, ASlowNodeStoresChunksWhenAnotherNodeFails) {
  SimulatedNode& other_node = FindNode(/*is_control_leader=*/true);
  SlowDownNode(FindNode(/*is_control_leader=*/false), Slowness::kLink);
  simulator_.RunFor(12s);
  other_node.process().disk().options().sync_latency = {.minimum = 1h, .maximum = 1h};
  const auto count_stored_bytes = [&] {
    return GetHostStatus(0).uploaded_bytes + GetHostStatus(1).uploaded_bytes;
  };
  const uint64_t initial_written_bytes = written_bytes_;
  simulator_.RunFor(20s);
  // A host that took the delay for an outage would fill its journal at once.
  EXPECT_LT(written_bytes_ - initial_written_bytes, 64 * kMiB);
  const uint64_t initial_bytes = count_stored_bytes();
  EXPECT_GT(MeasureWriteRate(20s), kLinkRate / 40);
  EXPECT_GT((count_stored_bytes() - initial_bytes) / 20, kLinkRate / 40);
}

// The slow link prolongs each commit, which must not pass for a slow disk of the followers.
TEST_F(SlowNodeTest, LeadersLeaveAHungDiskBesideASlowNode) {
  SimulatedNode& other_node = FindNode(/*is_control_leader=*/true);
  SlowDownNode(FindNode(/*is_control_leader=*/false), Slowness::kLink);
  simulator_.RunFor(12s);
  other_node.process().disk().options().sync_latency = {.minimum = 1h, .maximum = 1h};
  const TimePoint start_time = GetTime();
  while (GetPoolStatus().reports.at(other_node.GetInfo().id).CountLeaderships() > 0) {
    ASSERT_LT(GetTime() - start_time, 13s);
    simulator_.RunFor(500ms);
  }
}

// A known issue: the entries in flight must first cross the slow link.
TEST_F(SlowNodeTest, AHungDiskBesideASlowNodeIsExpectedToDelayCommits) {
  SimulatedNode& other_node = FindNode(/*is_control_leader=*/true);
  SlowDownNode(FindNode(/*is_control_leader=*/false), Slowness::kLink);
  simulator_.RunFor(12s);
  other_node.process().disk().options().sync_latency = {.minimum = 1h, .maximum = 1h};
  MeasureWriteRate(12s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(max_lag_ms_, 10'000), "max_lag_ms_");
}

TEST_F(SlowNodeTest, ASlowNodeIsBypassedInTimeWhileAllNodesStall) {
  SimulatedNode& slow_node = FindNode(/*is_control_leader=*/false);
  is_stopped_ = true;
  tasks_.Spawn([this]() -> Task<> {
    for (;; co_await SleepFor(800ms)) {
      for (SimulatedNode& node : cluster_.nodes()) node.process().Pause();
      co_await SleepFor(450ms);
      for (SimulatedNode& node : cluster_.nodes()) node.process().Resume();
    }
  });
  const auto file = OpenPath(0, "/measured");
  simulator_.RunFor(20s);
  SlowDownNode(slow_node, Slowness::kVerySlowLink);
  EXPECT_OK(Await(cluster_.hosts()[0].RunApplication([&](SimulatedMount& mount) -> Task<Status> {
    for (uint64_t offset = 0; offset < 3 * kMiB; offset += kMiB) {
      HIVEFS_CO_TRY(co_await mount.filesystem().Write(
          file.handle, offset, Buffer::FromString(DrawBytes(generator_, kMiB))));
    }
    co_return Status();
  })));
  MeasureWriteRate(12s);
  EXPECT_LT(max_lag_ms_, 10'000);
}

TEST_F(SlowNodeTest, OnlyALastingDelayMarksANodeWithNormalBandwidth) {
  is_stopped_ = true;
  simulator_.RunFor(3s);
  SimulatedNode& node = FindNode(/*is_control_leader=*/false);
  for (SimulatedNode& other : cluster_.nodes())
    simulator_.fabric().RemoveReceiveRateLimit(other.name());
  const auto delay_syncs = [&](Duration duration) {
    node.process().disk().options().sync_latency = {.minimum = 40ms, .maximum = 45ms};
    simulator_.RunFor(duration);
    node.process().disk().options() = {};
    return GetPoolStatus().map.HasNodeFlag(node.GetInfo().id, &NodeInfo::is_slow);
  };
  for (int count = 0; count < 5; ++count) {
    EXPECT_FALSE(delay_syncs(3s));
    simulator_.RunFor(3s);
  }
  EXPECT_TRUE(delay_syncs(7s));
  const uint64_t map_version = GetPoolStatus().map.version;
  EXPECT_TRUE(delay_syncs(90s));
  EXPECT_EQ(GetPoolStatus().map.version, map_version) << "the mark has ended in between";
  simulator_.RunFor(40s);
  EXPECT_EQ(GetPoolStatus().health, PoolHealth::kOk);
}

class OverloadedPoolTest : public SlowNodeTest, public testing::WithParamInterface<Slowness> {};

TEST_P(OverloadedPoolTest, HasNoSlowNode) {
  const uint64_t map_version = GetPoolStatus().map.version;
  for (SimulatedNode& node : cluster_.nodes()) SlowDownNode(node, GetParam());
  simulator_.RunFor(40s);
  EXPECT_EQ(GetPoolStatus().map.version, map_version);
}

INSTANTIATE_TEST_SUITE_P(Faults, OverloadedPoolTest,
                         testing::Values(Slowness::kLink, Slowness::kDisk, Slowness::kStalls));

}  // namespace
}  // namespace hivefs
