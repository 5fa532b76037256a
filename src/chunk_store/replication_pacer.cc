#include "chunk_store/replication_pacer.h"

#include <spdlog/spdlog.h>

#include "async/wait.h"
#include "protocol/upload_cost.h"

namespace hivefs {
namespace {

// However slow a follower is, entries pass at these fractions of the recent and of the peak rate.
constexpr uint64_t kRecentRateDivisor = 2;
constexpr uint64_t kPeakRateDivisor = 8;
constexpr Duration kPeakWindow = 5min;
constexpr Duration kPollInterval = 2ms;
constexpr Duration kWarningInterval = 1min;

}  // namespace

ReplicationPacer::ReplicationPacer(Replica& replica)
    : replica_(replica), cost_per_second_(1s), peak_cost_per_second_(kPeakWindow) {}

Task<> ReplicationPacer::AdmitEntry(uint64_t byte_count, uint64_t chunk_count) {
  const Semaphore::Permit lock = co_await mutex_.Acquire();
  while (const NodeId follower = replica_.FindLaggingFollower()) {
    const TimePoint now = GetTime();
    const uint64_t recent_floor = cost_per_second_.GetSum(now) / kRecentRateDivisor;
    const uint64_t peak_floor = peak_cost_per_second_.GetSum(now) / kPeakRateDivisor;
    const std::chrono::duration<double> elapsed = now - last_admission_time_;
    if (elapsed * std::max(recent_floor, peak_floor) >= last_cost_ * 1s) break;
    if (recent_floor < peak_floor && now >= next_warning_time_) {
      next_warning_time_ = now + kWarningInterval;
      spdlog::warn("uploads to shard {} wait for slow node {}", replica_.GetShardId(), follower);
    }
    co_await SleepFor(kPollInterval);
  }
  last_cost_ = GetUploadCost(byte_count, chunk_count);
  last_admission_time_ = GetTime();
  cost_per_second_.AddTerm(last_cost_, last_admission_time_);
  peak_cost_per_second_.RaiseSum(cost_per_second_.GetSum(last_admission_time_),
                                 last_admission_time_);
}

}  // namespace hivefs
