#include <csignal>
#include <latch>

#include "io/linux_event_loop.h"
#include "unit/io/linux_test.h"

namespace hivefs {
namespace {

using LinuxEnvironmentTest = LinuxTest;

TEST_F(LinuxEnvironmentTest, TimersFireInOrderUnlessCancelled) {
  RunOnLinux({}, [](Environment&) -> Task<> {
    EventLoop& loop = EventLoop::GetCurrent();
    const TimePoint start_time = GetTime();
    std::string order;
    loop.AddTimer(start_time + 20ms, [&] { order += 'b'; });
    loop.AddTimer(start_time + 10ms, [&] { order += 'a'; });
    loop.CancelTimer(loop.AddTimer(start_time + 5ms, [&] { order += 'x'; }));
    co_await SleepUntil(start_time + 30ms);
    EXPECT_EQ(order, "ab");
    EXPECT_GE(GetTime() - start_time, 30ms);
  });
}

TEST_F(LinuxEnvironmentTest, NoWakeupIsLostBetweenThreads) {
  RunOnLinux({.loop_count = 2}, [](Environment& environment) -> Task<> {
    for (int index = 0; index < 2000; ++index) {
      const Promise<int> promise;
      environment.GetLoops()[1]->Post([=] { promise.SetValue(index); });
      EXPECT_EQ(co_await promise.GetFuture(), index);
      EXPECT_EQ(co_await environment.RunOnWorker([=] { return index; }), index);
    }
  });
}

// Each blocked iteration makes the next wakeups use the timer.
TEST_F(LinuxEnvironmentTest, NoWakeupIsLostAfterALateOne) {
  RunOnLinux({}, [](Environment& environment) -> Task<> {
    LinuxEventLoop& loop = LinuxEventLoop::GetCurrent();
    for (int index = 0; index < 500; ++index) {
      const Promise<int> promise;
      environment.PostWork([=, &loop] { loop.PostBeforeSleep([=] { promise.SetValue(index); }); });
      if (index % 50 == 0) usleep(5000);
      EXPECT_EQ(co_await promise.GetFuture(), index);
    }
  });
}

TEST_F(LinuxEnvironmentTest, BusyCallbacksDoNotStarveTimers) {
  RunOnLinux({}, [](Environment&) -> Task<> {
    const auto yield_forever = []() -> Task<> {
      while (true) co_await YieldToLoop();
    };
    EXPECT_FALSE(co_await AwaitFor(5ms, yield_forever()));
  });
}

TEST_F(LinuxEnvironmentTest, DeliversStopSignal) {
  RunOnLinux({}, [](LinuxEnvironment& environment) -> Task<> {
    const Future<int> signal = environment.WaitForStopSignal();
    EXPECT_EQ(raise(SIGTERM), 0);
    EXPECT_EQ(co_await signal, SIGTERM);
  });
}

TEST_F(LinuxEnvironmentTest, KeyValueStoreAppliesBatchesAndReopens) {
  RunOnLinux({}, [this](Environment& environment) -> Task<> {
    auto store = TakeValue(environment.OpenKeyValueStore(GetPath("store"), {}));
    store->Write({.values = {{"a", "1"}, {"b", "2"}, {"c", "3"}, {"d", "4"}, {"e", "5"}}});
    store->Write({.deleted_ranges = {{"a", "c"}}, .values = {{"b", "6"}, {"d", std::nullopt}}});
    TakeValue(co_await store->Flush());
    TakeValue(co_await store->Compact());
    EXPECT_FALSE(environment.OpenKeyValueStore(GetPath("store"), {}).ok());
    store.reset();

    store = TakeValue(environment.OpenKeyValueStore(GetPath("store"), {}));
    EXPECT_EQ(store->Get("a"), std::nullopt);
    std::string contents;
    for (auto cursor = store->Scan("a", "e"); cursor->IsValid(); cursor->Next()) {
      store->Write({.values = {{"c", "7"}}});
      contents.append(cursor->key()).append(cursor->value());
    }
    EXPECT_EQ(contents, "b6c3");
  });
}

TEST_F(LinuxEnvironmentTest, KeyValueStoreAppliesConcurrentBatchesWithRangeDeletions) {
  RunOnLinux({.worker_count = 4}, [this](Environment& environment) -> Task<> {
    const auto store = TakeValue(environment.OpenKeyValueStore(GetPath("store"), {}));
    std::vector<Future<int>> mismatch_counts;
    for (const std::string prefix : {"a", "b", "c", "d"}) {
      mismatch_counts.push_back(environment.RunOnWorker([&store, prefix] {
        int mismatch_count = 0;
        for (int index = 0; index < 500; ++index) {
          const std::string value = std::to_string(index);
          store->Write(
              {.deleted_ranges = {{prefix, prefix + "z"}}, .values = {{prefix + "k", value}}});
          if (index % 50 == 0 && store->Get(prefix + "k") != value) ++mismatch_count;
        }
        return mismatch_count;
      }));
    }
    for (const Future<int>& count : mismatch_counts) EXPECT_EQ(co_await count, 0);
  });
}

// Each chain of callbacks moves between the loops through posts, timers and disk reads.
TEST_F(LinuxTest, LoopsThatShareThreadsLoseNoWakeupAndNeverOverlap) {
  RunOnLinux(
      {.loop_count = 3, .network_loop_count = 3}, [this](Environment& environment) -> Task<> {
        std::vector<EventLoop*> loops(environment.GetLoops().begin(), environment.GetLoops().end());
        std::ranges::copy(environment.GetNetworkLoops(), std::back_inserter(loops));
        const auto file =
            TakeValue(co_await environment.GetDisk().OpenFile(GetPath("file"), {.create = true}));
        TakeValue(co_await file->Write(0, {Buffer::CopyFrom("x")}));
        std::vector<std::unique_ptr<TaskScope>> scopes(loops.size());
        std::vector<std::atomic<bool>> is_running(loops.size());
        std::function<void(int, Promise<>)> post_step = [&](int step_count, const Promise<>& done) {
          if (step_count == 0) {
            EventLoop::GetCurrent().Post([done] { done.SetValue(); });
            return;
          }
          const size_t index = GenerateRandom() % loops.size();
          loops[index]->Post([&, index, step_count, done] {
            EXPECT_TRUE(loops[index]->IsCurrent());
            EXPECT_FALSE(is_running[index].exchange(true));
            if (!scopes[index]) scopes[index] = std::make_unique<TaskScope>();
            scopes[index]->Spawn([&, step_count, done]() -> Task<> {
              if (step_count % 13 == 0) std::this_thread::sleep_for(150us);  // Ends the time slice.
              if (step_count % 17 == 0) co_await SleepFor(20us);
              if (step_count % 19 == 0) TakeValue(co_await file->Read(0, 1));
              post_step(step_count - 1, done);
            });
            is_running[index] = false;
          });
        };
        for (int round = 0; round < 60; ++round) {
          const std::vector<Promise<>> chains(1 + (round % 6));
          for (const Promise<>& chain : chains) post_step(100, chain);
          for (const Promise<>& chain : chains) co_await chain.GetFuture();
        }
      });
}

TEST_F(LinuxTest, BlockedLoopsDoNotStallTheTimersOfAnotherLoop) {
  constexpr size_t kLoopCount = 3;
  std::latch all_running(kLoopCount);
  RunOnLinux({.network_loop_count = kLoopCount}, [&](Environment& environment) -> Task<> {
    const auto loops = environment.GetNetworkLoops();
    const std::vector<Promise<>> results(kLoopCount);
    for (size_t index = 0; index < kLoopCount; ++index) {
      loops[index]->Post([&, index] {
        loops[index]->AddTimer(GetTime() + Duration(20ms * index), [&, result = results[index]] {
          all_running.arrive_and_wait();
          result.SetValue();
        });
      });
    }
    for (const Promise<>& result : results) co_await result.GetFuture();
  });
}

}  // namespace
}  // namespace hivefs
