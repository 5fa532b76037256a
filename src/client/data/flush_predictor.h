#pragma once

#include <cstdint>
#include <utility>

namespace hivefs {

// Recognizes a writer that syncs after a constant number of changes.
class FlushPredictor {
 public:
  // Returns true if a flush probably follows this change.
  bool RecordChange() { return ++change_count_ == interval_ && repeat_count_ >= kMinRepeatCount; }

  void RecordFlush() {
    if (change_count_ == 0) return;
    repeat_count_ = change_count_ == interval_ ? repeat_count_ + 1 : 0;
    interval_ = std::exchange(change_count_, 0);
  }

 private:
  // A wrong prediction can make the real fsync wait for a second disk write.
  static constexpr uint64_t kMinRepeatCount = 4;

  uint64_t change_count_ = 0;  // Since the last flush.
  uint64_t interval_ = 0;
  uint64_t repeat_count_ = 0;
};

}  // namespace hivefs
