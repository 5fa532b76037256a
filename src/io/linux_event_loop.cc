#include "io/linux_event_loop.h"

#include <sched.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <array>
#include <span>

#include "io/io_ring.h"

#define X(n) ([]{static const int v = atoi(getenv(#n) ? getenv(#n) : "0"); return v;}())
#include <cstdlib>
namespace hivefs {
namespace {

// How long callbacks may post further callbacks before descriptors and timers are served.
constexpr Duration kCallbackTimeSlice = 100us;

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
    const TimePoint end_time = GetTime() + kCallbackTimeSlice;
    while (RunCallbacks(end_time) && !deferred_loops_.empty()) RunDeferredLoop(end_time);
    DelegateDeferredLoops();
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
  PushRemoteCallback(std::move(callback));
  if (!is_sleeping_) return;
  if (shares_threads_ && thread_owner_ != nullptr && thread_owner_->shares_threads_) {
    thread_owner_->DeferLoop(this);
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
  if (listener != nullptr) listeners_[descriptor] = {.listener = listener, .serial = serial};
  epoll_event event{.events = events, .data = {.u64 = (uint64_t{serial} << 32) + descriptor}};
  CheckSystemCall(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event), "epoll_ctl");
}

void LinuxEventLoop::RemoveListener(int descriptor) {
  listeners_.erase(descriptor);
  epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, descriptor, nullptr);
}

IoRing* LinuxEventLoop::GetIoRing() {
  LinuxEventLoop& loop = thread_owner_ != nullptr ? *thread_owner_ : GetCurrent();
  if (!loop.io_ring_) loop.io_ring_ = IoRing::Create(loop);
  return loop.io_ring_->get();
}

bool LinuxEventLoop::RunCallbacks(TimePoint end_time) {
  while (true) {
    TakeRemoteCallbacks();
    running_callbacks_.swap(callbacks_);
    for (Callback& callback : running_callbacks_) std::exchange(callback, nullptr)();
    running_callbacks_.clear();
    if (GetTime() >= end_time) return false;
    if (callbacks_.empty() && !has_remote_callbacks_) return true;
  }
}

void LinuxEventLoop::PushRemoteCallback(Callback callback) {
  const std::lock_guard lock(remote_mutex_);
  remote_callbacks_.push_back(std::move(callback));
  has_remote_callbacks_ = true;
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
  } else if (count == 0 && callbacks_.empty() && !has_remote_callbacks_) {
    // The awaited thread, such as the kernel worker that completes a write, may need this
    // processor.
    if (!X(NO_YIELD)) sched_yield();
  }
  for (const epoll_event& event : std::span(events).first(count)) {
    // Another thread may have removed the listener since epoll_wait returned.
    const auto entry = listeners_.find(static_cast<int>(event.data.u64));
    if (entry != listeners_.end() && entry->second.serial == event.data.u64 >> 32) {
      entry->second.listener->HandleEvents(event.events);
    }
  }
}

void LinuxEventLoop::WakeThread() {
  if (is_sleeping_.exchange(false)) eventfd_write(wakeup_event_.get(), 1);
}

void LinuxEventLoop::DeferLoop(LinuxEventLoop* loop) {
  if (loop != this && std::ranges::count(deferred_loops_, loop) == 0)
    deferred_loops_.push_back(loop);
}

void LinuxEventLoop::RunDeferredLoop(TimePoint end_time) {
  LinuxEventLoop& loop = *deferred_loops_.front();
  deferred_loops_.erase(deferred_loops_.begin());
  if (!loop.has_remote_callbacks_ || !loop.is_sleeping_.exchange(false)) return;
  std::unique_lock run_lock(loop.run_mutex_, std::try_to_lock);
  const bool can_run = run_lock && loop.is_in_blocking_wait_;
  if (can_run) {
    SetCurrent(&loop);
    loop.RunCallbacks(end_time);
    SetCurrent(this);
    loop.ArmTimer();
  }
  const bool is_idle = can_run && loop.CanSleep();
  if (run_lock) run_lock.unlock();
  loop.is_sleeping_ = true;
  if (!is_idle || loop.has_remote_callbacks_) loop.WakeThread();
}

void LinuxEventLoop::DelegateDeferredLoops() {
  std::erase_if(deferred_loops_, [](const LinuxEventLoop* loop) {
    return !loop->has_remote_callbacks_ || !loop->is_sleeping_;
  });
  if (deferred_loops_.empty()) return;
  LinuxEventLoop& delegate = *deferred_loops_.front();
  if (deferred_loops_.size() > 1) {
    delegate.PushRemoteCallback([loops = deferred_loops_] {
      for (LinuxEventLoop* loop : loops) thread_owner_->DeferLoop(loop);
    });
  }
  deferred_loops_.clear();
  delegate.WakeThread();
}

}  // namespace hivefs
