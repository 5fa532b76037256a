#include "fuse/transport/polling_policy.h"

#include <sched.h>

#include <algorithm>
#include <fstream>

namespace hivefs {
namespace {

constexpr Duration kNextRequestWait = 150us;
// The caller of a cached write first copies its next MiB into new pages.
constexpr Duration kNextWriteWait = 900us;
// The loop sleeps for the rest of that time. This covers its wakeup and the read of the request.
constexpr Duration kWriteWakeupLead = 250us;
constexpr Duration kMaxWriteGapRise = 20us;
constexpr size_t kMinLargeWriteBytes = 256 * kKiB;
// From a request on. It covers a journal sync, a read from the hive, or a computation of the
// caller.
constexpr Duration kLongWait = 700us;
constexpr Duration kLoadCheckInterval = 10ms;
constexpr int kMaxCredit = 4;

}  // namespace

TimePoint PollingPolicy::RecordRequest(TimePoint now, size_t size) {
  const Duration gap = now - last_reply_time_;
  const bool is_prompt = gap < (is_large_write_ ? kNextWriteWait : kNextRequestWait);
  is_large_write_ = size >= kMinLargeWriteBytes;
  if (is_large_write_) min_write_gap_ = std::min(gap, min_write_gap_ + kMaxWriteGapRise);
  credit_ = std::clamp(credit_ + (is_prompt ? 2 : -1), 0, kMaxCredit);
  return IsPollingUseful(now) ? now + kLongWait : now;
}

PollingPolicy::Interval PollingPolicy::RecordReply(TimePoint now) {
  last_reply_time_ = now;
  if (!IsPollingUseful(now)) return {now, now};
  if (!is_large_write_) return {now, now + kNextRequestWait};
  return {std::max(now, now + min_write_gap_ - kWriteWakeupLead), now + kNextWriteWait};
}

bool PollingPolicy::IsPollingUseful(TimePoint now) {
  if (credit_ == 0) return false;
  if (now >= next_load_check_time_) {
    is_machine_idle_ = has_idle_processors_();
    next_load_check_time_ = now + kLoadCheckInterval;
  }
  return is_machine_idle_;
}

bool HasIdleProcessors() {
  cpu_set_t processors;
  double average = 0;
  int runnable_count = 0;
  return sched_getaffinity(0, sizeof(processors), &processors) == 0 &&
         std::ifstream("/proc/loadavg") >> average >> average >> average >> runnable_count &&
         4 * runnable_count < 3 * CPU_COUNT(&processors);
}

}  // namespace hivefs
