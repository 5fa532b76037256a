#include "unit/pool/saturated_pool_fixture.h"

namespace hivefs {
namespace {

enum class LimitedResource : uint8_t {
  kLink,  // One limit for received and sent bytes.
  kInboundLink,
  kDisk,
};

enum class StealTime : uint8_t {
  kNone,
  kSteady,  // 10% to 50% on each node, with rare long stalls.
  kBursty,  // Little on most nodes, and up to 65% on a few.
};

struct ThroughputCase {
  uint32_t node_count = 6;
  bool is_coded = false;
  LimitedResource resource = LimitedResource::kLink;
  size_t slow_node_count = 0;
  uint64_t rate_divisor = 1;
  StealTime steal_time = StealTime::kNone;
};

std::string FormatCaseName(const testing::TestParamInfo<ThroughputCase>& info) {
  const ThroughputCase& test = info.param;
  constexpr std::array kResourceNames{"link", "inbound", "disk"};
  constexpr std::array kStealNames{"", "_steal", "_bursts"};
  return fmt::format("{}_nodes_{}_{}_{}_slow_by_{}{}", test.node_count,
                     test.is_coded ? "coded" : "replicated",
                     kResourceNames.at(static_cast<size_t>(test.resource)), test.slow_node_count,
                     test.rate_divisor, kStealNames.at(static_cast<size_t>(test.steal_time)));
}

// A saturated pool with the default shard counts, in which one resource of each node is the limit.
class SlowThroughputTest : public testing::WithParamInterface<ThroughputCase>,
                           public SaturatedPoolTest {
 protected:
  SlowThroughputTest()
      : SaturatedPoolTest(
            {.node_count = GetParam().node_count,
             .rack_count = 3,
             .host_count = GetParam().node_count * 2 / 3,
             .erasure_code = GetParam().is_coded ? std::optional(ErasureCode{4, 2}) : std::nullopt,
             .metadata_shard_count = 0,
             .chunk_shard_count = 0,
             .node = {.data_directories = {"/data"}, .memory_bytes = 16 * kMiB},
             .host = {.journal_path = "/journal", .journal_size = 32 * kMiB}}) {
    for (size_t index = 0; index < rates_.size(); ++index) {
      SetRate(index, rates_[index]);
      if (GetParam().steal_time != StealTime::kNone) tasks_.Spawn(StealTimeFromNode(index));
    }
    tasks_.Spawn(WatchMarks());
    StartWriters();
  }

  void SetRate(size_t index, uint64_t bytes_per_second) {
    SimulatedNode& node = cluster_.nodes()[index];
    if (GetParam().resource == LimitedResource::kLink) {
      simulator_.fabric().LimitTransferRate(node.name(), bytes_per_second * 5 / 3);
    } else if (GetParam().resource == LimitedResource::kInboundLink) {
      simulator_.fabric().LimitReceiveRate(node.name(), bytes_per_second);
    } else {
      SimulatedDisk& disk = node.process().disk();
      DiskQueue& queue = disk_queues_.try_emplace(index, disk.counts().written_bytes).first->second;
      disk.options().get_sync_stall = [&, bytes_per_second](const std::string& /*path*/) {
        const uint64_t byte_count = disk.counts().written_bytes - queue.written_bytes;
        queue.written_bytes += byte_count;
        queue.idle_time = std::max(queue.idle_time, simulator_.scheduler().elapsed_time()) +
                          Duration(byte_count * Duration(1s).count() / bytes_per_second);
        return queue.idle_time - simulator_.scheduler().elapsed_time();
      };
    }
  }

  // The node loses a share of its time and of its rate, which changes every few seconds.
  Task<> StealTimeFromNode(size_t index) {
    constexpr std::array kBurstPercents{0, 0, 5, 10, 10, 20, 40, 65};
    const bool is_bursty = GetParam().steal_time == StealTime::kBursty;
    SimulatedProcess& process = cluster_.nodes()[index].process();
    while (true) {
      const int64_t percent = is_bursty ? kBurstPercents.at(random_.GenerateBetween(0, 7))
                                        : random_.GenerateBetween(10, 50);
      for (const TimePoint end = GetTime() + random_.GenerateDuration(is_bursty ? 4s : 1s, 4s);
           GetTime() < end;) {
        SetRate(index, rates_[index] * (100 - percent) / 100);
        const Duration period =
            random_.GenerateDuration(10ms, !is_bursty && random_.GenerateBool(0.03) ? 800ms : 80ms);
        process.Pause();
        co_await SleepFor(period * percent / 100);
        process.Resume();
        co_await SleepFor(period * (100 - percent) / 100);
      }
    }
  }

  Task<> WatchMarks() {
    for (;; co_await SleepFor(200ms)) {
      const Result<ShardMap> map = co_await cluster_.router().GetEndpoint().Call(
          cluster_.nodes()[0].GetInfo().address, ShardId{}, GetShardMapRequest{});
      for (size_t index = 0; map.ok() && index < map->nodes.size(); ++index) {
        if (!map->nodes[index].is_slow) {
          if (marked_indexes_.erase(index))
            mark_changes_ += fmt::format(" -{}@{:.1f}", index, (GetTime() - fault_time_) / 1.0s);
        } else if (marked_indexes_.insert(index).second) {
          ++mark_count_;
          mark_changes_ += fmt::format(" +{}@{:.1f}", index, (GetTime() - fault_time_) / 1.0s);
        }
      }
    }
  }

  void SlowDownNodes() {
    fault_time_ = GetTime();
    for (size_t index = 1; index <= GetParam().slow_node_count; ++index)
      SetRate(index, rates_[index] /= GetParam().rate_divisor);
  }

  // Returns the rate as a fraction of what the healthy nodes can store.
  double MeasureShare(Duration duration) {
    const double copy_count = GetParam().is_coded ? 1.5 : 3;
    const size_t healthy_count = rates_.size() - GetParam().slow_node_count;
    return MeasureRate(duration) * copy_count / static_cast<double>(healthy_count * rates_[0]);
  }

  int64_t SumTerms() {
    const PoolStatus status = GetPoolStatus();
    uint64_t sum = 0;
    for (const ShardInfo* shard : status.map.ListShards()) {
      if (const NodeReport* report = FindLeaderReport(status.reports, shard->id))
        sum += report->FindReplica(shard->id)->term - 1;
    }
    return sum;
  }

  struct DiskQueue {
    uint64_t written_bytes = 0;
    Duration idle_time{};
  };

  // The bytes that each node can store in a second. The simulator keeps all of them in memory.
  std::vector<uint64_t> rates_ =
      std::vector<uint64_t>(GetParam().node_count, (GetParam().node_count > 12 ? 6 : 12) * kMiB);
  std::map<size_t, DiskQueue> disk_queues_;
  std::set<size_t> marked_indexes_;
  size_t mark_count_ = 0;
  TimePoint fault_time_ = GetTime();
  std::string mark_changes_;
};

TEST_P(SlowThroughputTest, SaturatedNodesOfEqualThroughputGetNoMark) {
  EXPECT_GT(MeasureShare(15s), 0.6);
  EXPECT_EQ(mark_count_, 0) << mark_changes_;
}

// The queue of a disk delays a probe far longer than that of a link.
INSTANTIATE_TEST_SUITE_P(Disks, SlowThroughputTest,
                         testing::Values(ThroughputCase{.resource = LimitedResource::kDisk},
                                         ThroughputCase{.node_count = 12,
                                                        .is_coded = true,
                                                        .resource = LimitedResource::kDisk}),
                         FormatCaseName);

class FastLinksTest : public SlowThroughputTest {};

// Even the slow links return the largest probe within 100 ms.
TEST_P(FastLinksTest, ExactlyTheSlowerLinksAreMarked) {
  std::ranges::fill(rates_, 200 * kMiB);
  for (size_t index = 0; index < rates_.size(); ++index) SetRate(index, rates_[index]);
  SlowDownNodes();
  while (marked_indexes_.size() < 2 && GetTime() < fault_time_ + 10s) simulator_.RunFor(100ms);
  EXPECT_EQ(marked_indexes_, std::set<size_t>({1, 2})) << mark_changes_;
}

INSTANTIATE_TEST_SUITE_P(Links, FastLinksTest,
                         testing::Values(ThroughputCase{.resource = LimitedResource::kInboundLink,
                                                        .slow_node_count = 2,
                                                        .rate_divisor = 4}),
                         FormatCaseName);

class SlowThroughputTable : public SlowThroughputTest {};

TEST_P(SlowThroughputTable, PrintRow) {
  MeasureRate(3s);
  const int64_t initial_term_sum = SumTerms();
  SlowDownNodes();
  std::string shares;
  for (int count = 0; count < 3; ++count) shares += fmt::format(" {:.2f}", MeasureShare(5s));
  fmt::print("ROW {:44}{} lag={:.1f} elections={} marks={}{}\n", FormatCaseName({GetParam(), 0}),
             shares, max_lag_ms_ / 1000.0, SumTerms() - initial_term_sum, mark_count_,
             mark_changes_);
}

std::vector<ThroughputCase> ListTableCases() {
  std::vector<ThroughputCase> cases;
  for (const uint32_t node_count : {6, 12, 24}) {
    for (const bool is_coded : {false, true}) {
      for (const LimitedResource resource :
           {LimitedResource::kLink, LimitedResource::kInboundLink, LimitedResource::kDisk}) {
        for (const StealTime steal_time :
             {StealTime::kNone, StealTime::kSteady, StealTime::kBursty}) {
          cases.push_back({node_count, is_coded, resource, 0, 1, steal_time});
          for (const size_t count : {1, 2}) {
            for (const uint64_t divisor : {2, 4, 8, 50})
              cases.push_back({node_count, is_coded, resource, count, divisor, steal_time});
          }
        }
      }
    }
  }
  return cases;
}

// These take about an hour. Each prints the pool's share of the healthy nodes' rate in steps of 5
// s. Select some with --gtest_filter and --gtest_also_run_disabled_tests.
INSTANTIATE_TEST_SUITE_P(DISABLED_All, SlowThroughputTable, testing::ValuesIn(ListTableCases()),
                         FormatCaseName);

}  // namespace
}  // namespace hivefs
