#pragma once

#include <algorithm>

#include "base/mutex.h"
#include "base/units.h"

namespace hivefs {

// The bytes of repairs that a node has in flight. Repaired bytes share their links and disks with
// the log and with probes, so the window grows only while a batch takes little longer than it does
// without a queue. Thread-safe.
class RepairWindow {
 public:
  static constexpr uint64_t kBatchBytes = 2 * kMiB;

  explicit RepairWindow(uint64_t max_bytes) : max_bytes_(std::max(max_bytes, kBatchBytes)) {}

  uint64_t GetBytes(uint64_t min_bytes) {
    const MutexLock lock(mutex_);
    bytes_ = std::min(std::max(bytes_, min_bytes), max_bytes_);
    is_minimal_ = bytes_ <= min_bytes;
    return bytes_;
  }

  // The times enclose the fetch and the sync of a batch. The target latency exceeds that without a
  // queue by `queue_delay`, or by half. One window of batches scales the window by the ratio of the
  // target to their latency, and at most doubles it.
  void RecordBatch(uint64_t byte_count, TimePoint start_time, TimePoint end_time,
                   Duration queue_delay) {
    const Duration latency = end_time - start_time;
    const MutexLock lock(mutex_);
    if (start_time > std::exchange(last_batch_time_, end_time) + kRetention) {
      bytes_ = kBatchBytes;
      base_latency_ = latency;
    }
    if (byte_count >= kBatchBytes / 2) base_latency_ = std::min(base_latency_, latency);
    // The queue of a minimal window is that of other work, or the disk has become slower.
    if (is_minimal_ && latency > base_latency_) base_latency_ += (latency - base_latency_) / 8;
    const Duration target = base_latency_ + std::max(queue_delay, base_latency_ / 2);
    const uint64_t next_bytes = byte_count * (target / 1us) / (std::max(latency, target / 2) / 1us);
    bytes_ = std::max(bytes_ + next_bytes, byte_count + kBatchBytes) - byte_count;
  }

 private:
  static constexpr Duration kRetention = 5s;  // A longer pause starts a new measurement.

  const uint64_t max_bytes_;
  Mutex mutex_;
  uint64_t bytes_ ABSL_GUARDED_BY(mutex_) = kBatchBytes;
  bool is_minimal_ ABSL_GUARDED_BY(mutex_) = true;
  Duration base_latency_ ABSL_GUARDED_BY(mutex_){};
  TimePoint last_batch_time_ ABSL_GUARDED_BY(mutex_) = TimePoint::min();
};

}  // namespace hivefs
