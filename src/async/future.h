#pragma once

#include <coroutine>
#include <memory>
#include <optional>
#include <utility>

#include "async/event_loop.h"

namespace hivefs {

// The value of a Future that only signals completion.
struct Unit {};

namespace internal {

// Only `loop` accesses the other fields.
template <typename T>
struct FutureState {
  void Complete(T&& result) {
    if (value) return;
    value.emplace(std::move(result));
    if (waiter) std::exchange(waiter, nullptr).resume();
  }

  EventLoop* loop = &EventLoop::GetCurrent();
  std::optional<T> value;
  std::coroutine_handle<> waiter;
};

}  // namespace internal

// The result of an operation that has already started. It is awaited at most once, on the loop that
// created its Promise. Destroying it discards the result and does not stop the operation.
template <typename T = Unit>
class [[nodiscard]] Future {
 public:
  using Value = T;

  explicit Future(std::shared_ptr<internal::FutureState<T>> state) : state_(std::move(state)) {}

  auto operator co_await() const {
    struct Awaiter {
      ~Awaiter() { state->waiter = nullptr; }
      bool await_ready() const { return state->value.has_value(); }
      void await_suspend(std::coroutine_handle<> waiter) {
        HIVEFS_CHECK(!state->waiter, "a Future has two waiters");
        state->waiter = waiter;
      }
      T await_resume() { return std::move(*state->value); }

      std::shared_ptr<internal::FutureState<T>> state;
    };
    return Awaiter{state_};
  }

 private:
  std::shared_ptr<internal::FutureState<T>> state_;
};

// The producer of a Future. It is created on the consumer's loop; copies work on any thread. If no
// copy sets a value, the consumer waits until it is cancelled.
template <typename T = Unit>
class Promise {
 public:
  Future<T> GetFuture() const { return Future<T>(state_); }

  // The first value wins. The waiter resumes from its loop's queue, never inside this call.
  void SetValue(T value = T{}) const {
    if constexpr (std::is_same_v<T, Unit>) {
      // With no captured value, the callback fits in a Callback without an allocation.
      state_->loop->Post([state = state_] { state->Complete(Unit{}); });
    } else {
      state_->loop->Post([state = state_, value = std::move(value)]() mutable {
        state->Complete(std::move(value));
      });
    }
  }

  // True if neither a Future nor another copy of this Promise exists.
  bool IsAbandoned() const { return state_.use_count() == 1; }

 private:
  std::shared_ptr<internal::FutureState<T>> state_ = std::make_shared<internal::FutureState<T>>();
};

template <typename T>
Future<T> MakeReadyFuture(T value) {
  auto state = std::make_shared<internal::FutureState<T>>();
  state->value.emplace(std::move(value));
  return Future<T>(std::move(state));
}

}  // namespace hivefs
