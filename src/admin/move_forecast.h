#pragma once

// What the control leader's plans will lead to, as seen from the nodes' reports.

#include <optional>
#include <string>

#include "control/node_requests.h"

namespace hivefs {

struct MoveForecast {
  // The chunk bytes that the running moves, and those that will follow them, have yet to copy.
  uint64_t remaining_bytes = 0;
  std::optional<Duration> remaining_time;  // At the current rates. Absent while nothing is copied.
};

// Empty unless a shard is moving.
MoveForecast ForecastMoves(const ShardMap& map, const NodeReports& reports);
// Returns a text such as "; 3 GiB left to copy, which needs about 2 min", or nothing.
std::string DescribeForecast(const MoveForecast& forecast);

// Fails with kFailedPrecondition if the other nodes lack the space for the replicas of `node`, or,
// unless `accepts_fewer_racks` is set, if shards would then stop with the loss of one rack. A node
// that is down can always be removed, because the pool is without it already.
Status CheckNodeRemoval(const ShardMap& map, const NodeReports& reports, NodeId node,
                        bool accepts_fewer_racks);

}  // namespace hivefs
