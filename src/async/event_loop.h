#pragma once

#include <absl/functional/any_invocable.h>

#include <cstdint>
#include <utility>

#include "base/check.h"
#include "base/units.h"

namespace hivefs {

using Callback = absl::AnyInvocable<void()>;

// A single-threaded executor with a clock and a random source. Unless its header says otherwise,
// an object is created, used and destroyed on one loop. A loop outlives all of its objects.
class EventLoop {
 public:
  // The deadline and a serial number.
  using TimerId = std::pair<TimePoint, uint64_t>;

  virtual ~EventLoop() = default;

  // The loop that runs the calling code.
  static EventLoop& GetCurrent() {
    HIVEFS_CHECK(current_ != nullptr, "the calling thread runs no event loop");
    return *current_;
  }
  bool IsCurrent() const { return current_ == this; }

  // Runs `callback` later, never inline; the callbacks of one caller run in order. This is the only
  // thread-safe method. A stopped loop discards the callback.
  virtual void Post(Callback callback) = 0;

  virtual TimePoint GetTime() = 0;
  virtual TimerId AddTimer(TimePoint deadline, Callback callback) = 0;
  // Has no effect on a timer that has fired.
  virtual void CancelTimer(TimerId timer) = 0;
  // Uniform, and independent between process starts. Not for key material.
  virtual uint64_t GenerateRandom() = 0;

 protected:
  // Returns the previous loop of the calling thread.
  static EventLoop* SetCurrent(EventLoop* loop) { return std::exchange(current_, loop); }

 private:
  static inline thread_local EventLoop* current_ = nullptr;
};

inline TimePoint GetTime() { return EventLoop::GetCurrent().GetTime(); }
inline uint64_t GenerateRandom() { return EventLoop::GetCurrent().GenerateRandom(); }

}  // namespace hivefs
