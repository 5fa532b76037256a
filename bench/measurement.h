#pragma once

#include <algorithm>
#include <cmath>
#include <ctime>
#include <mutex>
#include <nlohmann/json.hpp>
#include <vector>

#include "base/units.h"

namespace hivefs {

using BenchmarkReport = nlohmann::ordered_json;

inline double ToSeconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}
inline double ToGigabytes(uint64_t byte_count) { return static_cast<double>(byte_count) / 1e9; }
inline double RoundFigure(double value) { return std::round(value * 1000) / 1000; }

class Stopwatch {
 public:
  Duration GetElapsedTime() const { return std::chrono::steady_clock::now() - start_time_; }
  double GetElapsedSeconds() const { return ToSeconds(GetElapsedTime()); }

 private:
  TimePoint start_time_ = std::chrono::steady_clock::now();
};

// Measures the user and system time of processes; pid 0 is the calling one.
class CpuStopwatch {
 public:
  explicit CpuStopwatch(std::vector<pid_t> pids) : pids_(std::move(pids)) {}

  // NaN, which JSON shows as null, if there is no process or one has exited.
  double GetElapsedSeconds() const { return ReadSeconds() - start_seconds_; }

 private:
  double ReadSeconds() const {
    double seconds = pids_.empty() ? NAN : 0;
    for (const pid_t pid : pids_) {
      clockid_t clock = 0;
      timespec time{};
      if (clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &time) != 0) return NAN;
      seconds += ToSeconds(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
    }
    return seconds;
  }

  std::vector<pid_t> pids_;
  double start_seconds_ = ReadSeconds();
};

// Thread-safe.
class LatencySamples {
 public:
  void AddSample(Duration latency) {
    const std::lock_guard lock(mutex_);
    samples_.push_back(latency);
  }

  // Nearest-rank percentiles in milliseconds. Requires a sample.
  BenchmarkReport ComputePercentiles() {
    const std::lock_guard lock(mutex_);
    std::ranges::sort(samples_);
    const auto get_percentile = [&](size_t percent) {
      return RoundFigure(1000 * ToSeconds(samples_.at(((samples_.size() * percent) - 1) / 100)));
    };
    return {{"count", samples_.size()},
            {"p50", get_percentile(50)},
            {"p90", get_percentile(90)},
            {"p99", get_percentile(99)},
            {"max", get_percentile(100)}};
  }

 private:
  std::mutex mutex_;
  std::vector<Duration> samples_;
};

}  // namespace hivefs
