#pragma once

#include <unistd.h>

#include "base/units.h"

namespace hivefs {

// One process's share of a quarter of the machine's memory, in whole MiB.
inline uint64_t GetMemoryShare(uint32_t process_count) {
  const uint64_t total_bytes = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  return total_bytes / 4 / process_count / kMiB * kMiB;
}

}  // namespace hivefs
