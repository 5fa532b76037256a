#include "async/notifier.h"
#include "async/semaphore.h"
#include "simulation/simulation_test.h"

namespace hivefs {
namespace {

class AsyncTest : public SimulationTest {};

template <typename T>
Task<T> ReturnAfter(Duration delay, T value) {
  co_await SleepFor(delay);
  co_return value;
}

TEST_F(AsyncTest, PromiseKeepsItsFirstValue) {
  const Promise<int> promise;
  promise.SetValue(1);
  promise.SetValue(2);
  simulator_.RunFor(1ms);
  EXPECT_EQ(Await(promise.GetFuture()), 1);
}

TEST_F(AsyncTest, AwaitForReturnsTheResultOrTimesOut) {
  EXPECT_EQ(Await(AwaitFor(2s, ReturnAfter(1s, 7))), 7);
  const TimePoint start = GetTime();
  EXPECT_EQ(Await(AwaitFor(1s, ReturnAfter(5s, 7))), std::nullopt);
  EXPECT_EQ((GetTime() - start) / 1ms, 1000);
}

TEST_F(AsyncTest, CancelledTaskRunsDestructorsAndNeverResumes) {
  std::string events;
  TaskScope scope;
  scope.Spawn([&]() -> Task<> {
    const absl::Cleanup record_destruction = [&] { events += "destroyed"; };
    co_await SleepFor(1s);
    events += "resumed";
  });
  scope.CancelAll();
  simulator_.RunFor(2s);
  EXPECT_EQ(events, "destroyed");
}

TEST_F(AsyncTest, AwaitAllRunsConcurrentlyAndKeepsTheOrder) {
  std::vector<Task<int>> tasks;
  for (const int seconds : {3, 1, 2}) tasks.push_back(ReturnAfter(seconds * 1s, seconds));
  const TimePoint start = GetTime();
  EXPECT_EQ(Await(AwaitAll(std::move(tasks))), (std::vector{3, 1, 2}));
  EXPECT_EQ((GetTime() - start) / 1s, 3);
}

TEST_F(AsyncTest, AwaitAllOkReturnsTheFirstErrorInTaskOrder) {
  std::vector<Task<Status>> tasks;
  tasks.push_back(ReturnAfter(1s, Status()));
  tasks.push_back(ReturnAfter(3s, Status::FromErrno(ENOENT)));
  tasks.push_back(ReturnAfter(2s, Status::FromErrno(EBUSY)));
  EXPECT_EQ(Await(AwaitAllOk(std::move(tasks))).ToErrno(), ENOENT);
}

TEST_F(AsyncTest, SubmitRunsOnTheLoopOfTheScope) {
  SimulatedProcess& process = simulator_.AddProcess("other");
  EXPECT_TRUE(Await(process.Emplace<TaskScope>().Submit(
      [&]() -> Task<bool> { co_return process.main_loop().IsCurrent(); })));
}

TEST_F(AsyncTest, SubmitToADestroyedScopeStaysPending) {
  auto future = TaskScope().Submit([] { return ReturnAfter(0s, 1); });
  EXPECT_EQ(Await(AwaitFor(1s, std::move(future))), std::nullopt);
}

TEST_F(AsyncTest, NotifierWakesOnlyEarlierWaiters) {
  Notifier notifier;
  const Future<> earlier = notifier.Wait();
  notifier.NotifyAll();
  EXPECT_FALSE(Await(AwaitFor(1s, notifier.Wait())));
  EXPECT_TRUE(Await(AwaitFor(1s, earlier)));
}

TEST_F(AsyncTest, SemaphoreServesWaitersInOrder) {
  Semaphore semaphore(4);
  std::vector<int> order;
  TaskScope scope;
  for (const int count : {3, 9, 1}) {
    scope.Spawn([&, count]() -> Task<> {
      const Semaphore::Permit permit = co_await semaphore.Acquire(count);
      order.push_back(count);
      co_await SleepFor(1s);
    });
  }
  simulator_.RunFor(5s);
  EXPECT_EQ(order, (std::vector{3, 9, 1}));
  EXPECT_EQ(semaphore.GetAvailableCount(), 4);
}

TEST_F(AsyncTest, CancelledSemaphoreWaiterTakesNoUnits) {
  Semaphore semaphore(1);
  Semaphore::Permit permit = Await(semaphore.Acquire());
  EXPECT_FALSE(Await(AwaitFor(1s, semaphore.Acquire())));
  permit = {};
  EXPECT_EQ(semaphore.GetAvailableCount(), 1);
}

}  // namespace
}  // namespace hivefs
