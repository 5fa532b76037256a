#include "fuse/caller_follower.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "io/posix_file.h"

namespace hivefs {
namespace {

constexpr uint32_t kMinSeriesLength = 16;
constexpr Duration kMaxRequestInterval = 1ms;
constexpr Duration kAttemptInterval = 4ms;
constexpr uint64_t kChecksPerLoadCheck = 8;

std::optional<int> GetThreadProcessor(pid_t thread_id) {
  auto contents = ReadFileContents(fmt::format("/proc/{0}/task/{0}/stat", thread_id));
  if (!contents.ok()) return std::nullopt;
  const std::vector<std::string> fields = absl::StrSplit(contents->substr(contents->rfind(')') + 1), ' ');
  return std::stoi(fields[37]);
}

bool SetPolicy(pid_t thread_id, int policy) {
  const sched_param parameters{};
  return sched_setscheduler(thread_id, policy, &parameters) == 0;
}

// The calling thread has inherited the policy and the nice value of the follower.
bool CanLeaveIdlePolicy() {
  return sched_getscheduler(0) == SCHED_OTHER && SetPolicy(0, SCHED_IDLE) &&
         SetPolicy(0, SCHED_OTHER);
}

}  // namespace

CallerFollower::CallerFollower(std::function<bool()> has_idle_processors)
    : has_idle_processors_(std::move(has_idle_processors)) {}

void CallerFollower::RecordRequest(pid_t thread_id, TimePoint now) {
  if (thread_id == 0) return;  // A background request, such as RELEASE.
  const bool is_prompt = now - std::exchange(last_request_time_, now) < kMaxRequestInterval;
  if (caller_.exchange(thread_id) != thread_id) series_length_ = 0;
  series_length_ = is_prompt ? std::min(series_length_ + 1, 4 * kMinSeriesLength) : series_length_ / 2;
  ++request_count_;
  if (series_length_ < kMinSeriesLength || now < next_attempt_time_ || is_monitoring_) return;
  is_monitoring_ = true;
  next_attempt_time_ = now + kAttemptInterval;
  monitor_thread_.Post([this, thread_id] { RunMonitor(thread_id); });
}

void CallerFollower::EndSeries() { caller_ = 0; }

// The scheduler wakes a thread on its last processor only if that is idle or runs SCHED_IDLE alone.
ssize_t CallerFollower::WriteReply(int descriptor, std::span<const iovec> segments) {
  const auto write_segments = [&] {
    return writev(descriptor, segments.data(), static_cast<int>(segments.size()));
  };
  if (std::this_thread::get_id() != follower_thread_) return write_segments();
  is_replying_ = true;
  const bool has_idle_policy = is_pinned_ && SetPolicy(follower_id_, SCHED_IDLE);
  const ssize_t result = write_segments();
  if (has_idle_policy) SetPolicy(follower_id_, SCHED_OTHER);
  is_replying_ = false;
  return result;
}

void CallerFollower::RunMonitor(pid_t caller) {
  cpu_set_t allowed;
  // is_monitoring_ stays set after a failure, which prevents further attempts.
  if (!CanLeaveIdlePolicy() ||
      sched_getaffinity(follower_id_, sizeof(allowed), &allowed) != 0) {
    return;
  }
  FollowCaller(caller, allowed);
  if (is_pinned_.exchange(false)) {
    // A caller that keeps running may have preempted the follower in the middle of a reply.
    sched_setaffinity(follower_id_, sizeof(allowed), &allowed);
    for (; is_replying_; std::this_thread::sleep_for(kMaxRequestInterval)) {
      SetPolicy(follower_id_, SCHED_OTHER);
    }
  }
  is_monitoring_ = false;
}

void CallerFollower::FollowCaller(pid_t caller, const cpu_set_t& allowed_processors) {
  cpu_set_t pinned;
  CPU_ZERO(&pinned);
  for (uint64_t check_count = 0, request_count = 0;
       caller_ == caller && std::exchange(request_count, request_count_) != request_count_;
       std::this_thread::sleep_for(kMaxRequestInterval)) {
    if (check_count++ % kChecksPerLoadCheck == 0 && !has_idle_processors_()) break;
    const std::optional<int> processor = GetThreadProcessor(caller);
    if (!processor || !CPU_ISSET(*processor, &allowed_processors)) break;
    if (CPU_ISSET(*processor, &pinned)) continue;
    CPU_ZERO(&pinned);
    CPU_SET(*processor, &pinned);
    is_pinned_ = true;
    sched_setaffinity(follower_id_, sizeof(pinned), &pinned);
  }
  if (!is_pinned_) return;
  // Moves the follower off the processor at once, in case it is waiting there.
  CPU_XOR(&pinned, &pinned, &allowed_processors);
  sched_setaffinity(follower_id_, sizeof(pinned), &pinned);
}

}  // namespace hivefs
