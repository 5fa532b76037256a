#include "chunking/compression.h"

#include <lz4.h>
#include <zstd.h>

#include <array>
#include <memory>

#include "chunking/parameters.h"

namespace hivefs {
namespace {

constexpr size_t kMinCompressibleSize = 128;
// Binaries then take 3% more bytes than at level 3, for two thirds of its CPU time. The level's own
// minimum match length of 6 would make that 5% (journal/decisions/1301-zstd-on-hosts.md).
constexpr int kZstdLevel = 1;
constexpr int kZstdMinMatchLength = 5;

// Tests whether 512 sampled bytes are uniformly distributed, by counting the pairs of equal bytes.
// Uniform bytes give 511 pairs, with a standard deviation of 23.
bool IsSampleUniform(std::string_view bytes) {
  constexpr size_t kRunCount = 32;
  constexpr size_t kRunLength = 16;
  constexpr uint32_t kMaxUniformPairCount = 620;
  if (bytes.size() < kRunCount * kRunLength) return false;
  // The bytes are in no cache, and the loop below would overlap only a few of its misses.
  for (size_t run = 0; run < kRunCount; ++run)
    __builtin_prefetch(&bytes[run * (bytes.size() / kRunCount)]);
  std::array<uint16_t, 256> histogram{};
  uint32_t pair_count = 0;
  for (size_t run = 0; run < kRunCount; ++run) {
    for (const char byte : bytes.substr(run * (bytes.size() / kRunCount), kRunLength)) {
      pair_count += histogram[static_cast<uint8_t>(byte)]++;
    }
  }
  return pair_count <= kMaxUniformPairCount;
}

// Returns the size of the frame, or nullopt if it does not fit `output`.
std::optional<size_t> EncodeZstdFrame(const Buffer& bytes, const MutableBuffer& output) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  HIVEFS_CHECK(context != nullptr);
  ZSTD_CCtx_reset(context.get(), ZSTD_reset_session_only);  // The last frame may not have fitted.
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, kZstdLevel);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_minMatch, kZstdMinMatchLength);
  const size_t size =
      ZSTD_compress2(context.get(), output.data(), output.size(), bytes.data(), bytes.size());
  if (ZSTD_isError(size) != 0) return std::nullopt;
  return size;
}

// Returns whether `frame` fills `output` exactly. A decoder that is called once uses `output` as
// its window, so no field of the frame selects the size of an allocation.
bool DecodeZstdFrame(const Buffer& frame, const MutableBuffer& output) {
  // Any other magic number could select one of the library's decoders for obsolete formats.
  constexpr std::string_view kFrameMagic = "\x28\xb5\x2f\xfd";
  if (!frame.view().starts_with(kFrameMagic) ||
      ZSTD_findFrameCompressedSize(frame.data(), frame.size()) != frame.size()) {
    return false;
  }
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  HIVEFS_CHECK(context != nullptr);
  return ZSTD_decompressDCtx(context.get(), output.data(), output.size(), frame.data(),
                             frame.size()) == output.size();
}

}  // namespace

bool IsLikelyCompressible(std::string_view bytes) {
  return bytes.size() >= kMinCompressibleSize && !IsSampleUniform(bytes);
}

CompressedBytes CompressChunk(Buffer bytes) {
  if (IsLikelyCompressible(bytes.view())) {
    const MutableBuffer output(bytes.size() - (bytes.size() / 16));
    if (const std::optional<size_t> size = EncodeZstdFrame(bytes, output))
      return {Compression::kZstd, output.Share(0, *size)};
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
    if (compression == Compression::kZstd) {
      const MutableBuffer output(uncompressed_size);
      if (DecodeZstdFrame(bytes, output)) return output.Share();
    }
  }
  return MakeError(ErrorCode::kCorruption,
                   "{} bytes with compression type {} do not decode to a chunk of {} bytes",
                   bytes.size(), static_cast<int>(compression), uncompressed_size);
}

}  // namespace hivefs
