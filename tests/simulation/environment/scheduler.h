#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <utility>

#include "async/event_loop.h"
#include "simulation/environment/random.h"

namespace hivefs {

// The simulation's clock, event queue and only source of randomness.
class SimulatedScheduler {
 public:
  // The elapsed time at which the event runs, and a serial number.
  using EventId = std::pair<Duration, uint64_t>;

  explicit SimulatedScheduler(uint64_t seed) : random_(seed) {}

  SeededRandom& random() { return random_; }
  Duration elapsed_time() const { return elapsed_time_; }
  uint64_t event_count() const { return event_count_; }
  // A hash of the times and order of all past events. Equal seeds give equal hashes.
  uint64_t trace_hash() const { return trace_hash_; }

  EventId ScheduleEvent(Duration delay, Callback callback) {
    const EventId id{elapsed_time_ + std::max(delay, Duration(0)), ++event_count_};
    events_.emplace(id, std::move(callback));
    return id;
  }
  void CancelEvent(EventId id) { events_.erase(id); }

  // Runs the next event that is due by `time_limit`. If there is none, advances the clock to
  // `time_limit` and returns false.
  bool RunNextEvent(Duration time_limit) {
    if (events_.empty() || events_.begin()->first.first > time_limit) {
      elapsed_time_ = std::max(elapsed_time_, time_limit);
      return false;
    }
    auto event = events_.extract(events_.begin());
    elapsed_time_ = event.key().first;
    trace_hash_ = (trace_hash_ ^ event.key().second) * 0x100000001b3 + elapsed_time_.count();
    event.mapped()();
    return true;
  }

  void DiscardEvents() { std::exchange(events_, {}); }

 private:
  SeededRandom random_;
  Duration elapsed_time_{};
  uint64_t event_count_ = 0;
  uint64_t trace_hash_ = 0;
  absl::btree_map<EventId, Callback> events_;
};

}  // namespace hivefs
