#pragma once

#include "base/units.h"

namespace hivefs {

// Stands for the CPU time of a chunk besides its bytes.
inline constexpr uint64_t kChunkCostBytes = 8 * kKiB;

// The unit in which uploads are paced.
constexpr uint64_t GetUploadCost(uint64_t byte_count, uint64_t chunk_count) {
  return byte_count + (chunk_count * kChunkCostBytes);
}

}  // namespace hivefs
