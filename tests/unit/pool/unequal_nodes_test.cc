#include "admin/maintenance.h"
#include "admin/pool_status.h"
#include "unit/chunking/test_bytes.h"
#include "unit/client/open_file_fixture.h"

namespace hivefs {
namespace {

// Hosts write new data as fast as they may.
class SaturatedPoolTest : public OpenFileFixture<SimulationTest> {
 protected:
  static constexpr uint32_t kNodeCount = 6;

  // The small memory gives each node an upload window of 2 MiB. As in a pool with many more hosts,
  // their backlogs then exceed the windows by far.
  explicit SaturatedPoolTest(uint32_t host_count, uint64_t node_memory_bytes = 16 * kMiB)
      : OpenFileFixture({.node_count = kNodeCount,
                         .rack_count = 3,
                         .host_count = host_count,
                         .chunk_shard_count = 12 * kNodeCount,
                         .node = {.data_directories = {"/data"}, .memory_bytes = node_memory_bytes},
                         .host = {.journal_path = "/journal", .journal_size = 64 * kMiB}}) {
    while (files_.size() < host_count)
      files_.push_back(OpenPath(files_.size(), fmt::format("/{}", files_.size())));
  }

  void SetNodeRates(uint64_t bytes_per_second) {
    for (const SimulatedNode& node : cluster_.nodes())
      simulator_.fabric().LimitTransferRate(node.name(), bytes_per_second);
  }

  Task<Status> WriteUntilStopped(FileHandleId handle, Duration pause, SimulatedMount& mount) {
    for (uint64_t offset = 0; !is_stopped_; offset += kMiB) {
      HIVEFS_CO_TRY(co_await mount.filesystem().Write(
          handle, offset, Buffer::FromString(DrawBytes(generator_, kMiB))));
      co_await SleepFor(pause);
    }
    co_return Status();
  }

  void StartWriters(Duration pause = {}) {
    for (const TestFile file : files_) {
      tasks_.Spawn([this, file, pause]() -> Task<> {
        EXPECT_OK(co_await cluster_.hosts()[file.host_index].RunApplication(
            std::bind_front(&SaturatedPoolTest::WriteUntilStopped, this, file.handle, pause)));
      });
    }
  }

  uint64_t CountUploadedBytes() {
    uint64_t byte_count = 0;
    for (const TestFile file : files_) {
      const HostStatus status = GetHostStatus(file.host_index);
      byte_count += status.uploaded_bytes;
      max_lag_ms_ = std::max(max_lag_ms_, status.backlog_age_ms);
    }
    return byte_count;
  }

  // Returns the new bytes per second that the pool has stored.
  double MeasureRate(Duration duration) {
    const TimePoint start_time = GetTime();
    const uint64_t initial_bytes = CountUploadedBytes();
    uint64_t byte_count = 0;
    while (GetTime() < start_time + duration) {
      simulator_.RunFor(100ms);
      byte_count = CountUploadedBytes() - initial_bytes;
    }
    return static_cast<double>(byte_count) / ((GetTime() - start_time) / 1.0s);
  }

  PoolStatus GetPoolStatus() { return Await(CollectPoolStatus(cluster_.router())); }

  void ExpectSettledPool() {
    is_stopped_ = true;
    simulator_.RunFor(60s);
    const PoolStatus status = GetPoolStatus();
    EXPECT_EQ(status.health, PoolHealth::kOk);
    for (const ShardInfo& shard : status.map.chunk_shards)
      EXPECT_EQ(FindLeaderReport(status.reports, shard.id)->node, shard.nodes.front());
    uint64_t copy_count = 0;
    for (const auto& [id, report] : status.reports)
      copy_count += report.SumChunkShards(&ChunkShardStatistics::held_count);
    EXPECT_EQ(copy_count, 3 * status.totals.chunk_count);
  }

  SimulatedNode& weak_node_ = cluster_.nodes()[4];
  std::mt19937_64 generator_{random_.Generate()};
  std::vector<TestFile> files_;
  bool is_stopped_ = false;
  uint64_t max_lag_ms_ = 0;
  TaskScope tasks_;
};

// Each node has one limit for the bytes that it receives and sends: five for each new byte of its
// share, or three if it leads no shard.
class UnequalNodesTest : public SaturatedPoolTest {
 protected:
  static constexpr uint64_t kNodeRate = 24 * kMiB;
  static constexpr double kEqualNodesRate = kNodeRate * kNodeCount / 5.0;

  UnequalNodesTest() : SaturatedPoolTest(/*host_count=*/20) {
    SetNodeRates(kNodeRate);
    StartWriters();
  }
};

TEST_F(UnequalNodesTest, ASomewhatSlowerNodeDoesNotSetThePace) {
  simulator_.fabric().LimitTransferRate(weak_node_.name(), kNodeRate * 7 / 10);
  MeasureRate(6s);
  EXPECT_GT(MeasureRate(10s), 0.72 * kEqualNodesRate);
  EXPECT_LT(max_lag_ms_, 7000);
  ExpectSettledPool();
}

TEST_F(UnequalNodesTest, EqualNodesKeepTheirRate) {
  MeasureRate(4s);
  EXPECT_GT(MeasureRate(10s), 0.8 * kEqualNodesRate);
}

class MixedWritersTest : public SaturatedPoolTest {
 protected:
  static constexpr uint32_t kHostCount = 28;
  static constexpr uint32_t kDuplicateHostCount = 8;

