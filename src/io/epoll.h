#pragma once

// The kernel objects on which event loops wait. A failure to create or use one ends the process.

#include <sys/epoll.h>

#include <array>
#include <span>

#include "base/units.h"
#include "io/posix_file.h"

namespace hivefs {

// The clock of real event loops, which includes the time for which the machine was suspended.
TimePoint GetBootTime();

// An epoll instance. Thread-safe.
class Epoll {
 public:
  using EventArray = std::array<epoll_event, 128>;
  static constexpr uint64_t kInterruptKey = UINT64_MAX;

  Epoll();

  // It is readable while an event is pending.
  int descriptor() const { return epoll_.get(); }
  // The only one that InterruptWait uses.
  int interrupt_descriptor() const { return interrupt_event_.get(); }
  // `key` becomes the `data.u64` of the descriptor's events.
  void AddDescriptor(int descriptor, uint32_t events, uint64_t key);
  void RemoveDescriptor(int descriptor);
  // Returns a prefix of `storage`, which a signal may leave empty. A timeout of -1 is infinite.
  std::span<const epoll_event> WaitForEvents(EventArray& storage, int timeout_ms);
  // One current or later wait receives an event with kInterruptKey.
  void InterruptWait();

 private:
  const FileDescriptor epoll_;
  const FileDescriptor interrupt_event_;
};

// A timerfd on the clock of GetBootTime. Thread-safe.
class TimerDescriptor {
 public:
  TimerDescriptor();

  // Each expiry is an edge, so with EPOLLET it need not be read.
  int descriptor() const { return timer_.get(); }
  // Replaces the previous deadline.
  void SetDeadline(TimePoint deadline);
  // A signal may end the wait early.
  void WaitForExpiry();

 private:
  const FileDescriptor timer_;
};

}  // namespace hivefs
