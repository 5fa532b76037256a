#include "io/linux_event_loop.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <array>
#include <span>

#include "io/io_ring.h"

namespace hivefs {
namespace {

// How long callbacks may post further callbacks before descriptors and timers are served.
constexpr Duration kCallbackTimeSlice = 100us;
// Loops whose callbacks take longer per run on average gain more from running in parallel.
constexpr Duration kMaxShortRunTime = 100us;
// How long a thread may leave its own descriptors unattended while it starts runs of other loops.
constexpr Duration kDeferredLoopTimeSlice = 300us;

int CheckSystemCall(int result, const char* name) {
  HIVEFS_CHECK(result >= 0, "{}", Status::FromErrno(errno, name).message());
  return result;
}

std::mt19937_64 CreateSeededGenerator() {
  std::random_device device("/dev/urandom");
  std::seed_seq seed{device(), device(), device(), device(), device(), device()};
  return std::mt19937_64(seed);
}

}  // namespace

LinuxEventLoop::LinuxEventLoop()
    : epoll_(CheckSystemCall(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")),
      wakeup_event_(CheckSystemCall(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")),
      timer_(CheckSystemCall(timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC), "timerfd_create")),
      random_(CreateSeededGenerator()) {
  // Each write and each expiry is an edge, so neither descriptor is ever read.
  AddListener(wakeup_event_.get(), EPOLLIN | EPOLLET, nullptr);
  AddListener(timer_.get(), EPOLLIN | EPOLLET, nullptr);
}

LinuxEventLoop::~LinuxEventLoop() { Stop(); }

void LinuxEventLoop::Run() {
  HIVEFS_CHECK(IsCurrent());
  LinuxEventLoop* const previous_owner = std::exchange(thread_owner_, this);
  std::unique_lock run_lock(run_mutex_);
  while (true) {
    RunCallbacks();
    ServeDeferredLoops();
    if (std::exchange(is_exit_requested_, false)) break;
    WaitForEvents(run_lock);
    RunExpiredTimers();
  }
  thread_owner_ = previous_owner;
}

void LinuxEventLoop::Stop() {
  EventLoop* const previous = SetCurrent(this);
  is_stopped_ = true;
  io_ring_.reset();
  TakeRemoteCallbacks();
  callbacks_.clear();
  std::exchange(timers_, {});
  SetCurrent(previous);
}

void LinuxEventLoop::Post(Callback callback) {
  if (is_stopped_.load(std::memory_order_relaxed)) return;
  if (IsCurrent()) {
    callbacks_.push_back(std::move(callback));
    return;
  }
  {
    const std::lock_guard lock(remote_mutex_);
    remote_callbacks_.push_back(std::move(callback));
    has_remote_callbacks_ = true;
  }
  if (!is_sleeping_ || !is_sleeping_.exchange(false)) return;
  if (thread_owner_ != nullptr && thread_owner_->HasShortRuns() && HasShortRuns()) {
    thread_owner_->deferred_loops_.push_back(this);
  } else {
    WakeThread();
  }
}

TimePoint LinuxEventLoop::GetTime() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return TimePoint(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

EventLoop::TimerId LinuxEventLoop::AddTimer(TimePoint deadline, Callback callback) {
  const TimerId timer(deadline, ++last_timer_serial_);
  timers_.emplace(timer, std::move(callback));
  return timer;
}

// The callback is destroyed outside the map, because its destructor may cancel other timers.
void LinuxEventLoop::CancelTimer(TimerId timer) { timers_.extract(timer); }

void LinuxEventLoop::AddListener(int descriptor, uint32_t events, EpollListener* listener) {
  const uint32_t serial = ++last_listener_serial_;
  if (listener != nullptr) listeners_[descriptor] = {listener, serial};
  epoll_event event{.events = events, .data = {.u64 = (uint64_t{serial} << 32) + descriptor}};
  CheckSystemCall(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event), "epoll_ctl");
}

void LinuxEventLoop::RemoveListener(int descriptor) {
  listeners_.erase(descriptor);
  epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, descriptor, nullptr);
}

IoRing* LinuxEventLoop::GetIoRing() {
  if (!io_ring_) io_ring_ = IoRing::Create(*this);
  return io_ring_->get();
}

void LinuxEventLoop::RunCallbacks() {
  TakeRemoteCallbacks();
  if (callbacks_.empty()) return;
  const TimePoint start_time = GetTime();
  Duration run_time{};
  while (!callbacks_.empty() && run_time < kCallbackTimeSlice) {
    running_callbacks_.swap(callbacks_);
    for (Callback& callback : running_callbacks_) std::exchange(callback, nullptr)();
    running_callbacks_.clear();
    TakeRemoteCallbacks();
    run_time = GetTime() - start_time;
  }
  // The cap keeps one preemption from dominating the average.
  const Duration average = average_run_time_.load(std::memory_order_relaxed);
  average_run_time_.store(average + ((std::min(run_time, 4 * kMaxShortRunTime) - average) / 8),
                          std::memory_order_relaxed);
}

void LinuxEventLoop::TakeRemoteCallbacks() {
  if (!has_remote_callbacks_) return;
  const std::lock_guard lock(remote_mutex_);
  std::ranges::move(remote_callbacks_, std::back_inserter(callbacks_));
  remote_callbacks_.clear();
  has_remote_callbacks_ = false;
}

void LinuxEventLoop::RunExpiredTimers() {
  const TimePoint now = GetTime();
  if (armed_deadline_ <= now) armed_deadline_ = kNoDeadline;
  while (!timers_.empty() && timers_.begin()->first.first <= now) {
    timers_.extract(timers_.begin()).mapped()();
  }
}

// A timer that is armed too early is left alone: most timers are cancelled timeouts.
void LinuxEventLoop::ArmTimer() {
  if (timers_.empty() || timers_.begin()->first.first >= armed_deadline_) return;
  armed_deadline_ = timers_.begin()->first.first;
  const Duration time = std::max(armed_deadline_.time_since_epoch(), 1ns);  // 0 would disarm.
  const itimerspec setting{.it_value = {.tv_sec = time / 1s, .tv_nsec = (time % 1s).count()}};
  CheckSystemCall(timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr),
                  "timerfd_settime");
}

bool LinuxEventLoop::CanSleep() {
  return callbacks_.empty() && !has_remote_callbacks_ && !is_exit_requested_ &&
         GetTime() >= poll_deadline_;
}

void LinuxEventLoop::WaitForEvents(std::unique_lock<std::mutex>& run_lock) {
  const bool can_sleep = CanSleep();
  if (can_sleep) {
    ArmTimer();
    is_in_blocking_wait_ = true;
    run_lock.unlock();
    is_sleeping_ = true;
  }
  std::array<epoll_event, 128> events;
  const int timeout_ms = can_sleep && !has_remote_callbacks_ ? -1 : 0;
  const int result = epoll_wait(epoll_.get(), events.data(), events.size(), timeout_ms);
  const int count = result < 0 && errno == EINTR ? 0 : CheckSystemCall(result, "epoll_wait");
  if (can_sleep) {
    run_lock.lock();
    is_in_blocking_wait_ = false;
    is_sleeping_ = false;
  }
  for (const epoll_event& event : std::span(events).first(count)) {
    // Another thread may have removed the listener since epoll_wait returned.
    const auto entry = listeners_.find(static_cast<int>(event.data.u64));
    if (entry != listeners_.end() && entry->second.serial == event.data.u64 >> 32) {
      entry->second.listener->HandleEvents(event.events);
    }
  }
}

bool LinuxEventLoop::HasShortRuns() const {
  return average_run_time_.load(std::memory_order_relaxed) < kMaxShortRunTime;
}

void LinuxEventLoop::WakeThread() { eventfd_write(wakeup_event_.get(), 1); }

void LinuxEventLoop::ServeDeferredLoops() {
  if (deferred_loops_.empty()) return;
  const TimePoint end_time = GetTime() + kDeferredLoopTimeSlice;
  for (; !deferred_loops_.empty(); deferred_loops_.pop_front()) {
    LinuxEventLoop& loop = *deferred_loops_.front();
    const bool has_time = callbacks_.empty() && GetTime() < end_time;
    if (!has_time || !loop.RunOnCallingThread()) loop.WakeThread();
  }
}

bool LinuxEventLoop::RunOnCallingThread() {
  const std::unique_lock run_lock(run_mutex_, std::try_to_lock);
  if (!run_lock || !is_in_blocking_wait_ || is_exit_requested_) return false;
  EventLoop* const previous = SetCurrent(this);
  RunCallbacks();
  SetCurrent(previous);
  if (!CanSleep()) return false;
  ArmTimer();
  is_sleeping_ = true;
  return !has_remote_callbacks_;
}

}  // namespace hivefs
