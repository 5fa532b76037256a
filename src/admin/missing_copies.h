#pragma once

#include "control/node_requests.h"

namespace hivefs {

struct MissingCopies {
  uint64_t chunk_count = 0;  // Chunks of which some holder's copy or fragment is not reachable.
  uint64_t byte_count = 0;   // The disk space that the missing copies need.
};

// Estimates the missing copies from the counters of the replicas. A node that is absent from
// `reports` has no copy, whether or not another node succeeds it. The counters do not name chunks,
// so the estimate assumes that the replicas of one shard lack the same chunks. A shard of which no
// replica reports is omitted.
MissingCopies CountMissingCopies(const ShardMap& map, const NodeReports& reports);

}  // namespace hivefs
