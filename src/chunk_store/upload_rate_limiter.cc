#include "chunk_store/upload_rate_limiter.h"

#include <algorithm>

#include "async/wait.h"
#include "protocol/upload_cost.h"

namespace hivefs {
namespace {

constexpr Duration kRateLifetime = 12s;  // Two polls that wait for a silent node.
constexpr Duration kMaxUploadBurst = 500ms;
constexpr Duration kMaxAdmissionWait = 4s;
constexpr Duration kLimitSuspension = 2s;
constexpr Duration kRecentBatchAge = 2s;
constexpr Duration kAdmissionPollInterval = 10ms;

double GetAdmittedCost(uint64_t cost_per_second, std::chrono::duration<double> duration) {
  return static_cast<double>(cost_per_second) * duration.count();
}

}  // namespace

void UploadRateLimiter::SetRate(std::optional<uint64_t> cost_per_second, TimePoint now) {
  const MutexLock lock(mutex_);
  AdvanceAdmission(now);
  cost_per_second_ = cost_per_second.value_or(UINT64_MAX);
  expiry_time_ = cost_per_second ? now + kRateLifetime : TimePoint::min();
}

bool UploadRateLimiter::HasRate(TimePoint now) const {
  const MutexLock lock(mutex_);
  return now < expiry_time_;
}

void UploadRateLimiter::SuspendLimit(TimePoint now) {
  const MutexLock lock(mutex_);
  suspension_end_time_ = now + kLimitSuspension;
}

bool UploadRateLimiter::HasRecentBatch(TimePoint now) const {
  const MutexLock lock(mutex_);
  return now < batch_time_ + kRecentBatchAge;
}

Task<> UploadRateLimiter::AdmitBatch(const StoreChunksCommand& command, Duration credit_wait) {
  uint64_t cost = 0;
  for (const StoredChunkHeader& chunk : command.chunks)
    cost += GetUploadCost(chunk.descriptor.size, 1);
  const TimePoint deadline = GetTime() + kMaxAdmissionWait - credit_wait;
  const std::optional<double> position = EnqueueBatch(cost, GetTime());
  while (position && !IsAdmitted(*position, GetTime()) && GetTime() < deadline)
    co_await SleepFor(kAdmissionPollInterval);
}

std::optional<double> UploadRateLimiter::EnqueueBatch(uint64_t cost, TimePoint now) {
  const MutexLock lock(mutex_);
  batch_time_ = now;
  if (!AdvanceAdmission(now)) return std::nullopt;
  // Batches that have passed at their deadline delay no later one.
  const double position = std::min(
      enqueued_cost_, admitted_cost_ + GetAdmittedCost(cost_per_second_, kMaxAdmissionWait));
  enqueued_cost_ = position + static_cast<double>(cost);
  return position;
}

bool UploadRateLimiter::IsAdmitted(double position, TimePoint now) {
  const MutexLock lock(mutex_);
  return !AdvanceAdmission(now) || admitted_cost_ >= position;
}

bool UploadRateLimiter::AdvanceAdmission(TimePoint now) {
  const Duration elapsed = std::max(now - update_time_, Duration::zero());
  update_time_ += elapsed;
  if (now >= expiry_time_ || now < suspension_end_time_ || cost_per_second_ == UINT64_MAX) {
    admitted_cost_ = enqueued_cost_;
    return false;
  }
  admitted_cost_ = std::min(admitted_cost_ + GetAdmittedCost(cost_per_second_, elapsed),
                            enqueued_cost_ + GetAdmittedCost(cost_per_second_, kMaxUploadBurst));
  return true;
}

}  // namespace hivefs
