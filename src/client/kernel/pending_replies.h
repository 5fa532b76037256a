#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <memory>

#include "base/units.h"

namespace hivefs {

// The kernel applies a reply, and starts its timeouts, only when the calling thread next runs.
struct SentReply {
  // A woken thread is assumed to run within this time.
  static constexpr Duration kMaxApplyDelay = 10s;

  TimePoint apply_deadline;  // Lowered to the arrival time of the thread's next request.
};

// Bounds the time for which the kernel can use one item that several replies have granted.
class PendingReplies {
 public:
  void AddReply(std::shared_ptr<const SentReply> reply, Duration timeout, TimePoint now) {
    for (auto item = items_.begin(); item != items_.end();) {
      if (item->reply->apply_deadline > now && items_.size() < kMaxItemCount) {
        ++item;
        continue;
      }
      merged_ = item->Extend(merged_);
      item = items_.erase(item);
    }
    items_.push_back({std::move(reply), timeout});
  }

  bool IsEmpty() const { return items_.empty(); }
  bool AreApplied(TimePoint now) const { return GetDeadlines().apply <= now; }
  // Returns the latest possible end of a timeout, before the kernel's rounding.
  TimePoint GetUseDeadline() const { return GetDeadlines().use; }

 private:
  static constexpr size_t kMaxItemCount = 8;

  struct Deadlines {
    TimePoint apply;
    TimePoint use;
  };
  struct Item {
    std::shared_ptr<const SentReply> reply;
    Duration timeout;

    Deadlines Extend(Deadlines other) const {
      return {std::max(other.apply, reply->apply_deadline),
              std::max(other.use, reply->apply_deadline + timeout)};
    }
  };

  Deadlines GetDeadlines() const {
    Deadlines deadlines = merged_;
    for (const Item& item : items_) deadlines = item.Extend(deadlines);
    return deadlines;
  }

  Deadlines merged_;  // Of older replies, whose confirmation no longer lowers them.
  absl::InlinedVector<Item, 1> items_;
};

}  // namespace hivefs
