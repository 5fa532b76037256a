#pragma once

// Compression of single chunks. The functions are thread-safe and CPU-bound.

#include <cstdint>

#include "base/buffer.h"
#include "base/status.h"

namespace hivefs {

// The values are part of the wire and disk formats: append only. Only hosts of level 0
// produce kLz4.
enum class Compression : uint8_t { kNone, kLz4, kZstd };

struct CompressedBytes {
  Compression compression = Compression::kNone;
  Buffer bytes;
};

// Tests a sample of `bytes`. CompressChunk does not try to compress other chunks.
bool IsLikelyCompressible(std::string_view bytes);

// Returns `bytes` itself, with kNone, unless a zstd frame saves at least a sixteenth of them.
CompressedBytes CompressChunk(Buffer bytes);

// Fails with kCorruption unless `bytes` decode to exactly `uncompressed_size` bytes, which is at
// most kMaxChunkSize. Safe for untrusted input. kNone does not copy.
Result<Buffer> DecompressChunk(Compression compression, Buffer bytes, uint32_t uncompressed_size);

}  // namespace hivefs
