#include "unit/pool/saturated_pool_fixture.h"

namespace hivefs {
namespace {

// Host 0 writes small files and host 1 reads them, while the other hosts replay their journals.
class ReplayBystanderTest : public SaturatedPoolTest {
 protected:
  static constexpr uint32_t kBystanderCount = 2;
  static constexpr uint32_t kStormHostCount = 48;

  struct Percentiles {
    Duration commit_p99{};
    Duration read_p99{};
  };

  explicit ReplayBystanderTest(uint64_t host_memory_bytes = 384 * kMiB)
      : SaturatedPoolTest({.node_count = kNodeCount,
                           .rack_count = 3,
                           .host_count = kBystanderCount + kStormHostCount,
                           .chunk_shard_count = 16 * kNodeCount,
                           .host = {.journal_path = "/journal",
                                    .journal_size = 32 * kMiB,
                                    .memory_bytes = host_memory_bytes}}) {
    simulator_.fabric().latency() = {.minimum = 1400us, .maximum = 1600us};
  }

  std::span<TestFile> ListStormFiles() { return std::span(files_).subspan(kBystanderCount); }

  // Each journal has `prefix`, and then `unique_bytes`. The nodes' links need `min_duration` for
  // the unique bytes of all journals.
  void FillJournals(uint64_t unique_bytes, Duration min_duration, const std::string& prefix = {}) {
    for (const TestFile file : ListStormFiles()) {
      simulator_.fabric().Isolate(GetProcess(file.host_index).name());
      last_content_ = prefix + DrawBytes(generator_, unique_bytes);
      WriteRange(file, 0, last_content_);
      SyncFile(file);
      GetProcess(file.host_index).CutPower();
    }
    simulator_.fabric().HealAll();
    // A leader receives each byte and sends it twice, and two followers receive it.
    SetNodeRates(5 * kStormHostCount * unique_bytes / kNodeCount * 1000 / (min_duration / 1ms));
    simulator_.RunFor(6s);
  }

  void StartStorm() {
    storm_start_time_ = GetTime();
    for (SimulatedHost& host : cluster_.hosts()) host.Start();
  }

  bool HasStormEnded() {
    return std::ranges::all_of(ListStormFiles(), [&](TestFile file) {
      return cluster_.hosts()[file.host_index].IsMounted() &&
             GetHostStatus(file.host_index).backlog_record_count == 0;
    });
  }

  // Returns the storm's duration in milliseconds.
  int64_t FinishStorm() {
    while (!HasStormEnded()) simulator_.RunFor(10ms);
    const Duration duration = GetTime() - storm_start_time_;
    EXPECT_TRUE(ReadPath(1, fmt::format("/{}", files_.size() - 1)) == last_content_);
    return duration / 1ms;
  }

  Percentiles PublishFilesUntil(const std::function<bool()>& is_finished) {
    std::vector<Duration> commits;
    std::vector<Duration> reads;
    do {
      const std::string path = fmt::format("/small-{}", ++file_count_);
      const std::string content = DrawBytes(generator_, 32 * kKiB);
      const TimePoint start_time = GetTime();
      CommitFile(0, path, content);
      commits.push_back(GetTime() - start_time);
      EXPECT_TRUE(ReadPath(1, path) == content);
      reads.push_back(GetTime() - start_time - commits.back());
    } while (!is_finished());
    std::ranges::sort(commits);
    std::ranges::sort(reads);
    const size_t index = (reads.size() - 1) * 99 / 100;
    return {commits[index], reads[index]};
  }

  Percentiles PublishFiles(size_t count) {
    return PublishFilesUntil([&] { return file_count_ >= count; });
  }

  std::string last_content_;
  size_t file_count_ = 0;
  TimePoint storm_start_time_;
};

TEST_F(ReplayBystanderTest, AStormWithTimeToSpareDelaysOtherHostsLittle) {
  FillJournals(4 * kMiB, 4s);
  const Percentiles before = PublishFiles(50);
  StartStorm();
  const Percentiles during = PublishFilesUntil([&] { return HasStormEnded(); });
  EXPECT_LT(during.commit_p99 / 1ms, 3 * before.commit_p99 / 1ms);
  EXPECT_LT(during.read_p99 / 1ms, 3 * before.read_p99 / 1ms);
  EXPECT_LT(FinishStorm(), 8000);
}

TEST_F(ReplayBystanderTest, AStormWithNoTimeToSpareIsNotDelayed) {
  FillJournals(4 * kMiB, 7500ms);
  PublishFiles(5);
  StartStorm();
  PublishFilesUntil([&] { return HasStormEnded(); });
  EXPECT_LT(FinishStorm(), 10'000);
}

TEST_F(ReplayBystanderTest, AStormInAnIdlePoolIsNotDelayed) {
  FillJournals(4 * kMiB, 2s);
  StartStorm();
  EXPECT_LT(FinishStorm(), 3000);
}

TEST_F(ReplayBystanderTest, AReaderDoesNotWaitForTheScheduleOfAReplay) {
  FillJournals(4 * kMiB, 4s);
  PublishFiles(5);
  StartStorm();
  simulator_.RunFor(500ms);
  EXPECT_TRUE(ReadPath(1, fmt::format("/{}", files_.size() - 1)) == last_content_);
  EXPECT_LT((GetTime() - storm_start_time_) / 1ms, 2500);
}

TEST_F(ReplayBystanderTest, HostsThatFailDuringAStormDoNotStallTheSchedule) {
  FillJournals(2 * kMiB, 500ms);
  PublishFiles(5);
  StartStorm();
  simulator_.RunFor(150ms);
  const auto failed_files = ListStormFiles().first(kStormHostCount - 4);
  for (const TestFile file : failed_files) GetProcess(file.host_index).CutPower();
  for (const TestFile file : ListStormFiles().last(4)) {
    while (GetHostStatus(file.host_index).backlog_record_count > 0) simulator_.RunFor(10ms);
  }
  EXPECT_LT((GetTime() - storm_start_time_) / 1ms, 10'000);
}

// The small memory makes the lookups of duplicates take many round trips.
class ReplayOfDuplicatesTest : public ReplayBystanderTest {
 protected:
  ReplayOfDuplicatesTest() : ReplayBystanderTest(/*host_memory_bytes=*/16 * kMiB) {}
};

TEST_F(ReplayOfDuplicatesTest, UploadsStartWhileOtherHostsLookUpDuplicates) {
  const std::string prefix = DrawBytes(generator_, 16 * kMiB);
  CommitFile(0, "/stored", prefix);
  FillJournals(2 * kMiB, 2s, prefix);
  simulator_.fabric().latency() = {.minimum = 40ms, .maximum = 41ms};
  StartStorm();
  const auto has_uploaded = [&](TestFile file) {
    return cluster_.hosts()[file.host_index].IsMounted() &&
           GetHostStatus(file.host_index).uploaded_bytes > 0;
  };
  while (std::ranges::none_of(ListStormFiles(), has_uploaded)) simulator_.RunFor(10ms);
  // In the order of the journal, the first upload would end after over 1.9 s.
  EXPECT_LT((GetTime() - storm_start_time_) / 1ms, 1600);
  FinishStorm();
}

}  // namespace
}  // namespace hivefs
