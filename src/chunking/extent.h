#pragma once

#include <cstdint>

#include "base/ids.h"

namespace hivefs {

// A file range whose bytes are a range of one chunk. A range with no extent is a hole.
struct Extent {
  uint64_t file_offset = 0;
  uint32_t length = 0;
  ChunkHash hash;
  uint32_t chunk_offset = 0;
  uint32_t chunk_size = 0;  // Uncompressed.

  uint64_t GetEnd() const { return file_offset + length; }

  // Returns the part inside the file range [begin, end), which must overlap the extent.
  Extent Clip(uint64_t begin, uint64_t end) const {
    Extent part = *this;
    part.file_offset = std::max(begin, file_offset);
    part.length = static_cast<uint32_t>(std::min(end, GetEnd()) - part.file_offset);
    part.chunk_offset += static_cast<uint32_t>(part.file_offset - file_offset);
    return part;
  }

  bool operator==(const Extent&) const = default;
};

}  // namespace hivefs
