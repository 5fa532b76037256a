#include "io/queue_depth_limiter.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>

namespace hivefs {
namespace {

TEST(QueueDepthLimiterTest, AdmitsAWaiterOnlyAfterWritesThatDidNotQueue) {
  constexpr Duration kIdleLatency = 5ms;  // Longer than the permitted queue delay.
  QueueDepthLimiter limiter;
  const auto record_writes = [&](Duration latency) {
    for (int index = 0; index < 100; ++index) limiter.RecordWrite(kMiB, latency);
  };
  limiter.AcquireSlot();
  record_writes(kIdleLatency);
  EXPECT_EQ(limiter.GetSlotCount(), 1) << "the limit grew with no waiter";

  std::atomic<bool> is_admitted = false;
  std::thread waiter([&] {
    limiter.AcquireSlot();
    is_admitted = true;
    limiter.ReleaseSlot();
  });
  std::this_thread::sleep_for(20ms);
  record_writes(2 * kIdleLatency);
  EXPECT_EQ(limiter.GetSlotCount(), 1);
  EXPECT_FALSE(is_admitted);

  while (!is_admitted) record_writes(kIdleLatency);
  waiter.join();
  EXPECT_EQ(limiter.GetSlotCount(), 2);
  record_writes(2 * kIdleLatency);
  EXPECT_EQ(limiter.GetSlotCount(), 1);
}

}  // namespace
}  // namespace hivefs
