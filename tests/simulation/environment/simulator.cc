#include "simulation/environment/simulator.h"

#include <spdlog/cfg/env.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/spdlog.h>

namespace hivefs {
namespace {

class CallerFormatter final : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& /*message*/, const std::tm& /*time*/,
              spdlog::memory_buf_t& output) override {
    output.append(SimulatedLoop::DescribeCaller());
  }
  std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<CallerFormatter>();
  }
};

void ConfigureLogging() {
  auto formatter = std::make_unique<spdlog::pattern_formatter>();
  formatter->add_flag<CallerFormatter>('*').set_pattern("%* %l: %v");
  spdlog::set_formatter(std::move(formatter));
  spdlog::set_level(spdlog::level::off);
  spdlog::cfg::load_env_levels();
}

}  // namespace

Simulator::Simulator(uint64_t seed, const SimulatedProcessOptions& driver_options)
    : scheduler_(seed), driver_activation_(&AddProcess("driver", driver_options).main_loop()) {
  driver().is_driver_ = true;
  ConfigureLogging();
}

Simulator::~Simulator() {
  for (const auto& process : processes_) process->Stop();
  scheduler_.DiscardEvents();
}

SimulatedProcess& Simulator::AddProcess(const std::string& name,
                                        const SimulatedProcessOptions& options) {
  return *processes_.emplace_back(
      std::make_unique<SimulatedProcess>(scheduler_, fabric_, name, options));
}

void Simulator::RunFor(Duration duration) {
  static_cast<void>(RunUntil([] { return false; }, duration));
}

bool Simulator::RunUntil(const std::function<bool()>& condition, Duration timeout) {
  HIVEFS_CHECK(!is_running_, "a simulated coroutine or callback called Simulator::Run");
  is_running_ = true;
  const Duration time_limit = scheduler_.elapsed_time() + timeout;
  bool is_satisfied = condition();
  for (bool has_events = true; has_events && !is_satisfied; is_satisfied = condition()) {
    const SimulatedLoop::Activation no_loop(nullptr);
    has_events = scheduler_.RunNextEvent(time_limit);
  }
  is_running_ = false;
  return is_satisfied;
}

}  // namespace hivefs
