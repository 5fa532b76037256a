#include "io/epoll.h"

#include <sys/eventfd.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <algorithm>
#include <tuple>

namespace hivefs {
namespace {

int CheckSystemCall(int result, const char* name) {
  HIVEFS_CHECK(result >= 0, "{}", Status::FromErrno(errno, name).message());
  return result;
}

}  // namespace

TimePoint GetBootTime() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return TimePoint(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

Epoll::Epoll()
    : epoll_(CheckSystemCall(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")),
      interrupt_event_(CheckSystemCall(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")) {
  // Each write is an edge, so the descriptor is never read.
  AddDescriptor(interrupt_event_.get(), EPOLLIN | EPOLLET, kInterruptKey);
}

void Epoll::AddDescriptor(int descriptor, uint32_t events, uint64_t key) {
  epoll_event event{.events = events, .data = {.u64 = key}};
  CheckSystemCall(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event), "epoll_ctl");
}

void Epoll::RemoveDescriptor(int descriptor) {
  epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, descriptor, nullptr);
}

std::span<const epoll_event> Epoll::WaitForEvents(EventArray& storage, int timeout_ms) {
  const int result =
      epoll_wait(epoll_.get(), storage.data(), std::tuple_size_v<EventArray>, timeout_ms);
  if (result < 0 && errno == EINTR) return {};
  return std::span(storage).first(CheckSystemCall(result, "epoll_wait"));
}

void Epoll::InterruptWait() { eventfd_write(interrupt_event_.get(), 1); }

TimerDescriptor::TimerDescriptor()
    : timer_(CheckSystemCall(timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC), "timerfd_create")) {}

void TimerDescriptor::SetDeadline(TimePoint deadline) {
  const Duration time = std::max(deadline.time_since_epoch(), 1ns);  // 0 would disarm.
  const itimerspec setting{.it_value = {.tv_sec = time / 1s, .tv_nsec = (time % 1s).count()}};
  CheckSystemCall(timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr),
                  "timerfd_settime");
}

void TimerDescriptor::WaitForExpiry() {
  uint64_t expiry_count = 0;
  std::ignore = read(timer_.get(), &expiry_count, sizeof(expiry_count));
}

}  // namespace hivefs
