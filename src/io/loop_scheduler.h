#pragma once

#include <condition_variable>
#include <deque>
#include <span>
#include <thread>
#include <vector>

#include "base/mutex.h"
#include "io/linux_event_loop.h"

namespace hivefs {

// Runs many loops on as few threads as their load needs, because waking a thread costs more than
// most callbacks (journal/decisions/134). A loop uses one thread at once. Thread-safe.
//
// A thread is running loops, waiting for their events as the only poller, or parked. While there is
// no poller, the running threads poll between time slices, and a watchdog adds a thread if they all
// stall. models/loop_scheduler.pml is the model of the wakeups.
class LoopScheduler {
 public:
  explicit LoopScheduler(std::span<LinuxEventLoop> loops);
  // All loops have exited.
  ~LoopScheduler();

  // The loop runs until one of its callbacks calls RequestExit. It may then be started again.
  void StartLoop(size_t index);
  void WaitForExit(size_t index);

 private:
  enum class LoopState : uint8_t { kExited, kIdle, kReady, kRunning };

  struct ScheduledLoop {
    LinuxEventLoop* loop = nullptr;
    LoopState state = LoopState::kExited;
    // Both refer to the time since its last slice began.
    bool is_notified = false;
    bool has_events = false;
    TimePoint ready_time;
    TimePoint busy_start_time = kNoDeadline;  // Of its first slice since it was idle.
  };

  struct Thread {
    std::thread thread;
    std::condition_variable wakeup;
    bool is_parked = false;
  };

  void HandlePost(ScheduledLoop& entry);
  void NotifyLoop(ScheduledLoop& entry) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void RunThread(Thread& thread);
  void RunReadyLoop() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void PollLoops(int timeout_ms) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Returns false if no further thread may run. Releases `mutex_` briefly.
  bool WakeThread() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  Duration GetQueueDelay() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void SetRunningCount(size_t running_count) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void DelayWatchdog() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void RunWatchdog();

  static inline thread_local bool is_scheduler_thread_ = false;

  Epoll epoll_;
  TimerDescriptor watchdog_timer_;
  std::vector<ScheduledLoop> loops_;
  std::vector<Thread> threads_;
  std::thread watchdog_;

  Mutex mutex_;
  std::condition_variable loop_exited_;
  std::deque<ScheduledLoop*> ready_loops_ ABSL_GUARDED_BY(mutex_);
  // A stack, so that the same few threads run.
  std::vector<Thread*> parked_threads_ ABSL_GUARDED_BY(mutex_);
  size_t running_count_ ABSL_GUARDED_BY(mutex_) = 0;
  size_t running_limit_ ABSL_GUARDED_BY(mutex_) = 1;
  bool has_poller_ ABSL_GUARDED_BY(mutex_) = false;
  bool is_wakeup_pending_ ABSL_GUARDED_BY(mutex_) = false;
  bool is_stopping_ ABSL_GUARDED_BY(mutex_) = false;
  TimePoint poll_time_ ABSL_GUARDED_BY(mutex_);
  TimePoint watchdog_deadline_ ABSL_GUARDED_BY(mutex_);
  // The integral of running_count_ from the first time to the second.
  Duration busy_time_ ABSL_GUARDED_BY(mutex_){};
  TimePoint busy_start_time_ ABSL_GUARDED_BY(mutex_);
  TimePoint busy_end_time_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace hivefs
