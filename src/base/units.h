#pragma once

#include <chrono>
#include <cstdint>

namespace hivefs {

using namespace std::chrono_literals;

inline constexpr uint64_t kKiB = uint64_t{1} << 10;
inline constexpr uint64_t kMiB = uint64_t{1} << 20;
inline constexpr uint64_t kGiB = uint64_t{1} << 30;

using Duration = std::chrono::nanoseconds;
// A reading of one process's monotonic clock (CLOCK_BOOTTIME). Never sent or stored.
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;
inline constexpr TimePoint kNoDeadline = TimePoint::max();

// Wall-clock time since the Unix epoch.
struct Timestamp {
  int64_t seconds = 0;
  uint32_t nanoseconds = 0;

  auto operator<=>(const Timestamp&) const = default;
};

}  // namespace hivefs
