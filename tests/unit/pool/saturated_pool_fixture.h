#pragma once

#include "admin/pool_status.h"
#include "unit/chunking/test_bytes.h"
#include "unit/client/open_file_fixture.h"

namespace hivefs {

// Hosts write new data as fast as they may.
class SaturatedPoolTest : public OpenFileFixture<SimulationTest> {
 protected:
  static constexpr uint32_t kNodeCount = 6;

  // The small memory gives each node an upload window of 2 MiB. As in a pool with many more hosts,
  // their backlogs then exceed the windows by far.
  explicit SaturatedPoolTest(uint32_t host_count, uint64_t node_memory_bytes = 16 * kMiB)
      : SaturatedPoolTest(
            {.node_count = kNodeCount,
             .rack_count = 3,
             .host_count = host_count,
             .chunk_shard_count = 12 * kNodeCount,
             .node = {.data_directories = {"/data"}, .memory_bytes = node_memory_bytes},
             .host = {.journal_path = "/journal", .journal_size = 64 * kMiB}}) {}

  explicit SaturatedPoolTest(const SimulatedClusterOptions& options) : OpenFileFixture(options) {
    while (files_.size() < options.host_count)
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
      max_backlog_bytes_ = std::max(max_backlog_bytes_, status.backlog_bytes);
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

  SimulatedNode& weak_node_ = cluster_.nodes()[std::min<size_t>(4, cluster_.nodes().size() - 1)];
  std::mt19937_64 generator_{random_.Generate()};
  std::vector<TestFile> files_;
  bool is_stopped_ = false;
  uint64_t max_lag_ms_ = 0;
  uint64_t max_backlog_bytes_ = 0;  // Of one host.
  TaskScope tasks_;
};

}  // namespace hivefs
