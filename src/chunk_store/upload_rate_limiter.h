#pragma once

#include <optional>

#include "async/task.h"
#include "base/mutex.h"
#include "chunk_store/chunk_commands.h"

namespace hivefs {

// Holds the new chunks of all shards that a node leads to the rate that the control leader admits
// (see CopyDebts). Batches pass in the order of their arrival. Thread-safe.
class UploadRateLimiter {
 public:
  // The rate expires unless it is set again, so a pool without a control leader has no limit.
  void SetRate(std::optional<uint64_t> cost_per_second, TimePoint now);
  // True while some node owes over half of the copies that it may.
  bool HasRate(TimePoint now) const;
  // No batch waits for the next seconds. For data that has no time left, such as a replay.
  void SuspendLimit(TimePoint now);
  bool HasRecentBatch(TimePoint now) const;
  // Returns when `command` may be proposed. With the `credit_wait` that preceded it, that takes 4 s
  // at most, even if the rate is then exceeded, because hosts must commit within 10 s.
  Task<> AdmitBatch(const StoreChunksCommand& command, Duration credit_wait);

 private:
  // Returns the value of `admitted_cost_` at which the batch may pass, or nullopt without a limit.
  std::optional<double> EnqueueBatch(uint64_t cost, TimePoint now);
  bool IsAdmitted(double position, TimePoint now);
  // Returns false without a limit.
  bool AdvanceAdmission(TimePoint now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  mutable Mutex mutex_;
  uint64_t cost_per_second_ ABSL_GUARDED_BY(mutex_) = UINT64_MAX;
  TimePoint expiry_time_ ABSL_GUARDED_BY(mutex_) = TimePoint::min();
  TimePoint update_time_ ABSL_GUARDED_BY(mutex_);
  TimePoint batch_time_ ABSL_GUARDED_BY(mutex_) = TimePoint::min();
  TimePoint suspension_end_time_ ABSL_GUARDED_BY(mutex_) = TimePoint::min();
  // Running totals. Their difference is the queue, or the unused allowance if it is negative.
  double enqueued_cost_ ABSL_GUARDED_BY(mutex_) = 0;
  double admitted_cost_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace hivefs
