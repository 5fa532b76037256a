#pragma once

#include <cstdint>
#include <utility>

namespace hivefs {

// Recognizes a writer that syncs after a constant number of writes.
class FlushPredictor {
 public:
  // Returns true if a flush probably follows this write.
  bool RecordWrite() { return ++write_count_ == interval_ && repeat_count_ >= kMinRepeatCount; }

  void RecordFlush() {
    if (write_count_ == 0) return;
    repeat_count_ = write_count_ == interval_ ? repeat_count_ + 1 : 0;
    interval_ = std::exchange(write_count_, 0);
  }

 private:
  // A wrong prediction can make the real fsync wait for a second disk write.
  static constexpr uint64_t kMinRepeatCount = 4;

  uint64_t write_count_ = 0;  // Since the last flush.
  uint64_t interval_ = 0;
  uint64_t repeat_count_ = 0;
};

}  // namespace hivefs