  MixedWritersTest() : SaturatedPoolTest(kHostCount) {}
};

TEST_F(MixedWritersTest, HostsThatChangeFromDuplicatesToNewDataHaveASmallBacklog) {
  const Buffer library = Buffer::FromString(DrawBytes(generator_, 4 * kMiB));
  CommitFile(0, "/library", std::string(library.view()));
  const std::vector<TestFile> files = std::exchange(files_, {});
  files_.assign(files.begin() + kDuplicateHostCount, files.end());
  SetNodeRates(12 * kMiB);
  StartWriters();
  simulator_.RunFor(2s);
  for (const TestFile file : std::span(files).first(kDuplicateHostCount)) {
    tasks_.Spawn([&, file]() -> Task<> {
      EXPECT_OK(co_await cluster_.hosts()[file.host_index].RunApplication(
          [&](SimulatedMount& mount) -> Task<Status> {
            for (int count = 0; count < 12; ++count)
              HIVEFS_CO_TRY(co_await mount.WriteFile(fmt::format("/{}-{}", file.host_index, count),
                                                     std::string(library.view())));
            co_return co_await WriteUntilStopped(file.handle, {}, mount);
          }));
    });
  }
  files_ = files;
  MeasureRate(16s);
  EXPECT_LT(max_lag_ms_, 10'000);
}

// The load leaves the nodes' links idle most of the time.
class WeakNodeTest : public SaturatedPoolTest {
 protected:
  WeakNodeTest() : SaturatedPoolTest(/*host_count=*/2, /*node_memory_bytes=*/kGiB) {
    StartWriters(/*pause=*/200ms);
    simulator_.RunFor(2s);
  }

  bool IsMarkedSlow() {
    return GetPoolStatus().map.HasNodeFlag(weak_node_.GetInfo().id, &NodeInfo::is_slow);
  }
};

TEST_F(WeakNodeTest, ASlowProcessorIsMarkedAndOneExtraVoterTakesItsCopies) {
  tasks_.Spawn([this]() -> Task<> {
    for (; !is_stopped_; co_await SleepFor(10ms)) {
      weak_node_.process().Pause();
      co_await SleepFor(40ms);
      weak_node_.process().Resume();
    }
  });
  simulator_.RunFor(10s);
  ASSERT_TRUE(IsMarkedSlow());
  const uint64_t initial_uploaded_bytes = CountUploadedBytes();
  const uint64_t initial_sent_bytes = simulator_.fabric().sent_bytes();
  MeasureRate(5s);
  // Half of the shards have the node as a holder, and it repairs those chunks. That makes 3.5 bytes
  // for each new one, besides the probes and the log, and 4 if both extra voters got them.
  EXPECT_LT(simulator_.fabric().sent_bytes() - initial_sent_bytes,
            4 * (CountUploadedBytes() - initial_uploaded_bytes));
  ExpectSettledPool();
}

TEST_F(WeakNodeTest, RestartsDelayNoWriteForLong) {
  for (int count = 0; count < 10; ++count) {
    Await(weak_node_.Stop());
    MeasureRate(random_.GenerateDuration(0ms, 400ms));
    weak_node_.Start();
    MeasureRate(random_.GenerateDuration(3s, 5s));
  }
  EXPECT_LT(max_lag_ms_, 500);
}

class DistantHiveTest : public SaturatedPoolTest {
 protected:
  DistantHiveTest() : SaturatedPoolTest(/*host_count=*/1, /*node_memory_bytes=*/kGiB) {}
};

TEST_F(DistantHiveTest, TheThrottleAllowsForTheLatency) {
  SetNodeRates(20 * kMiB);
  simulator_.fabric().latency() = {.minimum = 49ms, .maximum = 50ms};
  StartWriters();
  MeasureRate(12s);
  EXPECT_GT(MeasureRate(6s), 12 * kMiB);
  EXPECT_LT(max_lag_ms_, 4000);
}

class ReplayStormTest : public SaturatedPoolTest {
 protected:
  ReplayStormTest() : SaturatedPoolTest(/*host_count=*/17) {}
};

TEST_F(ReplayStormTest, AJournalThatAReaderAwaitsOvertakesTheOthers) {
  std::string content;
  for (const TestFile file : std::span(files_).subspan(1)) {
    simulator_.fabric().Isolate(GetProcess(file.host_index).name());
    content = DrawBytes(generator_, 8 * kMiB);
    WriteRange(file, 0, content);
    SyncFile(file);
    GetProcess(file.host_index).CutPower();
  }
  simulator_.fabric().HealAll();
  SetNodeRates(5 * kMiB);  // All replays together take over 21 s.
  for (SimulatedHost& host : cluster_.hosts()) host.Start();
  simulator_.RunFor(5s);
  const TimePoint start_time = GetTime();
  const TestFile file = OpenPath(0, "/16", O_RDONLY);
  EXPECT_EQ(ReadRange(file, content.size() - 1, 1), content.substr(content.size() - 1));
  EXPECT_LT(GetTime() - start_time, 6s);
}

}  // namespace
}  // namespace hivefs
