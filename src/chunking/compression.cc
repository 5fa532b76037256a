#include "chunking/compression.h"

#include <lz4.h>

#include <array>

#include "chunking/parameters.h"

namespace hivefs {
namespace {

constexpr size_t kMinCompressibleSize = 128;

// Tests whether 512 sampled bytes are uniformly distributed, by counting the pairs of equal bytes.
// Uniform bytes give 511 pairs, with a standard deviation of 23.
bool IsSampleUniform(std::string_view bytes) {
  constexpr size_t kRunCount = 32;
  constexpr size_t kRunLength = 16;
  constexpr uint32_t kMaxUniformPairCount = 620;
  if (bytes.size() < kRunCount * kRunLength) return false;
  std::array<uint16_t, 256> histogram{};
  uint32_t pair_count = 0;
  for (size_t run = 0; run < kRunCount; ++run) {
    for (const char byte : bytes.substr(run * (bytes.size() / kRunCount), kRunLength)) {
      pair_count += histogram[static_cast<uint8_t>(byte)]++;
    }
  }
  return pair_count <= kMaxUniformPairCount;
}

}  // namespace

CompressedBytes CompressChunk(Buffer bytes) {
  if (bytes.size() >= kMinCompressibleSize && !IsSampleUniform(bytes.view())) {
    const MutableBuffer output(bytes.size() - bytes.size() / 8);
    const int size =
        LZ4_compress_default(bytes.data(), output.data(), static_cast<int>(bytes.size()),
                             static_cast<int>(output.size()));
    if (size > 0) return {Compression::kLz4, output.Share(0, size)};
  }
  return {Compression::kNone, std::move(bytes)};
}

Result<Buffer> DecompressChunk(Compression compression, Buffer bytes, uint32_t uncompressed_size) {
  if (uncompressed_size <= kMaxChunkSize && bytes.size() <= uncompressed_size) {
    if (compression == Compression::kNone && bytes.size() == uncompressed_size) return bytes;
    if (compression == Compression::kLz4) {
      const MutableBuffer output(uncompressed_size);
      const int capacity = static_cast<int>(uncompressed_size);
      const int size = LZ4_decompress_safe(bytes.data(), output.data(),
                                           static_cast<int>(bytes.size()), capacity);
      if (size == capacity) return output.Share();
    }
  }
  return MakeError(ErrorCode::kCorruption,
                   "{} bytes with compression type {} do not decode to a chunk of {} bytes",
                   bytes.size(), static_cast<int>(compression), uncompressed_size);
}

}  // namespace hivefs
