#pragma once

#include <functional>

#include "base/units.h"

namespace hivefs {

// Decides how long the main loop polls instead of sleeping. Waking a sleeping thread takes several
// times longer than most requests, and a program's next request usually follows a reply at once.
// But polling on a busy machine delays that program (journal/decisions/075-fuse-polling.md).
class PollingPolicy {
 public:
  struct Interval {
    TimePoint start;
    TimePoint end;
  };

  explicit PollingPolicy(std::function<bool()> has_idle_processors)
      : has_idle_processors_(std::move(has_idle_processors)) {}

  // Returns the time until which to poll. `size` is that of the message.
  TimePoint RecordRequest(TimePoint now, size_t size);
  Interval RecordReply(TimePoint now);

 private:
  bool IsPollingUseful(TimePoint now);

  std::function<bool()> has_idle_processors_;
  TimePoint last_reply_time_;
  bool is_large_write_ = false;  // Of the last request.
  Duration min_write_gap_{};     // From a reply to the end of a recent large write's read.
  int credit_ = 0;  // Rises with each request that polling has found, or would have found.
  bool is_machine_idle_ = false;
  TimePoint next_load_check_time_;
};

// True if the machine has fewer runnable threads than three quarters of this process's processors.
bool HasIdleProcessors();

}  // namespace hivefs
