#pragma once

#include <algorithm>

#include "async/wait.h"

namespace hivefs {

// Divides long work on a loop into steps. A yield lasts one turn of the loop, so steps of a fixed
// size would starve on a saturated one. Here a step gets about a quarter of the time that it has
// waited.
class YieldBudget {
 public:
  // `cost` is the estimated duration of the work since the previous call, for a simulated clock.
  Task<> ChargeWork(Duration cost) {
    remaining_ -= cost;
    const TimePoint start_time = GetTime();
    // Underestimated steps would lengthen the waits, and so the steps, of each other.
    if (remaining_ > 0s && start_time < step_deadline_) co_return;
    co_await YieldToLoop();
    remaining_ = std::clamp((GetTime() - start_time) / 4, kMinStep, kMaxStep);
    step_deadline_ = GetTime() + remaining_;
  }

 private:
  static constexpr Duration kMinStep = 250us;
  static constexpr Duration kMaxStep = 100ms;

  Duration remaining_ = kMinStep;
  TimePoint step_deadline_ = GetTime() + kMinStep;
};

}  // namespace hivefs
