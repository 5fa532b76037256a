#include "simulation/environment/simulated_process.h"

#include <spdlog/spdlog.h>

namespace hivefs {
namespace {

constexpr LatencyModel kWorkLatency{.minimum = 5us, .maximum = 300us};

}  // namespace

SimulatedProcess::SimulatedProcess(SimulatedScheduler& scheduler, SimulatedFabric& fabric,
                                   const std::string& name, const SimulatedProcessOptions& options)
    : scheduler_(scheduler),
      fabric_(fabric),
      loop_count_(options.loop_count),
      disk_(scheduler),
      network_(fabric, name,
               {options.role, options.identity_name.empty() ? name : options.identity_name},
               options.pool_name) {
  Start();
}

Result<std::unique_ptr<KeyValueStore>> SimulatedProcess::OpenKeyValueStore(
    std::string directory, KeyValueOptions /*options*/) {
  return disk_.OpenKeyValueStore(directory);
}

Timestamp SimulatedProcess::GetWallTime() {
  const Duration time = wall_clock_origin_ + scheduler_.elapsed_time();
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  return {seconds.count(), static_cast<uint32_t>((time - seconds).count())};
}

void SimulatedProcess::PostWork(Callback work) {
  const uint64_t id = ++work_count_;
  pending_work_.emplace(id, std::move(work));
  scheduler_.ScheduleEvent(kWorkLatency.Sample(scheduler_.random()), [this, id] {
    if (auto entry = pending_work_.extract(id)) entry.mapped()();
  });
}

void SimulatedProcess::ExitWithError(const Status& error) {
  spdlog::error("{} exits: {}", name(), error.message());
  if (is_exiting_) return;
  exit_error_ = error;
  if (is_driver_) return;
  SetPaused(true);
  is_exiting_ = true;
  scheduler_.ScheduleEvent(0s, [this] {
    if (is_exiting_) Kill();
  });
}

void SimulatedProcess::Kill() {
  HIVEFS_CHECK(!is_driver_ && !main_loop().IsCurrent(), "process {} kills itself", name());
  Stop();
  std::ranges::move(std::exchange(loops_, {}), std::back_inserter(stopped_loops_));
  Start();
}

void SimulatedProcess::CutPower() {
  Kill();
  fabric_.PowerOff(name());
  disk_.CutPower();
}

void SimulatedProcess::Start() {
  const TimePoint clock_origin(scheduler_.random().GenerateDuration(1h, 1000h));
  current_loops_.clear();
  for (size_t index = 0; index < loop_count_; ++index) {
    loops_.push_back(std::make_unique<SimulatedLoop>(scheduler_, name(), clock_origin));
    current_loops_.push_back(loops_.back().get());
  }
  tasks_ = Call([] { return std::make_unique<TaskScope>(); });
  is_exiting_ = false;
}

void SimulatedProcess::Stop() {
  const SimulatedLoop::Activation activation(&main_loop());
  disk_.AbortOperations();
  for (const auto& loop : loops_) loop->Stop();
  std::exchange(pending_work_, {});
  tasks_->CancelAll();
  while (!objects_.empty()) objects_.pop_back();
  // A real process runs no destructors when it is killed, so what they started has no effect.
  std::exchange(pending_work_, {});
  disk_.DiscardOperations();
  ++exit_count_;
}

void SimulatedProcess::SetPaused(bool is_paused) {
  if (is_exiting_) return;
  for (const auto& loop : loops_) loop->SetPaused(is_paused);
}

}  // namespace hivefs
