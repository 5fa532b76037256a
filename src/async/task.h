#pragma once

#include <coroutine>
#include <exception>
#include <optional>
#include <utility>

namespace hivefs {
namespace internal {

template <typename T>
struct TaskValue {
  void return_value(T result) { value.emplace(std::move(result)); }
  T TakeResult() { return std::move(*value); }
  std::optional<T> value;
};

template <>
struct TaskValue<void> {
  void return_void() {}
  void TakeResult() {}
};

}  // namespace internal

// A coroutine that starts when it is awaited or spawned, and stays on that event loop.
//
// Destroying a suspended Task cancels it: its locals are destroyed and it never resumes. So state
// that spans a co_await is restored by destructors. A reference parameter is safe only if the
// caller awaits the task in the same expression; a spawned task takes its parameters by value.
template <typename T = void>
class [[nodiscard]] Task {
 public:
  using Value = T;

  struct promise_type : internal::TaskValue<T> {
    struct FinalAwaiter : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> handle) noexcept {
        return handle.promise().continuation;
      }
    };

    Task get_return_object() {
      return Task(std::coroutine_handle<promise_type>::from_promise(*this));
    }
    std::suspend_always initial_suspend() noexcept { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    void unhandled_exception() { std::terminate(); }

    std::coroutine_handle<> continuation;

    // Prevents aggregate initialization from the coroutine's arguments.
    promise_type() = default;
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, nullptr)) {}
  Task& operator=(Task other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) handle_.destroy();
  }

  bool await_ready() const noexcept { return false; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> continuation) noexcept {
    handle_.promise().continuation = continuation;
    return handle_;
  }
  T await_resume() { return handle_.promise().TakeResult(); }

 private:
  explicit Task(std::coroutine_handle<promise_type> handle) : handle_(handle) {}

  std::coroutine_handle<promise_type> handle_;
};

}  // namespace hivefs
