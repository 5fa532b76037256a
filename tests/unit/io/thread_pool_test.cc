#include "io/thread_pool.h"

#include <gtest/gtest.h>

#include <future>

namespace hivefs {
namespace {

bool RunsCallback(ThreadPool& pool) {
  const auto started = std::make_shared<std::promise<void>>();
  const std::future<void> future = started->get_future();
  pool.Post([started] { started->set_value(); });
  return future.wait_for(30s) == std::future_status::ready;
}

TEST(ThreadPoolTest, StartsAThreadAfterTheIdleOnesHaveEnded) {
  ThreadPool pool("test", 1);
  EXPECT_TRUE(RunsCallback(pool));
  std::this_thread::sleep_for(2200ms);
  EXPECT_TRUE(RunsCallback(pool));
}

TEST(ThreadPoolTest, AddsThreadsWhileCallbacksAreBlocked) {
  ThreadPool pool("test", 2, ThreadPool::StallPolicy::kAddThread);
  std::promise<void> release;
  const std::shared_future<void> released = release.get_future();
  for (int index = 0; index < 10; ++index) pool.Post([released] { released.wait(); });
  EXPECT_TRUE(RunsCallback(pool));
  EXPECT_GE(pool.GetWorkCount(), 10);
  release.set_value();
}

}  // namespace
}  // namespace hivefs
