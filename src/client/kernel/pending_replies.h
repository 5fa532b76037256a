#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <memory>

#include "base/units.h"

namespace hivefs {

// The kernel applies a reply, and starts its timeouts, only when the calling thread next runs.
struct SentReply {
  bool IsApplied() const { return apply_deadline != kNoDeadline; }
  void Confirm(TimePoint now) { apply_deadline = std::min(apply_deadline, now); }

  TimePoint apply_deadline = kNoDeadline;
};

// Bounds the time for which the kernel can use one item that several replies have granted.
class PendingReplies {
 public:
  void AddReply(std::shared_ptr<const SentReply> reply, Duration timeout) {
    const auto merge_item = [&](const Item& item) {
      if (item.reply->IsApplied()) {
        merged_deadline_ = std::max(merged_deadline_, item.GetUseDeadline());
      } else if (item.reply == reply) {
        timeout = std::max(timeout, item.timeout);
      }
      return item.reply->IsApplied() || item.reply == reply;
    };
    items_.erase(std::ranges::remove_if(items_, merge_item).begin(), items_.end());
    items_.push_back({std::move(reply), timeout});
  }

  bool IsEmpty() const { return items_.empty(); }
  bool AreApplied() const { return GetUseDeadline() != kNoDeadline; }
  // Returns the latest possible end of a timeout, before the kernel's rounding, or kNoDeadline.
  TimePoint GetUseDeadline() const {
    TimePoint deadline = merged_deadline_;
    for (const Item& item : items_) deadline = std::max(deadline, item.GetUseDeadline());
    return deadline;
  }

 private:
  struct Item {
    std::shared_ptr<const SentReply> reply;
    Duration timeout;

    TimePoint GetUseDeadline() const {
      return reply->IsApplied() ? reply->apply_deadline + timeout : kNoDeadline;
    }
  };

  TimePoint merged_deadline_;  // Of the applied replies that have left `items_`.
  absl::InlinedVector<Item, 1> items_;
};

}  // namespace hivefs
