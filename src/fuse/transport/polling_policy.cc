#include "fuse/transport/polling_policy.h"

#include <sched.h>

#include <algorithm>
#include <fstream>

namespace hivefs {
namespace {

constexpr Duration kNextRequestWait = 150us;
// The caller of a cached write first copies its next MiB into new pages.
constexpr Duration kNextWriteWait = 900us;
constexpr size_t kMinLargeWriteBytes = 256 * kKiB;
// From a request on. It covers a journal sync, a read from the hive, or a computation of the
// caller.
constexpr Duration kLongWait = 700us;
constexpr Duration kLoadCheckInterval = 10ms;
constexpr int kMaxCredit = 4;

}  // namespace

TimePoint PollingPolicy::RecordRequest(TimePoint now, size_t size) {
  const bool is_prompt = now < last_reply_time_ + next_request_wait_;
  next_request_wait_ = size >= kMinLargeWriteBytes ? kNextWriteWait : kNextRequestWait;
  credit_ = std::clamp(credit_ + (is_prompt ? 2 : -1), 0, kMaxCredit);
  return IsPollingUseful(now) ? now + kLongWait : now;
}

TimePoint PollingPolicy::RecordReply(TimePoint now) {
  last_reply_time_ = now;
  return IsPollingUseful(now) ? now + next_request_wait_ : now;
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
