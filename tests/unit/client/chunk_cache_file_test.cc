#include "client/content/chunk_cache_file.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <random>

#include "chunking/hash.h"

namespace hivefs {
namespace {

class ChunkCacheFileTest : public testing::Test {
 protected:
  static constexpr uint64_t kSize = 17 * kMiB;  // Its ring has 16 MiB.
  static constexpr size_t kChunkBytes = 64 * kKiB;
  static constexpr size_t kRingChunkCount = 16 * kMiB / kChunkBytes;

  void SetUp() override { ASSERT_NE(mkdtemp(directory_.data()), nullptr); }
  void TearDown() override { std::filesystem::remove_all(directory_); }

  static std::string MakeChunk(size_t index) {
    std::string bytes = std::to_string(index);
    bytes.resize(kChunkBytes, static_cast<char>('a' + index % 26));
    return bytes;
  }
  static void StoreChunks(ChunkCacheFile& cache, size_t begin, size_t end) {
    for (size_t index = begin; index < end; ++index) {
      const std::string bytes = MakeChunk(index);
      ASSERT_TRUE(cache.StoreChunk(ComputeChunkHash(bytes), bytes).ok());
    }
  }
  static std::optional<ChunkCacheFile::Hit> ReadChunk(const ChunkCacheFile& cache, size_t index) {
    const std::string bytes = MakeChunk(index);
    auto hit = cache.ReadChunk({ComputeChunkHash(bytes), kChunkBytes});
    EXPECT_TRUE(!hit || hit->bytes.view() == bytes) << index;
    return hit;
  }
  static size_t CountHits(const ChunkCacheFile& cache, size_t begin, size_t end) {
    size_t hit_count = 0;
    for (size_t index = begin; index < end; ++index) hit_count += ReadChunk(cache, index) ? 1 : 0;
    return hit_count;
  }
  ChunkCacheFile OpenCache(uint64_t size = kSize) {
    return *ChunkCacheFile::Open(directory_, size);
  }
  std::string GetPath() const { return directory_ + "/chunks-v1"; }

  std::string directory_ = std::filesystem::temp_directory_path() / "chunk-cache-XXXXXX";
};

TEST_F(ChunkCacheFileTest, KeepsTheNewestChunksAcrossRestartsWithinItsSize) {
  for (size_t begin = 0; begin < 3 * kRingChunkCount; begin += 64) {
    ChunkCacheFile cache = OpenCache();
    StoreChunks(cache, begin, begin + 64);
  }
  const ChunkCacheFile cache = OpenCache();
  EXPECT_EQ(CountHits(cache, 0, 2 * kRingChunkCount), 0);
  EXPECT_EQ(CountHits(cache, 2 * kRingChunkCount, 3 * kRingChunkCount), kRingChunkCount);
  EXPECT_TRUE(ReadChunk(cache, 2 * kRingChunkCount)->is_expiring);
  EXPECT_FALSE(ReadChunk(cache, 3 * kRingChunkCount - 1)->is_expiring);
  EXPECT_EQ(std::filesystem::file_size(GetPath()), kSize);
}

TEST_F(ChunkCacheFileTest, SecondUserSharesTheChunksAndTheSize) {
  {
    ChunkCacheFile first = OpenCache();
    ChunkCacheFile second = OpenCache(2 * kSize);
    EXPECT_EQ(second.GetSize(), kSize);
    for (size_t index = 0; index < 100; ++index)
      StoreChunks(index % 2 == 0 ? first : second, index, index + 1);
    EXPECT_EQ(CountHits(first, 0, 100), 100);
    EXPECT_EQ(CountHits(second, 0, 100), 100);
    // The ring passes the unfinished segment of `first`.
    StoreChunks(second, 100, 100 + kRingChunkCount);
    StoreChunks(first, 1000, 1001);
    EXPECT_TRUE(ReadChunk(second, 1000));
  }
  EXPECT_EQ(OpenCache(2 * kSize).GetSize(), 2 * kSize);
}

TEST_F(ChunkCacheFileTest, DamageOnlyCausesMisses) {
  std::mt19937_64 random(1);
  ChunkCacheFile cache = OpenCache();
  size_t miss_count = 0;
  for (size_t round = 0; round < 40; ++round) {
    StoreChunks(cache, 0, 64);
    ASSERT_EQ(CountHits(cache, 0, 64), 64) << round;
    // The ranges are those of the cursor, of the table, and of the ring.
    const uint64_t limit = std::array<uint64_t, 3>{8, 72 * kKiB, kSize}[round % 3];
    std::fstream file(GetPath(), std::ios::in | std::ios::out | std::ios::binary);
    for (size_t count = 0; count < 500; ++count)
      file.seekp(static_cast<std::streamoff>(random() % limit)).put(static_cast<char>(random()));
    file.close();
    if (round % 10 == 9) std::filesystem::resize_file(GetPath(), random() % limit);
    miss_count += 64 - CountHits(cache, 0, 64);
  }
  EXPECT_GT(miss_count, 1000);
}

TEST_F(ChunkCacheFileTest, RefusesAPathThatIsNotItsOwnFile) {
  std::ofstream(directory_ + "/other") << "content";
  const auto get_code = [](const std::string& directory) {
    return ChunkCacheFile::Open(directory, kSize).status().code();
  };
  EXPECT_EQ(get_code(directory_ + "/other"), ErrorCode::kInvalidArgument);
  std::filesystem::create_symlink("other", GetPath());
  EXPECT_EQ(get_code(directory_), ErrorCode::kInvalidArgument);
  std::filesystem::remove(GetPath());
  std::filesystem::create_hard_link(directory_ + "/other", GetPath());
  EXPECT_EQ(get_code(directory_), ErrorCode::kInvalidArgument);
  EXPECT_EQ(std::filesystem::file_size(directory_ + "/other"), 7);
}

}  // namespace
}  // namespace hivefs
