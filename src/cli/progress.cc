#include "cli/progress.h"

#include <unistd.h>

#include "admin/pool_status.h"
#include "async/wait.h"
#include "config/quantity.h"

namespace hivefs {
namespace {

constexpr Duration kRedrawInterval = 200ms;
constexpr Duration kAvailabilityCheckInterval = 5s;
constexpr Duration kMaxOutageDuration = 60s;

void DrawLine(const std::string& text) {
  if (isatty(STDERR_FILENO) != 0) fmt::print(stderr, "\r\x1b[K{}", text);
}

}  // namespace

Task<Status> RunWithProgress(ShardRouter& router, std::optional<Duration> timeout,
                             std::function<Task<Status>(StepCallback)> operation) {
  const TimePoint start_time = GetTime();
  std::string step;
  const Promise<Status> outcome;
  const absl::Cleanup clear_line = [] { DrawLine(""); };
  TaskScope tasks;
  tasks.Spawn([&]() -> Task<> {
    outcome.SetValue(co_await operation([&](const std::string& text) { step = text; }));
  });
  tasks.Spawn([&]() -> Task<> {
    while (!timeout || GetTime() - start_time < *timeout) {
      DrawLine(fmt::format("{} ({} s)", step, (GetTime() - start_time) / 1s));
      co_await SleepFor(kRedrawInterval);
    }
    outcome.SetValue(MakeError(ErrorCode::kTimeout,
                               "--timeout passed while {}; `hivefs status` shows what is pending",
                               step));
  });
  tasks.Spawn([&]() -> Task<> {
    Status availability;
    while (availability.ok()) {
      co_await SleepFor(kAvailabilityCheckInterval);
      availability = co_await WaitUntilAvailable(router, GetTime() + kMaxOutageDuration);
    }
    outcome.SetValue(availability);
  });
  co_return co_await outcome.GetFuture();
}

}  // namespace hivefs
