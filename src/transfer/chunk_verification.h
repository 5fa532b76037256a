#pragma once

#include "chunking/hash.h"
#include "protocol/chunk.h"

namespace hivefs {

// Returns the uncompressed bytes of `chunk`, or kCorruption unless they match its descriptor.
// CPU-bound, and safe for untrusted input.
inline Result<Buffer> VerifyChunk(const EncodedChunk& chunk) {
  Buffer bytes = HIVEFS_TRY(DecompressChunk(chunk.compression, chunk.bytes, chunk.descriptor.size));
  if (ComputeChunkHash(bytes.view()) != chunk.descriptor.hash) {
    return MakeError(ErrorCode::kCorruption, "the {} bytes of chunk {} have a different hash",
                     bytes.size(), chunk.descriptor.hash.ToHex());
  }
  return bytes;
}

}  // namespace hivefs
