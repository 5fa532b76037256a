#include "io/loop_scheduler.h"

#include <pthread.h>

namespace hivefs {
namespace {

constexpr Duration kPollInterval = 50us;
// About the latency of a wakeup. A loop that has waited less than this wakes no thread.
constexpr Duration kWakeupDelay = 50us;
// A busy loop keeps its thread, and so its CPU cache, while another loop waits at most this long.
constexpr Duration kMaxHandoffDelay = 2ms;
// A loop that has had work for this long is saturated. Other loops then get a further thread, even
// above the limit (journal/decisions/1961-saturated-loops.md).
constexpr Duration kSaturationDelay = 1ms;
constexpr Duration kStallTimeout = 2ms;
// The limit is the least number of threads that would have stayed below this utilization.
constexpr int kMaxUtilizationPercent = 85;
constexpr Duration kUtilizationInterval = 8ms;

}  // namespace

LoopScheduler::LoopScheduler(std::span<LinuxEventLoop> loops)
    : loops_(loops.size()), threads_(loops.size()) {
  for (size_t index = 0; index < loops.size(); ++index) {
    loops_[index].loop = &loops[index];
    loops[index].SetWakeupHandler([this, index] { HandlePost(loops_[index]); },
                                  epoll_.interrupt_descriptor());
    epoll_.AddDescriptor(loops[index].GetDescriptor(), EPOLLIN | EPOLLET, index);
  }
  for (Thread& thread : threads_) thread.thread = std::thread([&] { RunThread(thread); });
  watchdog_ = std::thread([this] { RunWatchdog(); });
}

LoopScheduler::~LoopScheduler() {
  {
    const MutexLock lock(mutex_);
    is_stopping_ = true;
  }
  epoll_.InterruptWait();
  for (Thread& thread : threads_) {
    thread.wakeup.notify_one();
    thread.thread.join();
  }
  watchdog_timer_.SetDeadline({});
  watchdog_.join();
}

void LoopScheduler::StartLoop(size_t index) {
  const MutexLock lock(mutex_);
  loops_[index].state = LoopState::kIdle;
  NotifyLoop(loops_[index]);
  WakeThread();
}

void LoopScheduler::WaitForExit(size_t index) {
  const MutexLock lock(mutex_);
  while (loops_[index].state != LoopState::kExited) mutex_.Wait(loop_exited_);
}

void LoopScheduler::HandlePost(ScheduledLoop& entry) {
  const MutexLock lock(mutex_);
  NotifyLoop(entry);
  if (!is_scheduler_thread_) WakeThread();
}

void LoopScheduler::NotifyLoop(ScheduledLoop& entry) {
  entry.is_notified = true;
  if (entry.state != LoopState::kIdle) return;
  entry.state = LoopState::kReady;
  entry.ready_time = GetBootTime();
  ready_loops_.push_back(&entry);
}

void LoopScheduler::RunThread(Thread& thread) {
  pthread_setname_np(pthread_self(), "loop");
  is_scheduler_thread_ = true;
  const MutexLock lock(mutex_);
  while (!is_stopping_) {
    if (!ready_loops_.empty()) {
      SetRunningCount(running_count_ + 1);
      RunReadyLoop();
      SetRunningCount(running_count_ - 1);
    } else if (!has_poller_ && running_count_ < running_limit_) {
      has_poller_ = true;
      PollLoops(/*timeout_ms=*/-1);
      has_poller_ = is_wakeup_pending_ = false;
    } else {
      thread.is_parked = true;
      parked_threads_.push_back(&thread);
      while (thread.is_parked && !is_stopping_) mutex_.Wait(thread.wakeup);
      is_wakeup_pending_ = false;
    }
  }
}

void LoopScheduler::RunReadyLoop() {
  ScheduledLoop& entry = *ready_loops_.front();
  ready_loops_.pop_front();
  entry.state = LoopState::kRunning;
  entry.busy_start_time = std::min(entry.busy_start_time, GetBootTime());
  if (GetQueueDelay() > kWakeupDelay) WakeThread();
  do {
    DelayWatchdog();
    entry.is_notified = false;
    const bool has_events = std::exchange(entry.has_events, false);
    mutex_.Unlock();
    const SliceOutcome outcome = entry.loop->RunSlice(has_events);
    mutex_.Lock();
    if (outcome == SliceOutcome::kExited) {
      entry.state = LoopState::kExited;
      loop_exited_.notify_all();
      return;
    }
    entry.is_notified |= outcome == SliceOutcome::kBusy;
    SetRunningCount(running_count_);
    if (entry.is_notified && !ready_loops_.empty() &&
        GetBootTime() - entry.busy_start_time > kSaturationDelay) {
      running_limit_ = std::max(running_limit_, running_count_ + 1);
    }
    if (!has_poller_ && GetBootTime() >= poll_time_ + kPollInterval) PollLoops(0);
  } while (entry.is_notified &&
           (ready_loops_.empty() || (WakeThread() && GetQueueDelay() < kMaxHandoffDelay)));
  entry.state = LoopState::kIdle;
  if (entry.is_notified) return NotifyLoop(entry);
  entry.busy_start_time = kNoDeadline;
}

void LoopScheduler::PollLoops(int timeout_ms) {
  Epoll::EventArray storage;
  mutex_.Unlock();
  const std::span<const epoll_event> events = epoll_.WaitForEvents(storage, timeout_ms);
  mutex_.Lock();
  poll_time_ = GetBootTime();
  for (const epoll_event& event : events) {
    if (event.data.u64 == Epoll::kInterruptKey) {
      // A running thread may take the event that was meant for the poller.
      is_wakeup_pending_ = false;
      continue;
    }
    ScheduledLoop& entry = loops_[event.data.u64];
    entry.has_events = true;
    NotifyLoop(entry);
  }
}

bool LoopScheduler::WakeThread() {
  if (is_wakeup_pending_) return true;
  if (running_count_ >= running_limit_ || (!has_poller_ && parked_threads_.empty())) return false;
  is_wakeup_pending_ = true;
  if (has_poller_) {
    mutex_.Unlock();
    epoll_.InterruptWait();
  } else {
    Thread& thread = *parked_threads_.back();
    parked_threads_.pop_back();
    thread.is_parked = false;
    mutex_.Unlock();
    thread.wakeup.notify_one();
  }
  mutex_.Lock();
  return true;
}

Duration LoopScheduler::GetQueueDelay() const {
  return ready_loops_.empty() ? Duration() : GetBootTime() - ready_loops_.front()->ready_time;
}

void LoopScheduler::SetRunningCount(size_t running_count) {
  const TimePoint now = GetBootTime();
  busy_time_ +=
      (now - std::exchange(busy_end_time_, now)) * std::exchange(running_count_, running_count);
  const Duration interval = now - busy_start_time_;
  if (interval < kUtilizationInterval) return;
  running_limit_ = 1 + (std::exchange(busy_time_, {}) / (interval / 100 * kMaxUtilizationPercent));
  busy_start_time_ = now;
}

void LoopScheduler::DelayWatchdog() {
  const TimePoint deadline = GetBootTime() + kStallTimeout;
  if (deadline - watchdog_deadline_ < kStallTimeout / 2) return;
  watchdog_deadline_ = deadline;
  watchdog_timer_.SetDeadline(deadline);
}

void LoopScheduler::RunWatchdog() {
  pthread_setname_np(pthread_self(), "watchdog");
  while (true) {
    watchdog_timer_.WaitForExpiry();
    const MutexLock lock(mutex_);
    if (is_stopping_) return;
    if (running_count_ == 0) continue;
    DelayWatchdog();
    running_limit_ = std::max(running_limit_, running_count_ + 1);
    if (!has_poller_ || !ready_loops_.empty()) WakeThread();
  }
}

}  // namespace hivefs
