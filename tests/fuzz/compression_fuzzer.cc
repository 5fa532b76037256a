#include "chunking/compression.h"
#include "fuzz/fuzz_target.h"
#include "fuzz/lz4_encoder.h"

namespace hivefs {
namespace {

// Each three bytes of `changes` select an offset in the encoding, and the bits to flip there.
void CheckDecoder(const CompressedBytes& encoded, const Buffer& chunk, std::string_view changes) {
  HIVEFS_CHECK(*DecompressChunk(encoded.compression, encoded.bytes, chunk.size()) == chunk);
  std::string damaged(encoded.bytes.view());
  for (; changes.size() >= 3; changes.remove_prefix(3)) {
    const size_t offset = static_cast<uint8_t>(changes[0]) << 8 | static_cast<uint8_t>(changes[1]);
    char& byte = damaged[offset % damaged.size()];
    byte = static_cast<char>(byte ^ changes[2]);
    const Result<Buffer> decoded =
        DecompressChunk(encoded.compression, Buffer::CopyFrom(damaged), chunk.size());
    HIVEFS_CHECK(!decoded.ok() || decoded->size() == chunk.size());
  }
}

}  // namespace

// The libraries give the fuzzer no coverage, so it starts from valid encodings.
void CheckFuzzInput(const Buffer& input) {
  constexpr size_t kChangeByteCount = 24;
  if (input.size() <= kChangeByteCount) return;
  const std::string_view changes = input.view().substr(0, kChangeByteCount);
  const Buffer chunk = JoinBuffers(BufferList(8, input.Slice(kChangeByteCount)));
  CheckDecoder(CompressChunk(chunk), chunk, changes);
  if (const Buffer block = EncodeLz4Block(chunk); !block.empty())
    CheckDecoder({Compression::kLz4, block}, chunk, changes);
}

}  // namespace hivefs
