#pragma once

#include <condition_variable>
#include <deque>

#include "base/mutex.h"
#include "base/units.h"

namespace hivefs {

// Limits the large writes in the queue of one block device, behind which every sync and read waits.
// The limit grows while writes take little longer than on the idle device, so a device that needs
// concurrency gets it (journal/decisions/135-disk-queue-depth.md). Thread-safe.
class QueueDepthLimiter {
 public:
  // A write needs a slot from the first size on, and is divided above the second.
  static constexpr uint64_t kMinWriteSize = 256 * kKiB;
  static constexpr uint64_t kMaxWriteSize = 1536 * kKiB;

  // Blocks the calling thread. Callers are served in order.
  void AcquireSlot();
  void ReleaseSlot();
  // The caller holds a slot.
  void RecordWrite(uint64_t byte_count, Duration latency);
  size_t GetSlotCount() const;

 private:
  struct Waiter {
    std::condition_variable wakeup;
    bool has_slot = false;
  };

  void GrantSlots() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  mutable Mutex mutex_;
  std::deque<Waiter*> waiters_ ABSL_GUARDED_BY(mutex_);
  size_t used_slot_count_ ABSL_GUARDED_BY(mutex_) = 0;
  double slot_count_ ABSL_GUARDED_BY(mutex_) = 1;
  Duration min_latency_per_mib_ ABSL_GUARDED_BY(mutex_) = 1s;
};

}  // namespace hivefs
