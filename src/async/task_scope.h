#pragma once

#include <concepts>
#include <coroutine>
#include <list>
#include <memory>
#include <type_traits>

#include "async/future.h"
#include "async/task.h"

namespace hivefs {

// Owns background tasks, and cancels those that remain when it is destroyed. Declare it as the last
// member, so that tasks are destroyed before the state that they use. A task must not destroy or
// cancel its own scope.
class TaskScope {
 public:
  TaskScope() = default;
  TaskScope(const TaskScope&) = delete;
  TaskScope& operator=(const TaskScope&) = delete;
  ~TaskScope() { CancelAll(); }

  // Runs `task` inline until it first suspends.
  void Spawn(Task<> task);

  // The same for a coroutine lambda, whose captures stay alive until it finishes.
  template <std::invocable Function>
  void Spawn(Function function) {
    Spawn([](Function owned) -> Task<> { co_await owned(); }(std::move(function)));
  }

  // Runs the coroutine `function` in this scope, on its loop. Callable from any loop while the
  // scope exists. The Future, of Unit for a Task<void>, stays pending if the task is cancelled.
  template <std::invocable Function>
  auto Submit(Function function) {
    using Value = typename std::invoke_result_t<Function>::Value;
    const Promise<std::conditional_t<std::is_void_v<Value>, Unit, Value>> promise;
    auto run = [promise, function = std::move(function)]() mutable -> Task<> {
      if constexpr (std::is_void_v<Value>) {
        co_await function();
        promise.SetValue();
      } else {
        promise.SetValue(co_await function());
      }
    };
    loop_.Post([this, tasks = std::weak_ptr(tasks_), run = std::move(run)]() mutable {
      if (!tasks.expired()) Spawn(std::move(run));
    });
    return promise.GetFuture();
  }

  // Destroys all tasks, newest first. The scope remains usable.
  void CancelAll();

  size_t size() const { return tasks_->size(); }
  EventLoop& loop() const { return loop_; }

 private:
  using TaskList = std::list<std::coroutine_handle<>>;

  EventLoop& loop_ = EventLoop::GetCurrent();
  const std::shared_ptr<TaskList> tasks_ = std::make_shared<TaskList>();
};

}  // namespace hivefs
