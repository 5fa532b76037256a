#pragma once

// Compression of single chunks. The functions are thread-safe and CPU-bound.

#include <cstdint>

#include "base/buffer.h"
#include "base/status.h"

namespace hivefs {

// The values are part of the wire and disk formats: append only.
enum class Compression : uint8_t { kNone, kLz4 };

struct CompressedBytes {
  Compression compression = Compression::kNone;
  Buffer bytes;
};

// Returns `bytes` itself, with kNone, unless compression saves at least an eighth of them.
CompressedBytes CompressChunk(Buffer bytes);

// Fails with kCorruption unless `bytes` decode to exactly `uncompressed_size` bytes, which is at
// most kMaxChunkSize. Safe for untrusted input. kNone does not copy.
Result<Buffer> DecompressChunk(Compression compression, Buffer bytes, uint32_t uncompressed_size);

}  // namespace hivefs
