#pragma once

// Compression of single chunks. The functions are thread-safe and CPU-bound.

#include <cstdint>

#include "base/buffer.h"
#include "base/status.h"

namespace hivefs {

// The values are part of the wire and disk formats: append only.
enum class Compression : uint8_t { kNone, kLz4, kZstd };

struct CompressedBytes {
  Compression compression = Compression::kNone;
  Buffer bytes;
};

// Tests a sample of `bytes`. The functions below do not try to compress other chunks.
bool IsLikelyCompressible(std::string_view bytes);

// For hosts, whose CPU time is taken from applications. Returns `bytes` itself, with kNone, unless
// LZ4 saves at least an eighth of them.
CompressedBytes CompressChunk(Buffer bytes);

// For nodes. `received` is an encoding of `bytes`. Returns it, unless a zstd frame saves at least a
// sixteenth of its size and has been checked to decode to `bytes`.
CompressedBytes RecompressChunk(CompressedBytes received, const Buffer& bytes);

// Fails with kCorruption unless `bytes` decode to exactly `uncompressed_size` bytes, which is at
// most kMaxChunkSize. Safe for untrusted input. kNone does not copy.
Result<Buffer> DecompressChunk(Compression compression, Buffer bytes, uint32_t uncompressed_size);

}  // namespace hivefs
