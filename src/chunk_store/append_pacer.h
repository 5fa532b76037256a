#pragma once

#include <cstdint>

#include "base/decaying_sum.h"
#include "base/units.h"

namespace hivefs {

// Decides when a container writer starts its next group. With many shards, appends arrive one chunk
// at a time, and each group costs two syncs and four wakeups. So under a sustained load, appends
// wait briefly for others (journal/decisions/1322-append-pacing.md).
class AppendPacer {
 public:
  static constexpr Duration kGroupInterval = 5ms;
  // At a lower rate, too few appends would share a group.
  static constexpr uint64_t kMinAppendsPerSecond = 300;
  // The fixed cost of a group of this size is insignificant.
  static constexpr uint64_t kFullGroupBytes = 768 * kKiB;
  // A smaller append holds a small file or a small write, and waits for no other.
  static constexpr uint64_t kMinDelayedBytes = 32 * kKiB;

  void AddAppend(uint64_t logical_bytes, TimePoint now) {
    recent_appends_.AddTerm(kAppendWeight, now);
    has_small_append_ |= logical_bytes < kMinDelayedBytes;
  }
  void StartGroup(TimePoint now) {
    has_small_append_ = false;
    const bool is_loaded = recent_appends_.GetSum(now) >= kMinAppendsPerSecond * kAppendWeight;
    next_group_time_ = is_loaded ? now + kGroupInterval : now;
  }

  // True if the queued appends need not wait until `next_group_time`.
  bool IsGroupReady(uint64_t queued_bytes) const {
    return has_small_append_ || queued_bytes >= kFullGroupBytes;
  }
  bool IsGroupDue(uint64_t queued_bytes, TimePoint now) const {
    return IsGroupReady(queued_bytes) || now >= next_group_time_;
  }
  TimePoint next_group_time() const { return next_group_time_; }

 private:
  static constexpr uint64_t kAppendWeight = 1024;  // The sum is rounded down at each term.

  DecayingSum recent_appends_{1s};
  TimePoint next_group_time_;
  bool has_small_append_ = false;
};

}  // namespace hivefs
