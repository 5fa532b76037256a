#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <optional>
#include <string>

#include "async/event_loop.h"
#include "simulation/environment/scheduler.h"

namespace hivefs {

// An EventLoop on simulated time. Each wake-up has a seeded delay, so loops interleave differently
// for each seed.
class SimulatedLoop final : public EventLoop {
 public:
  // Makes a loop, or no loop, current for the lifetime of this object.
  class Activation {
   public:
    explicit Activation(SimulatedLoop* loop)
        : previous_(SetCurrent(loop)), previous_simulated_(std::exchange(active_, loop)) {}
    Activation(const Activation&) = delete;
    Activation& operator=(const Activation&) = delete;
    ~Activation() {
      SetCurrent(previous_);
      active_ = previous_simulated_;
    }

   private:
    EventLoop* previous_;
    SimulatedLoop* previous_simulated_;
  };

  // The clock reads `clock_origin` at the start of the simulation.
  SimulatedLoop(SimulatedScheduler& scheduler, std::string process_name, TimePoint clock_origin)
      : scheduler_(scheduler),
        process_name_(std::move(process_name)),
        clock_origin_(clock_origin) {}

  // Returns the elapsed time and the process name of the calling code, for log lines.
  static std::string DescribeCaller();

  void Post(Callback callback) override;
  TimePoint GetTime() override { return clock_origin_ + scheduler_.elapsed_time(); }
  TimerId AddTimer(TimePoint deadline, Callback callback) override;
  void CancelTimer(TimerId timer) override { timers_.extract(timer); }
  uint64_t GenerateRandom() override { return scheduler_.random().Generate(); }

  // A paused loop queues its callbacks, and its clock keeps running.
  void SetPaused(bool is_paused);
  // Discards all present and future callbacks.
  void Stop();

 private:
  void ScheduleWakeUp();
  void RunCallbacks();

  static inline thread_local SimulatedLoop* active_ = nullptr;

  SimulatedScheduler& scheduler_;
  const std::string process_name_;
  const TimePoint clock_origin_;
  std::deque<Callback> callbacks_;
  absl::btree_map<TimerId, Callback> timers_;
  uint64_t timer_count_ = 0;
  std::optional<SimulatedScheduler::EventId> wake_up_;
  bool is_running_callbacks_ = false;
  bool is_paused_ = false;
  bool is_stopped_ = false;
};

}  // namespace hivefs
