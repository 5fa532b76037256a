#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "async/task_scope.h"
#include "io/environment.h"
#include "simulation/environment/simulated_disk.h"
#include "simulation/environment/simulated_loop.h"
#include "simulation/environment/simulated_network.h"

namespace hivefs {

struct SimulatedProcessOptions {
  Role role = Role::kNode;
  std::string identity_name;  // The name of the process, if empty.
  size_t loop_count = 1;
  std::string pool_name;  // Processes with different values reject each other's credentials.
};

// A machine that runs one process at a time. After Kill or CutPower it is at once a new, empty
// process with new loops and the same disk.
class SimulatedProcess final : public Environment {
 public:
  SimulatedProcess(SimulatedScheduler& scheduler, SimulatedFabric& fabric, const std::string& name,
                   const SimulatedProcessOptions& options);

  std::span<EventLoop* const> GetLoops() override { return current_loops_; }
  Disk& GetDisk() override { return disk_; }
  Network& GetNetwork() override { return network_; }
  Result<std::unique_ptr<KeyValueStore>> OpenKeyValueStore(std::string directory,
                                                           KeyValueOptions options) override;
  Timestamp GetWallTime() override;
  void PostWork(Callback work) override;
  void ExitWithError(const Status& error) override;

  const std::string& name() const { return network_.name(); }
  SimulatedDisk& disk() { return disk_; }
  SimulatedLoop& main_loop() { return *loops_.front(); }
  // The argument of the last ExitWithError, which also kills the process.
  const Status& exit_error() const { return exit_error_; }
  void ClearExitError() { exit_error_ = {}; }
  // The number of processes that have ended on this machine.
  uint64_t exit_count() const { return exit_count_; }

  // Calls `function` at once, with the main loop of this process current.
  template <typename Function>
  decltype(auto) Call(Function function) {
    const SimulatedLoop::Activation activation(&main_loop());
    return function();
  }

  // Runs the coroutine `function` on the main loop. The end of the process cancels it, and then
  // the Future stays pending.
  template <typename Function>
  auto Submit(Function function) {
    return tasks_->Submit(std::move(function));
  }
  // The same with no result.
  template <typename Function>
  void Spawn(Function function) {
    Call([&] { static_cast<void>(Submit(std::move(function))); });
  }

  // Keeps `object` until the process ends. Tasks are destroyed first, then objects, newest first.
  template <typename T>
  T& Own(std::unique_ptr<T> object) {
    T& reference = *object;
    objects_.emplace_back(std::move(object));
    return reference;
  }
  // Constructs an owned object on the main loop.
  template <typename T, typename... Arguments>
  T& Emplace(Arguments&&... arguments) {
    return Own(Call([&] { return std::make_unique<T>(std::forward<Arguments>(arguments)...); }));
  }

  // Like SIGKILL: peers see their connections close, and unsynced file data stays unsynced. The
  // caller of Kill or CutPower is not a task of this process.
  void Kill();
  // Peers see silence, and the disk loses unsynced data.
  void CutPower();
  // Like SIGSTOP and SIGCONT.
  void Pause() { SetPaused(true); }
  void Resume() { SetPaused(false); }
  void JumpWallClock(Duration offset) { wall_clock_origin_ += offset; }

 private:
  friend class Simulator;

  void Start();
  void Stop();
  void SetPaused(bool is_paused);

  SimulatedScheduler& scheduler_;
  SimulatedFabric& fabric_;
  const size_t loop_count_;
  // Promises may still refer to the loops of ended processes.
  std::vector<std::unique_ptr<SimulatedLoop>> stopped_loops_;
  std::vector<std::unique_ptr<SimulatedLoop>> loops_;
  std::vector<EventLoop*> current_loops_;
  SimulatedDisk disk_;
  SimulatedNetwork network_;
  Duration wall_clock_origin_ = std::chrono::seconds(1'800'000'000);
  Status exit_error_;
  uint64_t exit_count_ = 0;
  bool is_exiting_ = false;
  bool is_driver_ = false;
  uint64_t work_count_ = 0;
  std::map<uint64_t, Callback> pending_work_;
  std::vector<std::shared_ptr<void>> objects_;
  std::unique_ptr<TaskScope> tasks_;
};

}  // namespace hivefs
