#pragma once

#include <absl/cleanup/cleanup.h>

#include <optional>
#include <set>

#include "base/mutex.h"

namespace hivefs {

// Gives a node's repair credits and repair rate to the shards with the fewest complete copies
// first. The others yield only while such a shard waits for either, so they get what it cannot use.
// A shard with no `copy_count` neither yields nor makes another yield. Thread-safe.
class RepairOrder {
 public:
  // The wait ends when the result is destroyed.
  [[nodiscard]] auto BeginWait(std::optional<size_t> copy_count) {
    const MutexLock lock(mutex_);
    const auto entry = waiting_copy_counts_.insert(copy_count.value_or(SIZE_MAX));
    return absl::Cleanup([this, entry] {
      const MutexLock end_lock(mutex_);
      waiting_copy_counts_.erase(entry);
    });
  }

  bool MustYield(std::optional<size_t> copy_count) {
    const MutexLock lock(mutex_);
    return !waiting_copy_counts_.empty() && *waiting_copy_counts_.begin() < copy_count.value_or(0);
  }

 private:
  Mutex mutex_;
  std::multiset<size_t> waiting_copy_counts_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace hivefs
