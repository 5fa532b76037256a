#include "chunking/hash.h"

#include <blake3.h>
#include <gtest/gtest.h>

#include "test_bytes.h"

namespace hivefs {
namespace {

std::string ComputeLibraryHash(std::string_view bytes) {
  blake3_hasher hasher;
  blake3_hasher_init(&hasher);
  blake3_hasher_update(&hasher, bytes.data(), bytes.size());
  ChunkHash hash;
  blake3_hasher_finalize(&hasher, hash.bytes.data(), hash.bytes.size());
  return hash.ToHex();
}

TEST(HashTest, MatchesLibraryForEverySmallSize) {
  std::mt19937_64 random(1);
  for (size_t size = 0; size < 4200; ++size) {
    const std::string bytes = DrawBytes(random, size);
    ASSERT_EQ(ComputeChunkHash(bytes).ToHex(), ComputeLibraryHash(bytes)) << size;
  }
}

TEST(HashTest, MatchesLibraryForEveryLeafCountAndSegmentation) {
  std::mt19937_64 random(2);
  for (size_t leaf_count = 0; leaf_count < 300; ++leaf_count) {
    for (const size_t remainder : {size_t{0}, random() % 1024}) {
      const std::string bytes = DrawBytes(random, leaf_count * 1024 + remainder);
      const std::string expected = ComputeLibraryHash(bytes);
      ASSERT_EQ(ComputeChunkHash(bytes).ToHex(), expected) << bytes.size();
      for (const size_t max_size : {300, 50000}) {
        ASSERT_EQ(ComputeChunkHash(DrawSegments(random, bytes, max_size)).ToHex(), expected);
      }
    }
  }
}

}  // namespace
}  // namespace hivefs
