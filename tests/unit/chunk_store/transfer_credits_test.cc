#include "chunk_store/transfer_credits.h"

#include <deque>

#include "async/semaphore.h"
#include "async/wait.h"
#include "simulation/simulation_test.h"

namespace hivefs {
namespace {

using TransferCreditsTest = SimulationTest;

TEST_F(TransferCreditsTest, HostsGetEqualRatesWhateverTheirRequestSizesAndCounts) {
  TransferCredits credits(1000);
  std::map<std::string, uint64_t> uploaded_bytes;
  uint64_t in_flight_bytes = 0;
  const auto upload_repeatedly = [&](std::string host_name, uint64_t size) -> Task<> {
    while (true) {
      const TransferCredit credit = *co_await credits.Acquire(host_name, size, 0);
      in_flight_bytes += size;
      EXPECT_LE(in_flight_bytes, 1000);
      co_await SleepFor(1ms);
      in_flight_bytes -= size;
      uploaded_bytes[host_name] += size;
    }
  };
  TaskScope scope;
  for (int count = 0; count < 100; ++count) scope.Spawn(upload_repeatedly("large", 400));
  for (int count = 0; count < 20; ++count) scope.Spawn(upload_repeatedly("small", 100));
  simulator_.RunFor(1s);
  EXPECT_GT(uploaded_bytes["small"], 300'000);
  EXPECT_NEAR(uploaded_bytes["small"], uploaded_bytes["large"], 5000);
}

TEST_F(TransferCreditsTest, SmallRequestOvertakesTheFirstRequestsOfOtherHosts) {
  TransferCredits credits(kMiB);
  std::vector<Future<Result<TransferCredit>>> requests;
  TransferCredit first = TakeValue(Await(credits.Acquire("first", kMiB, 0)));
  while (requests.size() < 100) {
    requests.push_back(credits.Acquire(std::to_string(requests.size()), kMiB, 0));
  }
  const auto small_request = credits.Acquire("bystander", kKiB, 0);
  first.reset();
  EXPECT_OK(Await(small_request));
}

TEST_F(TransferCreditsTest, AHostWithinItsBurstOvertakesReplays) {
  TransferCredits credits(kMiB);
  TransferCredit held = TakeValue(Await(credits.Acquire("first", kMiB, 0)));
  std::vector<Future<Result<TransferCredit>>> replays;
  while (replays.size() < 300) {
    replays.push_back(credits.Acquire(std::to_string(replays.size()), 128 * kKiB, 0, kNoDeadline,
                                      {}, /*replay_deadline=*/GetTime()));
  }
  std::vector<Future<Result<TransferCredit>>> requests;
  while (requests.size() < 8) requests.push_back(credits.Acquire("bystander", 32 * kKiB, 0));
  held.reset();
  for (const auto& request : requests) EXPECT_TRUE(Await(AwaitFor(1s, request)).has_value());
}

TEST_F(TransferCreditsTest, AWriterAndReplaysWithSpareTimeGetEqualRates) {
  TransferCredits credits(4 * kMiB);
  std::map<std::string, int> grant_counts;
  const auto upload_repeatedly = [&](std::string host_name) -> Task<> {
    while (true) {
      std::optional<TimePoint> replay_deadline;
      if (host_name != "writer") replay_deadline = GetTime() + 5s;
      const TransferCredit credit =
          *co_await credits.Acquire(host_name, kMiB / 4, 0, kNoDeadline, {}, replay_deadline);
      ++grant_counts[host_name];
      co_await SleepFor(10ms);
    }
  };
  TaskScope scope;
  for (int count = 0; count < 20; ++count) {
    for (const char* host_name : {"writer", "1", "2", "3", "4"})
      scope.Spawn(upload_repeatedly(host_name));
  }
  simulator_.RunFor(1s);
  for (const auto& [host_name, count] : grant_counts) EXPECT_NEAR(count, 320, 20) << host_name;
}

TEST_F(TransferCreditsTest, OverdueRequestsGetThreeQuartersOfTheBytes) {
  TransferCredits credits(kMiB);
  std::map<bool, int> grant_counts;
  const auto upload_repeatedly = [&](std::string host_name, bool is_overdue) -> Task<> {
    while (true) {
      const TransferCredit credit =
          *co_await credits.Acquire(host_name, kMiB, 0, is_overdue ? GetTime() : kNoDeadline);
      ++grant_counts[is_overdue];
      co_await SleepFor(1ms);
    }
  };
  TaskScope scope;
  for (int count = 0; count < 100; ++count) {
    scope.Spawn(upload_repeatedly("overdue", true));
    scope.Spawn(upload_repeatedly(std::to_string(count), false));
  }
  simulator_.RunFor(1s);
  EXPECT_GT(grant_counts[false], 200);
  EXPECT_NEAR(grant_counts[true], 3 * grant_counts[false], 5);
}

TEST_F(TransferCreditsTest, WindowCoversSlowHostsAndKeepsTheDiskQueueShort) {
  TransferCredits credits(kGiB, 12 * kMiB);
  Semaphore disk(1);
  Duration last_latency{};
  int upload_count = 0;
  const auto upload_repeatedly = [&]() -> Task<> {
    while (true) {
      const TransferCredit credit = *co_await credits.Acquire("host", kMiB, 0);
      co_await SleepFor(
          random_.GenerateDuration(0ms, 100ms));  // The host loads and sends the bytes.
      const TimePoint arrival_time = GetTime();
      const Semaphore::Permit turn = co_await disk.Acquire();
      co_await SleepFor(1ms);
      last_latency = GetTime() - arrival_time;
      credits.RecordUpload(kMiB, last_latency);
      ++upload_count;
    }
  };
  TaskScope scope;
  for (int count = 0; count < 1000; ++count) scope.Spawn(upload_repeatedly());
  simulator_.RunFor(5s);
  EXPECT_GT(upload_count, 4400);
  EXPECT_LT(last_latency, 100ms);
}

// Four leaders share one disk of 1000 MiB/s, behind `path_delay`.
class SharedDiskCreditsTest : public SimulationTest {
 protected:
  void RunUploads(Duration path_delay) {
    std::deque<TransferCredits> leaders;
    Semaphore disk(1);
    const auto upload_repeatedly = [&](TransferCredits& credits) -> Task<> {
      while (true) {
        const TransferCredit credit = *co_await credits.Acquire("host", kMiB, 0);
        const TimePoint arrival_time = GetTime();
        co_await SleepFor(path_delay);
        const Semaphore::Permit turn = co_await disk.Acquire();
        co_await SleepFor(1ms);
        latencies_.push_back(GetTime() - arrival_time);
        credits.RecordUpload(kMiB, latencies_.back());
      }
    };
    TaskScope scope;
    while (leaders.size() < 4) {
      TransferCredits& credits = leaders.emplace_back(kGiB, 12 * kMiB);
      for (int count = 0; count < 500; ++count) scope.Spawn(upload_repeatedly(credits));
    }
    scope.Spawn([&]() -> Task<> {
      for (uint64_t round = 0;; ++round) {
        for (TransferCredits& credits : leaders) credits.SetProbeRound(round);
        co_await SleepFor(4s);
      }
    });
    simulator_.RunFor(30s);
    latencies_.clear();
    simulator_.RunFor(20s);
    std::ranges::sort(latencies_);
  }

  std::vector<Duration> latencies_;
};

TEST_F(SharedDiskCreditsTest, WindowFillsALongPath) {
  RunUploads(150ms);  // The minimum windows would reach 320 MiB/s.
  EXPECT_GT(latencies_.size(), 20 * 850);
  EXPECT_LT(latencies_[latencies_.size() / 2], 220ms);
}

TEST_F(SharedDiskCreditsTest, LeadersDoNotTakeEachOthersQueuesForThePath) {
  RunUploads(0ms);  // The minimum windows queue for 48 ms.
  EXPECT_GT(latencies_.size(), 20 * 900);
  EXPECT_LT(latencies_[latencies_.size() / 2], 75ms);
}

TEST_F(TransferCreditsTest, DefersOnlyWhileSeveralHostsUploadAndWithinHalfOfTheWindow) {
  TransferCredits credits(1000);
  for (int count = 0; count < 2; ++count) EXPECT_OK(Await(credits.Acquire("first", 1, 0)));
  EXPECT_FALSE(credits.TryDefer(1));
  EXPECT_OK(Await(credits.Acquire("second", 1, 0)));
  TransferCredit deferral = credits.TryDefer(500);
  EXPECT_TRUE(deferral);
  EXPECT_FALSE(credits.TryDefer(1));
  deferral.reset();
  EXPECT_TRUE(credits.TryDefer(1));
  simulator_.RunFor(2s);
  EXPECT_FALSE(credits.TryDefer(1));
}

TEST_F(TransferCreditsTest, TheWaitersOfOneShardFailAndNoLongerCount) {
  TransferCredits credits(1000);
  TransferCredit held = TakeValue(Await(credits.Acquire("host", 1000, 0)));
  const auto moved = credits.Acquire("host", 1000, 400, kNoDeadline, ShardId{7});
  const auto remaining = credits.Acquire("host", 1000, 400, kNoDeadline, ShardId{8});
  simulator_.RunFor(3s);
  EXPECT_GT(credits.GetMeanWait(), 1500ms);
  credits.FailWaiters(ShardId{7}, {ErrorCode::kNotLeader, "moved"});
  EXPECT_EQ(Await(moved).status().code(), ErrorCode::kNotLeader);
  held.reset();
  EXPECT_OK(Await(remaining));
  simulator_.RunFor(5s);
  EXPECT_LT(credits.GetMeanWait(), 100ms);
}

TEST_F(TransferCreditsTest, TheMeanWaitEndsWithTheQueue) {
  TransferCredits credits(1000);
  TransferCredit held = TakeValue(Await(credits.Acquire("host", 1000, 0)));
  for (int count = 0; count < 100; ++count) std::ignore = credits.Acquire("host", 1, 0);
  simulator_.RunFor(1s);
  EXPECT_GT(credits.GetMeanWait(), 900ms);
  held.reset();
  simulator_.RunFor(500ms);
  EXPECT_EQ(credits.GetMeanWait(), Duration());
  held = TakeValue(Await(credits.Acquire("host", 1000, 0)));
  const auto next = credits.Acquire("host", 1, 0);
  simulator_.RunFor(10ms);
  EXPECT_LE(credits.GetMeanWait(), 20ms);
}

TEST_F(TransferCreditsTest, BoundsWaitingRequestsAndReclaimsCancelledOnes) {
  TransferCredits credits(1000);
  TransferCredit held = TakeValue(Await(credits.Acquire("host", 1000, 0)));
  std::ignore = credits.Acquire("host", 1000, 1000);
  EXPECT_EQ(Await(credits.Acquire("host", 1, 1)).status().code(), ErrorCode::kUnavailable);
  held.reset();
  EXPECT_OK(Await(credits.Acquire("host", 1000, 0)));
}

}  // namespace
}  // namespace hivefs
