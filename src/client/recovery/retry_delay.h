#pragma once

#include <spdlog/spdlog.h>

#include "async/wait.h"
#include "client/push/shard_pipeline.h"

namespace hivefs {

// Logs `error`, and sleeps before the next attempt of an export. Each attempt registers a journal
// id and may leave files in /lost+found, so the delay grows to minutes. A refused connection
// leaves nothing.
inline Task<> SleepBeforeRetry(Status error, int attempt_index) {
  const Duration min_delay =
      IsConnectionRefusal(error) ? kRefusalRetryDelay : 50ms * (1 << std::min(attempt_index, 12));
  const Duration delay = min_delay + Duration(GenerateRandom() % min_delay.count());
  spdlog::error("{}; the next attempt starts in {} ms", error.message(), delay / 1ms);
  co_await SleepFor(delay);
}

}  // namespace hivefs
