#pragma once

// Sleeping, deadlines and concurrent waiting. An "awaitable" is a Task or a Future.

#include <absl/cleanup/cleanup.h>

#include <optional>
#include <vector>

#include "async/future.h"
#include "async/task.h"
#include "async/task_scope.h"
#include "base/status.h"

namespace hivefs {

inline Task<> SleepUntil(TimePoint deadline) {
  EventLoop& loop = EventLoop::GetCurrent();
  const Promise<> promise;
  const auto timer = loop.AddTimer(deadline, [promise] { promise.SetValue(); });
  const absl::Cleanup cancel_timer = [&] { loop.CancelTimer(timer); };
  co_await promise.GetFuture();
}

inline Task<> SleepFor(Duration duration) { co_await SleepUntil(GetTime() + duration); }

// Resumes after the callbacks that are already queued on this loop.
inline Future<> YieldToLoop() {
  const Promise<> promise;
  promise.SetValue();
  return promise.GetFuture();
}

// Returns the result of `awaitable` (Unit for void). At `deadline` it destroys the awaitable, which
// cancels a Task, and returns nullopt.
template <typename Awaitable, typename Value = typename Awaitable::Value,
          typename Outcome = std::optional<std::conditional_t<std::is_void_v<Value>, Unit, Value>>>
Task<Outcome> AwaitUntil(TimePoint deadline, Awaitable awaitable) {
  // The outcome is not the promise's value, so that a result that ties with the deadline is kept.
  Outcome outcome;
  const Promise<> finished;
  TaskScope scope;
  scope.Spawn([&outcome, &finished, awaitable = std::move(awaitable)]() mutable -> Task<> {
    if constexpr (std::is_void_v<Value>) {
      co_await awaitable;
      outcome.emplace();
    } else {
      outcome.emplace(co_await awaitable);
    }
    finished.SetValue();
  });
  if (outcome) co_return std::move(outcome);
  if (deadline != kNoDeadline) {
    scope.Spawn([&]() -> Task<> {
      co_await SleepUntil(deadline);
      finished.SetValue();
    });
  }
  co_await finished.GetFuture();
  co_return std::move(outcome);
}

template <typename Awaitable>
auto AwaitFor(Duration timeout, Awaitable awaitable) {
  return AwaitUntil(GetTime() + timeout, std::move(awaitable));
}

// Runs `tasks` concurrently, and returns their results in order.
template <typename T>
Task<std::vector<T>> AwaitAll(std::vector<Task<T>> tasks) {
  std::vector<Future<T>> futures;
  futures.reserve(tasks.size());
  TaskScope scope;
  for (Task<T>& task : tasks) {
    const Promise<T> promise;
    futures.push_back(promise.GetFuture());
    scope.Spawn([](Task<T> owned, Promise<T> result) -> Task<> { result.SetValue(co_await owned); }(
                                                         std::move(task), promise));
  }
  std::vector<T> results;
  results.reserve(futures.size());
  for (const Future<T>& future : futures) results.push_back(co_await future);
  co_return std::move(results);
}

inline Task<> AwaitAll(std::vector<Task<>> tasks) {
  std::vector<Task<Unit>> unit_tasks;
  unit_tasks.reserve(tasks.size());
  for (Task<>& task : tasks) {
    unit_tasks.push_back([](Task<> owned) -> Task<Unit> {
      co_await owned;
      co_return Unit{};
    }(std::move(task)));
  }
  co_await AwaitAll(std::move(unit_tasks));
}

// Runs all `tasks` concurrently to completion, and returns the first error in their order.
inline Task<Status> AwaitAllOk(std::vector<Task<Status>> tasks) {
  for (const Status& status : co_await AwaitAll(std::move(tasks))) {
    if (!status.ok()) co_return status;
  }
  co_return Status();
}

}  // namespace hivefs
