#pragma once

#include <functional>
#include <optional>

#include "admin/maintenance.h"

namespace hivefs {

// Runs `operation`, and on a terminal shows its current step and the elapsed time. It fails with
// the pool's warnings after `timeout`, or once some shard has had no leader for a minute.
Task<Status> RunWithProgress(ShardRouter& router, std::optional<Duration> timeout,
                             std::function<Task<Status>(StepCallback)> operation);

}  // namespace hivefs
