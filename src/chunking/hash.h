#pragma once

#include <string_view>

#include "base/buffer.h"
#include "base/ids.h"

namespace hivefs {

// Returns the BLAKE3-256 hash of `bytes`. Thread-safe.
ChunkHash ComputeChunkHash(std::string_view bytes);
// The same for the concatenation of `segments`, without joining them.
ChunkHash ComputeChunkHash(const BufferList& segments);

}  // namespace hivefs
