#pragma once

#include <vector>

#include "async/future.h"

namespace hivefs {

// A condition variable for one loop: while (!condition) co_await notifier.Wait();
class Notifier {
 public:
  // Completes at the next NotifyAll.
  Future<> Wait() {
    if (waiters_.size() == waiters_.capacity()) {
      std::erase_if(waiters_, [](const Promise<>& waiter) { return waiter.IsAbandoned(); });
      waiters_.reserve(2 * waiters_.size());
    }
    return waiters_.emplace_back().GetFuture();
  }

  void NotifyAll() {
    for (const Promise<>& waiter : waiters_) waiter.SetValue();
    waiters_.clear();
  }

 private:
  std::vector<Promise<>> waiters_;
};

}  // namespace hivefs
