#include "io/linux_event_loop.h"

#include <sched.h>

#include <bit>

#include "io/io_ring.h"

namespace hivefs {
namespace {

// How long callbacks may post further callbacks before descriptors and timers are served.
constexpr Duration kCallbackTimeSlice = 100us;
// A wakeup that takes this long has waited for a scheduler tick. Further ones probably would too.
constexpr Duration kContendedWakeupLatency = 1ms;
constexpr Duration kContentionDuration = 100ms;
// The competing process runs meanwhile, which makes the loop eligible to preempt it.
constexpr Duration kContendedWakeupDelay = 120us;

std::mt19937_64 CreateSeededGenerator() {
  std::random_device device("/dev/urandom");
  std::seed_seq seed{device(), device(), device(), device(), device(), device()};
  return std::mt19937_64(seed);
}

}  // namespace

LinuxEventLoop::LinuxEventLoop() : random_(CreateSeededGenerator()) {
  epoll_.AddDescriptor(timer_.descriptor(), EPOLLIN | EPOLLET, Epoll::kInterruptKey);
}

LinuxEventLoop::~LinuxEventLoop() { Stop(); }

void LinuxEventLoop::Run() {
  HIVEFS_CHECK(IsCurrent());
  while (true) {
    RunCallbacks();
    if (std::exchange(is_exit_requested_, false)) return;
    if (PrepareToSleep()) {
      HandleEvents(/*timeout_ms=*/-1);
    } else if (HandleEvents(0) == 0 && callbacks_.empty() && !has_remote_callbacks_) {
      // The awaited thread, such as the kernel worker that completes a write, may need this
      // processor.
      sched_yield();
    }
    is_sleeping_ = false;
    RunExpiredTimers();
  }
}

SliceOutcome LinuxEventLoop::RunSlice(bool has_events) {
  SetCurrent(this);
  is_sleeping_ = false;
  while (has_events) has_events = HandleEvents(0) == std::tuple_size_v<Epoll::EventArray>;
  RunExpiredTimers();
  RunCallbacks();
  if (std::exchange(is_exit_requested_, false)) return SliceOutcome::kExited;
  return PrepareToSleep() ? SliceOutcome::kIdle : SliceOutcome::kBusy;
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
  AddRemoteCallback(std::move(callback));
  if (is_sleeping_ && is_sleeping_.exchange(false)) wakeup_handler_();
}

void LinuxEventLoop::PostBeforeSleep(Callback callback) {
  const TimePoint post_time = GetTime();
  Callback measured = [this, post_time, callback = std::move(callback)]() mutable {
    RecordWakeupLatency(GetTime() - post_time);
    callback();
  };
  if (post_time >= contention_end_.load() || is_stopped_) return Post(std::move(measured));
  AddRemoteCallback(std::move(measured));
  if (is_sleeping_) wakeup_timer_->SetDeadline(post_time + kContendedWakeupDelay);
}

void LinuxEventLoop::RecordWakeupLatency(Duration latency) {
  if (latency < kContendedWakeupLatency) return;
  if (!wakeup_timer_) {
    epoll_.AddDescriptor(wakeup_timer_.emplace().descriptor(), EPOLLIN | EPOLLET,
                         Epoll::kInterruptKey);
  }
  contention_end_ = GetTime() + kContentionDuration;
}

void LinuxEventLoop::AddRemoteCallback(Callback callback) {
  const MutexLock lock(remote_mutex_);
  remote_callbacks_.push_back(std::move(callback));
  has_remote_callbacks_ = true;
}

TimePoint LinuxEventLoop::GetTime() { return GetBootTime(); }

EventLoop::TimerId LinuxEventLoop::AddTimer(TimePoint deadline, Callback callback) {
  const TimerId timer(deadline, ++last_timer_serial_);
  timers_.emplace(timer, std::move(callback));
  return timer;
}

// The callback is destroyed outside the map, because its destructor may cancel other timers.
void LinuxEventLoop::CancelTimer(TimerId timer) { timers_.extract(timer); }

void LinuxEventLoop::AddListener(int descriptor, uint32_t events, EpollListener* listener) {
  epoll_.AddDescriptor(descriptor, events, std::bit_cast<uint64_t>(listener));
}

void LinuxEventLoop::RemoveListener(int descriptor) { epoll_.RemoveDescriptor(descriptor); }

IoRing* LinuxEventLoop::GetIoRing() {
  if (!io_ring_) io_ring_ = IoRing::Create(*this);
  return io_ring_->get();
}

void LinuxEventLoop::RunCallbacks() {
  const TimePoint end_time = GetTime() + kCallbackTimeSlice;
  do {
    TakeRemoteCallbacks();
    running_callbacks_.swap(callbacks_);
    for (Callback& callback : running_callbacks_) std::exchange(callback, nullptr)();
    running_callbacks_.clear();
  } while ((!callbacks_.empty() || has_remote_callbacks_) && GetTime() < end_time);
}

void LinuxEventLoop::TakeRemoteCallbacks() {
  if (!has_remote_callbacks_) return;
  const MutexLock lock(remote_mutex_);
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
  timer_.SetDeadline(armed_deadline_);
}

bool LinuxEventLoop::PrepareToSleep() {
  if (!callbacks_.empty() || has_remote_callbacks_ || GetTime() < poll_deadline_) return false;
  ArmTimer();
  is_sleeping_ = true;
  return !has_remote_callbacks_;
}

size_t LinuxEventLoop::HandleEvents(int timeout_ms) {
  Epoll::EventArray storage;
  const std::span<const epoll_event> events = epoll_.WaitForEvents(storage, timeout_ms);
  for (const epoll_event& event : events) {
    if (const uint64_t key = event.data.u64; key != Epoll::kInterruptKey) {
      std::bit_cast<EpollListener*>(key)->HandleEvents(event.events);
    }
  }
  return events.size();
}

}  // namespace hivefs
