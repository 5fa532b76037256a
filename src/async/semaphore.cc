#include "async/semaphore.h"

#include <algorithm>
#include <list>

namespace hivefs {

struct Semaphore::State {
  struct Waiter {
    uint64_t count;
    Promise<Permit> promise;
  };

  uint64_t capacity;
  uint64_t available_count;
  std::list<Waiter> waiters;
};

Semaphore::Permit::Permit(std::shared_ptr<State> state, uint64_t count)
    : state_(std::move(state)), count_(count) {
  state_->available_count -= count_;
}

Semaphore::Permit& Semaphore::Permit::operator=(Permit other) noexcept {
  std::swap(state_, other.state_);
  std::swap(count_, other.count_);
  return *this;
}

Semaphore::Permit::~Permit() {
  if (!state_) return;
  state_->available_count += count_;
  auto& waiters = state_->waiters;
  while (!waiters.empty()) {
    const bool is_abandoned = waiters.front().promise.IsAbandoned();
    if (!is_abandoned && waiters.front().count > state_->available_count) break;
    const State::Waiter waiter = std::move(waiters.front());
    waiters.pop_front();
    if (!is_abandoned) waiter.promise.SetValue(Permit(state_, waiter.count));
  }
}

Semaphore::Semaphore(uint64_t capacity)
    : state_(std::make_shared<State>(State{.capacity = capacity, .available_count = capacity})) {}

Semaphore::~Semaphore() { state_->waiters.clear(); }

Future<Semaphore::Permit> Semaphore::Acquire(uint64_t count) {
  count = std::min(count, state_->capacity);
  if (state_->waiters.empty() && count <= state_->available_count) {
    return MakeReadyFuture(Permit(state_, count));
  }
  state_->waiters.push_back({.count = count});
  return state_->waiters.back().promise.GetFuture();
}

uint64_t Semaphore::GetAvailableCount() const { return state_->available_count; }

}  // namespace hivefs
