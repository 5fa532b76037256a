#include "simulation/environment/simulated_loop.h"

namespace hivefs {
namespace {

// Never zero, so that time advances for a coroutine that yields in a loop.
constexpr LatencyModel kWakeUpLatency{.minimum = 1us, .maximum = 20us};

}  // namespace

std::string SimulatedLoop::DescribeCaller() {
  if (active_ == nullptr) return {};
  const std::chrono::duration<double> elapsed_time = active_->scheduler_.elapsed_time();
  return fmt::format("{:11.6f} {}", elapsed_time.count(), active_->process_name_);
}

void SimulatedLoop::Post(Callback callback) {
  if (is_stopped_) return;
  callbacks_.push_back(std::move(callback));
  ScheduleWakeUp();
}

EventLoop::TimerId SimulatedLoop::AddTimer(TimePoint deadline, Callback callback) {
  const TimerId timer{deadline, ++timer_count_};
  if (!is_stopped_ && deadline != kNoDeadline) {
    timers_.emplace(timer, std::move(callback));
    ScheduleWakeUp();
  }
  return timer;
}

void SimulatedLoop::SetPaused(bool is_paused) {
  is_paused_ = is_paused;
  ScheduleWakeUp();
}

void SimulatedLoop::Stop() {
  const Activation activation(this);
  is_stopped_ = true;
  std::exchange(callbacks_, {});
  std::exchange(timers_, {});
}

void SimulatedLoop::ScheduleWakeUp() {
  if (is_running_callbacks_ || is_paused_ || (callbacks_.empty() && timers_.empty())) return;
  Duration delay{};
  if (callbacks_.empty()) delay = std::max(timers_.begin()->first.first, GetTime()) - GetTime();
  if (wake_up_) {
    if (wake_up_->first <= scheduler_.elapsed_time() + delay + kWakeUpLatency.maximum) return;
    scheduler_.CancelEvent(*wake_up_);
  }
  wake_up_ = scheduler_.ScheduleEvent(delay + kWakeUpLatency.Sample(scheduler_.random()),
                                      [this] { RunCallbacks(); });
}

void SimulatedLoop::RunCallbacks() {
  const Activation activation(this);
  wake_up_.reset();
  is_running_callbacks_ = true;
  // Both counts are fixed in advance, so that callbacks that add callbacks cannot stop the clock.
  for (size_t count = timers_.size(); count > 0 && !is_paused_; --count) {
    if (timers_.empty() || timers_.begin()->first.first > GetTime()) break;
    timers_.extract(timers_.begin()).mapped()();
  }
  for (size_t count = callbacks_.size(); count > 0 && !is_paused_; --count) {
    Callback callback = std::move(callbacks_.front());
    callbacks_.pop_front();
    callback();
  }
  is_running_callbacks_ = false;
  ScheduleWakeUp();
}

}  // namespace hivefs
