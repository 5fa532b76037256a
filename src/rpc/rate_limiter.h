#pragma once

#include <algorithm>

#include "base/units.h"

namespace hivefs {

// A token bucket that gains one token in each `interval`.
class RateLimiter {
 public:
  RateLimiter(Duration interval, int max_burst_count)
      : interval_(interval), max_burst_count_(max_burst_count) {}

  bool ConsumeToken(TimePoint now) {
    if (now < next_time_) return false;
    next_time_ = std::max(next_time_, now - (max_burst_count_ * interval_)) + interval_;
    return true;
  }

 private:
  const Duration interval_;
  const int max_burst_count_;
  TimePoint next_time_ = TimePoint::min();
};

}  // namespace hivefs
