#pragma once

#include <cstdint>
#include <utility>

#include "base/units.h"

namespace hivefs {

// Selects the entries whose commit a leader need not announce yet. No proposal waits for a commit
// notification, or for a voter that receives only committed entries. So those messages cover many
// entries at once (journal/1320-deferred-messages.md).
class RaftDeferral {
 public:
  // Deadlines are multiples of this, so the groups of a node share socket writes and log syncs.
  static constexpr Duration kInterval = 400ms;
  // The first entry after such a pause would probably share its messages with no other.
  static constexpr Duration kIdleDuration = 1s;
  static constexpr uint64_t kMaxEntryCount = 32;
  static constexpr uint64_t kMaxCommandBytes = 64 * kKiB;

  // Later entries are deferred.
  uint64_t due_index() const { return due_index_; }

  void Flush(uint64_t last_index) {
    due_index_ = last_index;
    command_bytes_ = 0;
    deadline_ = kNoDeadline;
  }
  void FlushIfExpired(uint64_t last_index, TimePoint now) {
    if (now >= deadline_) Flush(last_index);
  }
  void AddEntry(uint64_t index, uint64_t command_bytes, TimePoint now) {
    if (deadline_ == kNoDeadline)
      deadline_ = now + kInterval - (now.time_since_epoch() % kInterval);
    command_bytes_ += command_bytes;
    const bool was_idle = now >= std::exchange(last_entry_time_, now) + kIdleDuration;
    if (was_idle || index - due_index_ >= kMaxEntryCount || command_bytes_ >= kMaxCommandBytes)
      Flush(index);
  }

 private:
  uint64_t due_index_ = 0;
  uint64_t command_bytes_ = 0;
  TimePoint deadline_ = kNoDeadline;
  TimePoint last_entry_time_ = TimePoint::min();
};

}  // namespace hivefs
