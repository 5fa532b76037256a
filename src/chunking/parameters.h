#pragma once

#include <cstdint>

#include "base/units.h"

namespace hivefs {

inline constexpr uint32_t kMaxChunkSize = 256 * kKiB;

// Recorded in the pool, so that every host cuts equal content alike.
struct ChunkingParameters {
  uint32_t min_size = 32 * kKiB;
  uint32_t mean_size = 64 * kKiB;
  uint32_t max_size = kMaxChunkSize;
  uint32_t min_hole_size = 4 * kKiB;

  bool operator==(const ChunkingParameters&) const = default;
};

}  // namespace hivefs
