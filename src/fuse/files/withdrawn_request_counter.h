#pragma once

#include <linux/fuse.h>

#include <cstdint>
#include <deque>

namespace hivefs {

// Counts the requests that the kernel has removed from its queue, because their callers were killed
// before the mount read them. Each leaves a gap in the request ids.
class WithdrawnRequestCounter {
 public:
  void RecordMessage(uint32_t opcode, uint64_t request_id) {
    if (opcode == FUSE_INTERRUPT) return;  // It has no id of its own.
    if (opcode == FUSE_FORGET || opcode == FUSE_BATCH_FORGET) {
      forget_ids_.push_back(request_id);
      return;
    }
    for (; !forget_ids_.empty() && forget_ids_.front() < request_id; forget_ids_.pop_front()) {
      RecordNextId(forget_ids_.front());
    }
    RecordNextId(request_id);
  }

  // Consecutive requests count as one. A kernel with another order of ids only raises the result.
  uint64_t gap_count() const { return gap_count_; }

 private:
  static constexpr uint64_t kIdStep = 2;

  void RecordNextId(uint64_t request_id) {
    if (request_id != last_id_ + kIdStep) ++gap_count_;
    last_id_ = request_id;
  }

  std::deque<uint64_t> forget_ids_;  // These messages overtake the queued requests.
  uint64_t last_id_ = 0;
  uint64_t gap_count_ = 0;
};

}  // namespace hivefs
