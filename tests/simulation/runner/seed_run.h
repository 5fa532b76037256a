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

struct SeedOptions {
  std::optional<SeedKind> kind;   // If it is absent, the seed selects one.
  bool is_erasure_coded = false;  // The seed selects the code.
};

// Derives a cluster, workloads and faults from `seed`, runs them, and checks the final state.
SeedOutcome RunSeed(uint64_t seed, SeedOptions options);

}  // namespace hivefs
