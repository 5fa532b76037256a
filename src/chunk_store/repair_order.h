#pragma once

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <atomic>
#include <list>
#include <optional>

#include "base/mutex.h"

namespace hivefs {

// Gives a node's repair credits and repair rate to the shards with the fewest complete copies
// first. The others yield only while such a shard waits for either, so they get what it cannot use.
// A shard with no `copy_count` neither yields nor makes another yield. Thread-safe.
class RepairOrder {
 public:
  using CopyCount = std::atomic<std::optional<uint32_t>>;

  // The wait ends when the result is destroyed. `copy_count` can change until then.
  [[nodiscard]] auto BeginWait(const CopyCount& copy_count) {
    const MutexLock lock(mutex_);
    const auto entry = waiting_copy_counts_.insert(waiting_copy_counts_.end(), &copy_count);
    return absl::Cleanup([this, entry] {
      const MutexLock end_lock(mutex_);
      waiting_copy_counts_.erase(entry);
    });
  }

  bool MustYield(const CopyCount& copy_count) {
    const uint32_t own_count = copy_count.load().value_or(0);
    const MutexLock lock(mutex_);
    return std::ranges::any_of(waiting_copy_counts_, [own_count](const CopyCount* other) {
      return other->load().value_or(UINT32_MAX) < own_count;
    });
  }

 private:
  Mutex mutex_;
  std::list<const CopyCount*> waiting_copy_counts_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace hivefs
