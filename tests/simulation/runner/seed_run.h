#pragma once

#include <string>

#include "simulation/workloads/workload.h"

namespace hivefs {

// kKernel uses the model of the kernel. The last two void promises that the general workloads
// check, so each has its own workload.
enum class SeedKind : uint8_t { kGeneral, kKernel, kJournalFaults, kFullPool };

struct SeedOutcome {
  std::string violation;  // Empty if every checker passed.
  uint64_t trace_hash = 0;
  EventCounts event_counts;
};

// Derives a cluster, workloads and faults from `seed`, runs them, and checks the final state.
// Without `kind`, the seed selects one.
SeedOutcome RunSeed(uint64_t seed, std::optional<SeedKind> kind);

}  // namespace hivefs
