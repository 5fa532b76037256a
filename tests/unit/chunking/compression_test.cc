#include "chunking/compression.h"

#include <gtest/gtest.h>

#include "chunking/parameters.h"
#include "fuzz/lz4_encoder.h"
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
  EXPECT_EQ(compressed.compression, Compression::kZstd);
  EXPECT_LT(compressed.bytes.size(), EncodeLz4Block(text).size() / 2);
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
  const Buffer bytes = EncodeLz4Block(text);
  for (const auto& result : {DecompressChunk(Compression::kLz4, bytes, text.size() - 1),
                             DecompressChunk(Compression::kLz4, bytes, text.size() + 1),
                             DecompressChunk(Compression::kLz4, bytes, kMaxChunkSize + 1),
                             DecompressChunk(Compression::kLz4, bytes.Slice(0, 100), text.size()),
                             DecompressChunk(Compression::kNone, bytes, text.size()),
                             DecompressChunk(Compression{200}, bytes, text.size())}) {
    EXPECT_EQ(result.status().code(), ErrorCode::kCorruption);
  }
}

TEST(CompressionTest, DecodesLz4) {
  const Buffer text = MakeText();
  EXPECT_EQ(*DecompressChunk(Compression::kLz4, EncodeLz4Block(text), text.size()), text);
}

TEST(CompressionTest, SharesBytesThatShrinkLittle) {
  std::mt19937_64 random(1);
  std::string content = DrawBytes(random, 65536);
  for (size_t offset = 0; offset < content.size(); offset += 2048)
    content.replace(offset, 16, 16, 'x');
  ASSERT_TRUE(IsLikelyCompressible(content));
  const Buffer bytes = Buffer::FromString(content);
  const CompressedBytes stored = CompressChunk(bytes);
  EXPECT_EQ(stored.compression, Compression::kNone);
  EXPECT_EQ(stored.bytes.data(), bytes.data());
}

TEST(CompressionTest, RejectsAllButOneZstdFrameOfTheGivenSize) {
  const Buffer text = MakeText();
  const Buffer frame = CompressChunk(text).bytes;
  for (const auto& [bytes, size] :
       {std::pair(frame, text.size() - 1), std::pair(frame, text.size() + 1),
        std::pair(Buffer(), size_t{0}), std::pair(frame.Slice(0, frame.size() - 1), text.size()),
        std::pair(JoinBuffers({frame, frame}), 2 * text.size()),
        std::pair(EncodeLz4Block(text), text.size())}) {
    EXPECT_EQ(DecompressChunk(Compression::kZstd, bytes, size).status().code(),
              ErrorCode::kCorruption);
  }
}

}  // namespace
}  // namespace hivefs
