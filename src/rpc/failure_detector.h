#pragma once

#include <algorithm>
#include <optional>

#include "base/units.h"

namespace hivefs {

// Decides from a peer's silence whether it has failed. Performs no I/O.
//
// Silence is counted in ticks of the observer, so a stall of the observer counts as one tick. Any
// received byte ends it, and the timeouts grow with the measured round-trip time.
class RpcFailureDetector {
 public:
  static constexpr Duration kTickInterval = 125ms;

  void RecordTick() { silence_ += kTickInterval; }
  void RecordRequest() { has_unconfirmed_request_ = true; }
  void RecordReceivedBytes() {
    silence_ = {};
    has_unconfirmed_request_ = false;
  }
  void RecordPing(TimePoint now) { ping_time_ = now; }
  // Returns true if the round-trip time rose so much that a second ping should confirm it.
  bool RecordPong(TimePoint now) {
    if (!ping_time_) return false;
    const Duration previous = round_trip_time_;
    round_trip_time_ = std::min(now - *ping_time_, kMaxRoundTripTime);
    ping_time_.reset();
    return round_trip_time_ > (2 * previous) + 50ms;
  }

  bool IsPingOutstanding() const { return ping_time_.has_value(); }
  // True if ticks must continue although no call is outstanding.
  bool IsAwaitingBytes() const {
    return IsPingOutstanding() || has_unconfirmed_request_ || silence_ > Duration::zero();
  }
  bool IsPingDue() const { return silence_ >= kPingDelay; }
  // True once in every kPingDelay of silence while a ping or the handshake is unanswered.
  bool IsProbeDue() const { return IsPingOutstanding() && silence_ % kPingDelay == Duration{}; }
  bool IsCallTimeoutReached() const { return silence_ > kCallTimeout + (2 * round_trip_time_); }
  bool IsCloseTimeoutReached() const { return silence_ > kCloseTimeout + (4 * round_trip_time_); }
  Duration GetSilence() const { return silence_; }

 private:
  static constexpr Duration kPingDelay = 3 * kTickInterval;
  static constexpr Duration kCallTimeout = 9 * kTickInterval;
  static constexpr Duration kCloseTimeout = 5s;
  static constexpr Duration kMaxRoundTripTime = 3s;

  Duration silence_{};
  Duration round_trip_time_{};
  std::optional<TimePoint> ping_time_;
  bool has_unconfirmed_request_ = false;
};

}  // namespace hivefs
