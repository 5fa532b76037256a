#pragma once

#include <algorithm>
#include <set>
#include <string>

#include "base/units.h"

namespace hivefs {

// Spreads one node's grants to the journal replays of a storm over the time that the hosts can
// spare, so that no queue forms in front of other hosts (journal/decisions/2360-replay-storm.md).
//
// Replays always get kMinGrantedBytes at once. Beyond that they get the rate that grants all of
// their waiting bytes by the earliest deadline. If the node is slower than that rate, the schedule
// delays nothing. It does no I/O.
class ReplaySchedule {
 public:
  void AddRequest(const std::string& host_name, uint64_t byte_count, TimePoint deadline,
                  TimePoint now) {
    if (now > last_request_time_ + kHostRetention && deadlines_.empty()) host_names_.clear();
    last_request_time_ = now;
    if (host_names_.size() < kMinStormHostCount) host_names_.insert(host_name);
    deadlines_.insert(deadline);
    waiting_bytes_ += byte_count;
  }

  void RemoveRequest(uint64_t byte_count, TimePoint deadline) {
    deadlines_.erase(deadlines_.find(deadline));
    waiting_bytes_ -= byte_count;
  }

  size_t GetRequestCount() const { return deadlines_.size(); }

  // Requires a waiting request.
  bool AllowsGrant(uint64_t byte_count, TimePoint now) const {
    return host_names_.size() < kMinStormHostCount || granted_bytes_ == 0 ||
           granted_bytes_ + byte_count <= kMinGrantedBytes ||
           now >= std::min({next_grant_time_, *deadlines_.begin(), progress_time_ + kMaxStall});
  }

  // Call it before RemoveRequest.
  void RecordGrant(uint64_t byte_count, TimePoint now) {
    if (granted_bytes_ == 0) progress_time_ = now;
    granted_bytes_ += byte_count;
    const Duration spare_time = std::max<Duration>(*deadlines_.begin() - now, 0s);
    const double share = static_cast<double>(byte_count) / static_cast<double>(waiting_bytes_ + 1);
    next_grant_time_ =
        std::clamp(next_grant_time_ + std::chrono::floor<Duration>(spare_time * share),
                   now - kMaxDeviation, now + kMaxDeviation);
  }

  void RecordReturn(uint64_t byte_count, TimePoint now) {
    granted_bytes_ -= byte_count;
    progress_time_ = now;
  }

 private:
  // Fewer replays burden the node no more than as many ordinary writers.
  static constexpr size_t kMinStormHostCount = 4;
  static constexpr Duration kHostRetention = 5s;
  static constexpr uint64_t kMinGrantedBytes = 512 * kKiB;
  // Grants that were earlier or later than the schedule by more than this are not made up for.
  static constexpr Duration kMaxDeviation = 50ms;
  // If no credit returns for this long, failed hosts may hold them all, and nothing is delayed.
  static constexpr Duration kMaxStall = 200ms;

  std::set<std::string> host_names_;  // At most kMinStormHostCount.
  TimePoint last_request_time_ = TimePoint::min();
  std::multiset<TimePoint> deadlines_;  // One for each waiting request.
  uint64_t waiting_bytes_ = 0;
  uint64_t granted_bytes_ = 0;
  TimePoint progress_time_ = TimePoint::min();
  TimePoint next_grant_time_ = TimePoint::min();
};

}  // namespace hivefs
