#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "base/units.h"

namespace hivefs {

// A sum whose terms decay exponentially: a rate multiplied by the time constant.
class DecayingSum {
 public:
  explicit DecayingSum(Duration time_constant) : time_constant_(time_constant) {}

  void AddTerm(uint64_t term, TimePoint now) { RaiseSum(GetSum(now) + term, now); }
  // With only this call, the sum is a decaying maximum.
  void RaiseSum(uint64_t min_sum, TimePoint now) {
    sum_ = std::max(GetSum(now), min_sum);
    update_time_ = now;
  }
  uint64_t GetSum(TimePoint now) const {
    const double age = std::chrono::duration<double>(now - update_time_) / time_constant_;
    return static_cast<uint64_t>(static_cast<double>(sum_) * std::exp(-age));
  }

 private:
  Duration time_constant_;
  uint64_t sum_ = 0;
  TimePoint update_time_;
};

}  // namespace hivefs
