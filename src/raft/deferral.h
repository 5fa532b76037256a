#pragma once

#include <algorithm>
#include <cstdint>

#include "base/units.h"

namespace hivefs {

// Delays the leader's messages that no proposal waits for: commit notifications, and the entries
// for a voter that receives only committed ones (journal/decisions/1320-deferred-messages.md).
// While entries keep coming, each request announces earlier commits; such a voter gets batches.
class RaftDeferral {
 public:
  // The longest delay. Batches are sent at its multiples, so that the groups of a node share socket
  // writes and log syncs.
  static constexpr Duration kInterval = 800ms;
  static constexpr uint64_t kMaxEntryCount = 32;
  static constexpr uint64_t kMaxCommandBytes = 64 * kKiB;

  // Every follower is to receive the entries up to this index.
  uint64_t due_index() const { return due_index_; }
  // Every follower is to learn of the commits up to this index.
  uint64_t announced_index() const { return announced_index_; }

  void Flush(uint64_t last_index) {
    announced_index_ = last_index;
    EndBatch(last_index);
  }
  void FlushIfExpired(uint64_t last_index, TimePoint now) {
    if (now >= last_entry_time_ + std::min(kBurstEndGapCount * mean_gap_, kInterval)) {
      Flush(last_index);
    } else if (now >= batch_deadline_) {
      EndBatch(last_index);
    }
  }
  void AddEntry(uint64_t index, uint64_t command_bytes, TimePoint now) {
    const bool was_idle = now >= last_entry_time_ + kInterval;
    mean_gap_ = was_idle ? kInitialMeanGap : ((3 * mean_gap_) + (now - last_entry_time_)) / 4;
    last_entry_time_ = now;
    if (batch_deadline_ == kNoDeadline)
      batch_deadline_ = now + kInterval - (now.time_since_epoch() % kInterval);
    batch_bytes_ += command_bytes;
    if (was_idle) {
      Flush(index);  // It would probably share its messages with no other entry.
    } else if (index - due_index_ >= kMaxEntryCount || batch_bytes_ >= kMaxCommandBytes) {
      EndBatch(index);
    }
  }

 private:
  // After a pause of this many mean gaps, no further entry is expected.
  static constexpr int kBurstEndGapCount = 8;
  static constexpr Duration kInitialMeanGap = 50ms;

  void EndBatch(uint64_t last_index) {
    due_index_ = last_index;
    batch_bytes_ = 0;
    batch_deadline_ = kNoDeadline;
  }

  uint64_t due_index_ = 0;
  uint64_t announced_index_ = 0;
  uint64_t batch_bytes_ = 0;
  TimePoint batch_deadline_ = kNoDeadline;
  TimePoint last_entry_time_ = TimePoint::min();
  Duration mean_gap_ = kInitialMeanGap;  // Between recent entries.
};

}  // namespace hivefs
