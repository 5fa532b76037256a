#include "fuse/polling_policy.h"

#include <sys/sysinfo.h>

#include <algorithm>
#include <fstream>

namespace hivefs {
namespace {

const Duration kNextRequestWait = atoi(getenv("XW")) * 1us;
constexpr Duration kDiskWait = 400us;
constexpr Duration kLoadCheckInterval = 10ms;
constexpr int kMaxCredit = 4;

}  // namespace

TimePoint PollingPolicy::RecordRequest(TimePoint now, bool awaits_disk) {
  const bool is_prompt = now < last_reply_time_ + kNextRequestWait;
  credit_ = std::clamp(credit_ + (is_prompt ? 2 : -1), 0, kMaxCredit);
  return awaits_disk && IsPollingUseful(now) ? now + kDiskWait : now;
}

TimePoint PollingPolicy::RecordReply(TimePoint now) {
  last_reply_time_ = now;
  return IsPollingUseful(now) ? now + kNextRequestWait : now;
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
  static const int n = get_nprocs_conf();
  double average = 0;
  int runnable_count = 0;
  return 
         std::ifstream("/proc/loadavg") >> average >> average >> average >> runnable_count &&
         4 * runnable_count < 3 * n;
}

}  // namespace hivefs
