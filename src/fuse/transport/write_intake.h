#pragma once

#include "async/notifier.h"
#include "async/wait.h"

namespace hivefs {

// Bounds the memory of unanswered WRITE requests, by leaving further messages in the kernel.
class WriteIntake {
 public:
  explicit WriteIntake(uint64_t budget_bytes) : budget_bytes_(budget_bytes) {}

  void BeginWrite(uint64_t byte_count) { unanswered_bytes_ += byte_count; }
  void EndWrite(uint64_t byte_count) {
    unanswered_bytes_ -= byte_count;
    stalled_bytes_ = std::min(stalled_bytes_, unanswered_bytes_);
    if (!IsFull()) has_space_.NotifyAll();
  }

  bool IsFull() const { return unanswered_bytes_ > stalled_bytes_ + budget_bytes_; }
  // All requests share the kernel's queue, and the writes may be waiting for a disconnected hive.
  // So after a timeout they no longer count.
  Task<> WaitForSpace() {
    if (!co_await AwaitFor(kStallTimeout, has_space_.Wait())) stalled_bytes_ = unanswered_bytes_;
  }

 private:
  static constexpr Duration kStallTimeout = 500ms;

  const uint64_t budget_bytes_;
  uint64_t unanswered_bytes_ = 0;
  uint64_t stalled_bytes_ = 0;
  Notifier has_space_;
};

}  // namespace hivefs
