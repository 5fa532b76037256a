#include "chunking/compression.h"

#include <gtest/gtest.h>

#include "chunking/parameters.h"
#include "test_bytes.h"

namespace hivefs {
namespace {

Buffer MakeText() {
  std::string text;
  for (int line = 0; line < 2000; ++line) text += fmt::format("frame {} is rendered\n", line);
  return Buffer::FromString(text);
}

TEST(CompressionTest, RoundTripsText) {
  const Buffer text = MakeText();
  const CompressedBytes compressed = CompressChunk(text);
  EXPECT_LT(compressed.bytes.size(), text.size() / 2);
  EXPECT_EQ(*DecompressChunk(compressed.compression, compressed.bytes, text.size()), text);
}

TEST(CompressionTest, SharesIncompressibleBytes) {
  std::mt19937_64 random(1);
  for (const size_t size : {0, 1, 200, 512, 65536}) {
    const Buffer bytes = Buffer::FromString(DrawBytes(random, size));
    const CompressedBytes compressed = CompressChunk(bytes);
    EXPECT_EQ(compressed.compression, Compression::kNone);
    EXPECT_EQ(DecompressChunk(Compression::kNone, compressed.bytes, size)->data(), bytes.data());
  }
}

TEST(CompressionTest, RejectsMalformedInput) {
  const Buffer text = MakeText();
  const Buffer bytes = CompressChunk(text).bytes;
  for (const auto& result : {DecompressChunk(Compression::kLz4, bytes, text.size() - 1),
                             DecompressChunk(Compression::kLz4, bytes, text.size() + 1),
                             DecompressChunk(Compression::kLz4, bytes, kMaxChunkSize + 1),
                             DecompressChunk(Compression::kLz4, bytes.Slice(0, 100), text.size()),
                             DecompressChunk(Compression::kNone, bytes, text.size()),
                             DecompressChunk(Compression{200}, bytes, text.size())}) {
    EXPECT_EQ(result.status().code(), ErrorCode::kCorruption);
  }
}

}  // namespace
}  // namespace hivefs
