#pragma once

#include <algorithm>

#include "async/wait.h"

namespace hivefs {

// Divides long work on a loop into steps. A yield lasts one turn of the loop, so steps of a fixed
// size would starve on a saturated one. Here a step gets about a quarter of the time that it has
// waited.
class YieldBudget {
 public:
  // `cost` is the estimated duration of the work since the previous call. May yield.
  Task<> ChargeWork(Duration cost) {
    remaining_ -= cost;
    if (remaining_ > 0s) co_return;
    const TimePoint start_time = GetTime();
    co_await YieldToLoop();
    remaining_ = std::clamp((GetTime() - start_time) / 4, kMinStep, kMaxStep);
  }

 private:
  static constexpr Duration kMinStep = 250us;
  static constexpr Duration kMaxStep = 100ms;

  Duration remaining_ = kMinStep;
};

}  // namespace hivefs
