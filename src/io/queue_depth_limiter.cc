#include "io/queue_depth_limiter.h"

#include <algorithm>

namespace hivefs {
namespace {

constexpr Duration kTargetQueueDelay = 500us;
// The limit is stable when one write in five misses the target.
constexpr double kIncrement = 1.0 / 16;
constexpr double kDecrement = 4 * kIncrement;

}  // namespace

void QueueDepthLimiter::AcquireSlot() {
  Waiter waiter;
  const MutexLock lock(mutex_);
  waiters_.push_back(&waiter);
  GrantSlots();
  while (!waiter.has_slot) mutex_.Wait(waiter.wakeup);
}

void QueueDepthLimiter::ReleaseSlot() {
  const MutexLock lock(mutex_);
  --used_slot_count_;
  GrantSlots();
}

void QueueDepthLimiter::RecordWrite(uint64_t byte_count, Duration latency) {
  const MutexLock lock(mutex_);
  min_latency_per_mib_ = std::min<Duration>(min_latency_per_mib_, latency * kMiB / byte_count);
  if (latency > (min_latency_per_mib_ * byte_count / kMiB) + kTargetQueueDelay) {
    slot_count_ = std::max(slot_count_ - kDecrement, 1.0);
  } else if (!waiters_.empty()) {
    slot_count_ += kIncrement;
    GrantSlots();
  }
}

size_t QueueDepthLimiter::GetSlotCount() const {
  const MutexLock lock(mutex_);
  return static_cast<size_t>(slot_count_);
}

void QueueDepthLimiter::GrantSlots() {
  for (; !waiters_.empty() && used_slot_count_ < static_cast<size_t>(slot_count_);
       waiters_.pop_front()) {
    ++used_slot_count_;
    waiters_.front()->has_slot = true;
    waiters_.front()->wakeup.notify_one();
  }
}

}  // namespace hivefs
