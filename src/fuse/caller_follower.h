#pragma once

#include <sched.h>
#include <sys/uio.h>
#include <unistd.h>

#include <atomic>
#include <span>

#include "io/thread_pool.h"

namespace hivefs {

// While one thread sends a rapid series of requests, pins the main loop to that thread's processor.
// The two alternate anyway, and a context switch costs a fraction of a wakeup of another processor
// (journal/142-following-the-caller.md).
//
// A monitor thread does the pinning. It ends it within about two milliseconds once the requests
// pause or another thread sends one. It needs idle processors, and the right to leave SCHED_IDLE.
class CallerFollower {
 public:
  // The calling thread is the one that follows. `has_idle_processors` runs on the monitor thread.
  explicit CallerFollower(std::function<bool()> has_idle_processors);
  ~CallerFollower() { EndSeries(); }

  void RecordRequest(pid_t thread_id, TimePoint now);
  // For a request whose handling should overlap with the caller's own work.
  void EndSeries();
  bool IsFollowing() const { return is_pinned_; }

  // writev(2) of a reply, which leaves a followed caller on its processor. Thread-safe.
  ssize_t WriteReply(int descriptor, std::span<const iovec> segments);

 private:
  void RunMonitor(pid_t caller);
  void FollowCaller(pid_t caller, const cpu_set_t& allowed_processors);

  const std::function<bool()> has_idle_processors_;
  const pid_t follower_id_ = gettid();
  const std::thread::id follower_thread_ = std::this_thread::get_id();
  uint32_t series_length_ = 0;
  TimePoint last_request_time_;
  TimePoint next_attempt_time_;

  std::atomic<pid_t> caller_ = 0;
  std::atomic<uint64_t> request_count_ = 0;
  std::atomic<bool> is_monitoring_ = false;
  std::atomic<bool> is_pinned_ = false;
  std::atomic<bool> is_replying_ = false;
  ThreadPool monitor_thread_{"follower", 1};
};

}  // namespace hivefs
