#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <type_traits>
#include <vector>

#include "simulation/environment/simulated_process.h"

namespace hivefs {

// Many processes on one thread and on simulated time. The seed determines the whole execution.
//
// The code that owns the simulator is itself the driver process: the driver's loop is current for
// the lifetime of the simulator, which outlives every object that uses it. The driver is never
// killed; its ExitWithError only records the error.
//
// Logging is off unless the environment sets SPDLOG_LEVEL, for example to "debug".
class Simulator {
 public:
  static constexpr Duration kDefaultTimeout = 10min;

  explicit Simulator(uint64_t seed = 1, const SimulatedProcessOptions& driver_options = {});
  ~Simulator();

  SimulatedProcess& driver() { return *processes_.front(); }
  SimulatedFabric& fabric() { return fabric_; }
  SimulatedScheduler& scheduler() { return scheduler_; }
  SeededRandom& random() { return scheduler_.random(); }

  // `name` is unique.
  SimulatedProcess& AddProcess(const std::string& name,
                               const SimulatedProcessOptions& options = {});

  // The Run methods advance the simulation, so a coroutine or callback must not call them.
  void RunFor(Duration duration);
  // Evaluates `condition` after each event. Returns false if `timeout` passes first.
  [[nodiscard]] bool RunUntil(const std::function<bool()>& condition,
                              Duration timeout = kDefaultTimeout);

  // Returns the result of `work`, which is a Task, a Future or a coroutine lambda, awaited on the
  // driver's loop. Aborts if `timeout` passes first.
  template <typename Work>
  auto Run(Work work, Duration timeout = kDefaultTimeout) {
    if constexpr (std::is_invocable_v<Work>) {
      return Run(work(), timeout);
    } else {
      using Value = typename Work::Value;
      std::optional<std::conditional_t<std::is_void_v<Value>, Unit, Value>> result;
      TaskScope scope;
      scope.Spawn([&]() -> Task<> {
        if constexpr (std::is_void_v<Value>) {
          co_await work;
          result.emplace();
        } else {
          result.emplace(co_await work);
        }
      });
      static_cast<void>(RunUntil([&] { return result.has_value(); }, timeout));
      HIVEFS_CHECK(result.has_value(), "Run did not finish in {} simulated ms", timeout / 1ms);
      if constexpr (!std::is_void_v<Value>) return Value(std::move(*result));
    }
  }

 private:
  SimulatedScheduler scheduler_;
  SimulatedFabric fabric_{scheduler_};
  std::vector<std::unique_ptr<SimulatedProcess>> processes_;
  SimulatedLoop::Activation driver_activation_;
  bool is_running_ = false;
};

}  // namespace hivefs
