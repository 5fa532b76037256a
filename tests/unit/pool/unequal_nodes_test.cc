#include "admin/maintenance.h"
#include "unit/pool/saturated_pool_fixture.h"

namespace hivefs {
namespace {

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
  EXPECT_LT(max_backlog_bytes_, 10 * kMiB);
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

TEST_F(WeakNodeTest, AMarkedNodeQueuesRepairsAtFirstWithoutSlowingTheWriters) {
  simulator_.fabric().LimitTransferRate(weak_node_.name(), kMiB);
  simulator_.RunFor(8s);
  ASSERT_TRUE(IsMarkedSlow());
  const double initial_rate = MeasureRate(2s);
  const uint64_t initial_repair_count = GetPoolStatus().totals.repair_count;
  simulator_.RunFor(12s);
  EXPECT_GT(MeasureRate(2s), 0.8 * initial_rate);
  EXPECT_GT(GetPoolStatus().totals.repair_count, 2 * initial_repair_count);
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
