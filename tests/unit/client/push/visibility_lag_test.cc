#include "unit/chunking/test_bytes.h"
#include "unit/client/open_file_fixture.h"

namespace hivefs {
namespace {

// Hosts write new data as fast as they may, to nodes whose links are limited.
class VisibilityLagTest : public OpenFileFixture<SimulationTest> {
 protected:
  static constexpr uint32_t kNodeCount = 8;
  static constexpr uint32_t kHostCount = 16;
  // Gives each host 1 MB/s, like 1,000 hosts on a hive that stores 1 GB/s.
  static constexpr uint64_t kSlowLinkRate = uint64_t{1'000'000} * kHostCount / kNodeCount;
  static constexpr uint64_t kMaxLagMs = 7000;

  VisibilityLagTest()
      : OpenFileFixture({.node_count = kNodeCount,
                         .host_count = kHostCount,
                         .replica_count = 1,
                         .chunk_shard_count = kNodeCount,
                         .host = {.journal_path = "/journal", .journal_size = 64 * kMiB}}) {
    while (files_.size() < kHostCount)
      files_.push_back(OpenPath(files_.size(), fmt::format("/{}", files_.size())));
  }

  void LimitLinks(size_t node_count, uint64_t bytes_per_second) {
    for (size_t index = 0; index < node_count; ++index) {
      simulator_.fabric().LimitReceiveRate(cluster_.nodes()[index].name(), bytes_per_second);
    }
  }

  Task<Status> WriteUntilStopped(FileHandleId handle, SimulatedMount& mount) {
    for (uint64_t offset = 0; !is_stopped_; offset += kMiB) {
      HIVEFS_CO_TRY(co_await mount.filesystem().Write(
          handle, offset, Buffer::FromString(DrawBytes(generator_, kMiB))));
    }
    co_return Status();
  }

  void StartWriters(size_t count) {
    for (const TestFile file : std::span(files_).subspan(writers_.size(), count)) {
      writers_.Spawn([this, file]() -> Task<> {
        EXPECT_OK(co_await cluster_.hosts()[file.host_index].RunApplication(
            std::bind_front(&VisibilityLagTest::WriteUntilStopped, this, file.handle)));
      });
    }
  }

  // Stops the writers after `duration`, and returns when all is committed.
  uint64_t MeasureMaxLagMs(Duration duration) {
    const TimePoint stop_time = GetTime() + duration;
    uint64_t max_lag_ms = 0;
    for (bool has_backlog = true; std::exchange(has_backlog, false);) {
      simulator_.RunFor(200ms);
      is_stopped_ = GetTime() >= stop_time;
      for (const TestFile file : files_) {
        const HostStatus status = GetHostStatus(file.host_index);
        max_lag_ms = std::max(max_lag_ms, status.backlog_age_ms);
        has_backlog |= status.backlog_bytes > 0;
      }
    }
    return max_lag_ms;
  }

  std::mt19937_64 generator_{random_.Generate()};
  std::vector<TestFile> files_;
  bool is_stopped_ = false;
  TaskScope writers_;
};

TEST_F(VisibilityLagTest, StaysShortWhenAllHostsStartAtOnce) {
  LimitLinks(kNodeCount, kSlowLinkRate);
  StartWriters(kHostCount);
  EXPECT_LT(MeasureMaxLagMs(8s), kMaxLagMs);
}

TEST_F(VisibilityLagTest, StaysShortWhenOneNodeIsSlow) {
  LimitLinks(1, kSlowLinkRate);
  StartWriters(kHostCount);
  EXPECT_LT(MeasureMaxLagMs(8s), kMaxLagMs);
}

TEST_F(VisibilityLagTest, StaysShortWhenTheHiveBecomesEightTimesSlower) {
  LimitLinks(kNodeCount, 4 * kSlowLinkRate);
  StartWriters(2);
  simulator_.RunFor(3s);
  LimitLinks(kNodeCount, kSlowLinkRate / 2);
  EXPECT_LT(MeasureMaxLagMs(3s), kMaxLagMs);
}

}  // namespace
}  // namespace hivefs
