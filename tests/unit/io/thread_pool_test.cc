#include "io/thread_pool.h"

#include <gtest/gtest.h>
#include <pthread.h>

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

// No thread can start while an object exists, because no stack of that size can be mapped.
class ThreadStartFailure {
 public:
  ThreadStartFailure() {
    pthread_getattr_default_np(&original_);
    pthread_attr_t attributes;
    pthread_attr_init(&attributes);
    pthread_attr_setstacksize(&attributes, size_t{1} << 60);
    pthread_setattr_default_np(&attributes);
    pthread_attr_destroy(&attributes);
  }
  ~ThreadStartFailure() {
    pthread_setattr_default_np(&original_);
    pthread_attr_destroy(&original_);
  }

 private:
  pthread_attr_t original_{};
};

TEST(ThreadPoolTest, UsesItsOtherThreadsIfNoneCanStart) {
  ThreadPool pool("test", 4);
  std::promise<void> release;
  pool.Post([released = release.get_future().share()] { released.wait(); });
  const ThreadStartFailure failure;
  EXPECT_NO_THROW(pool.Post([] {}));
  release.set_value();
  EXPECT_TRUE(RunsCallback(pool));
}

TEST(ThreadPoolTest, RetriesTheStartOfItsFirstThread) {
  ThreadPool pool("test", 1);
  std::optional<ThreadStartFailure> failure;
  const std::jthread recovery([&](const std::stop_token& stop) {
    while (pool.GetWorkCount() == 0 && !stop.stop_requested()) std::this_thread::sleep_for(1ms);
    failure.reset();
  });
  failure.emplace();
  EXPECT_TRUE(RunsCallback(pool));
}

}  // namespace
}  // namespace hivefs
