#pragma once

#include <string>

#include "simulation/workloads/workload.h"

namespace hivefs {

struct SeedOutcome {
  std::string violation;  // Empty if every checker passed.
  uint64_t trace_hash = 0;
  EventCounts event_counts;
};

// Derives a cluster, workloads and faults from `seed`, runs them, and checks the final state.
SeedOutcome RunSeed(uint64_t seed);

}  // namespace hivefs
