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
  while (true) {
    RunCallbacks();
    if (std::exchange(is_exit_requested_, false)) return;
    WaitForEvents();
    RunExpiredTimers();
  }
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
  if (is_sleeping_ && is_sleeping_.exchange(false)) eventfd_write(wakeup_event_.get(), 1);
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
  epoll_event event{.events = events, .data = {.ptr = listener}};
  CheckSystemCall(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event), "epoll_ctl");
}

void LinuxEventLoop::RemoveListener(int descriptor) {
  epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, descriptor, nullptr);
}

IoRing* LinuxEventLoop::GetIoRing() {
  if (!io_ring_) io_ring_ = IoRing::Create(*this);
  return io_ring_->get();
}

void LinuxEventLoop::RunCallbacks() {
  const TimePoint end_time = GetTime() + kCallbackTimeSlice;
  while (true) {
    TakeRemoteCallbacks();
    running_callbacks_.swap(callbacks_);
    for (Callback& callback : running_callbacks_) std::exchange(callback, nullptr)();
    running_callbacks_.clear();
    if (callbacks_.empty() || GetTime() >= end_time) return;
  }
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

void LinuxEventLoop::WaitForEvents() {
  if (!callbacks_.empty() || GetTime() < poll_deadline_) {
static const int y = atoi(getenv("XY"));
    if (PollDescriptors(0) == 0 && y && callbacks_.empty()) sched_yield();
    return;
  }
  ArmTimer();
  is_sleeping_ = true;
  PollDescriptors(has_remote_callbacks_ ? 0 : -1);
  is_sleeping_ = false;
}

int LinuxEventLoop::PollDescriptors(int timeout_ms) {
  std::array<epoll_event, 128> events;
  const int count = epoll_wait(epoll_.get(), events.data(), events.size(), timeout_ms);
  if (count < 0 && errno == EINTR) return 0;
  for (const epoll_event& event : std::span(events).first(CheckSystemCall(count, "epoll_wait"))) {
    if (auto* listener = static_cast<EpollListener*>(event.data.ptr)) {
      listener->HandleEvents(event.events);
    }
  }
  return count;
}

}  // namespace hivefs
