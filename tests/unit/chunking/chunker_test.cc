#include "chunking/chunker.h"

#include <gtest/gtest.h>

#include <set>
#include <tuple>

#include "chunking/gear_hash.h"
#include "chunking/hash.h"
#include "io/linux_environment.h"
#include "test_bytes.h"

namespace hivefs {
namespace {

constexpr ChunkingParameters kSmallParameters{64, 128, 512, 48};

// The length and hash of each piece. A hole has no hash, and adjacent holes are merged.
using Layout = std::vector<std::pair<uint64_t, std::string>>;

void AppendPieces(Layout& layout, const std::vector<StreamPiece>& pieces) {
  for (const StreamPiece& piece : pieces) {
    if (piece.IsHole() && !layout.empty() && layout.back().second.empty()) {
      layout.back().first += piece.length;
    } else {
      layout.emplace_back(piece.length, piece.IsHole() ? "" : piece.hash.ToHex());
    }
  }
}

Layout SplitWhole(const std::string& bytes, ChunkingParameters parameters = {}) {
  Layout layout;
  AppendPieces(layout, SplitStream({Buffer::CopyFrom(bytes)}, {parameters, false, true}));
  return layout;
}

// The definition: holes first, then gear cuts in the data between them.
Layout SplitByDefinition(std::string_view bytes, const ChunkingParameters& parameters) {
  const std::string zeros(parameters.min_hole_size, '\0');
  Layout layout;
  for (; !bytes.empty(); bytes.remove_prefix(layout.back().first)) {
    if (bytes.starts_with(zeros)) {
      layout.emplace_back(std::min(bytes.find_first_not_of('\0'), bytes.size()), "");
      continue;
    }
    std::string_view chunk =
        bytes.substr(0, std::min<size_t>(bytes.find(zeros), parameters.max_size));
    const size_t skipped = std::min(chunk.size(), parameters.min_size - kGearWindowSize);
    const uint32_t threshold = UINT32_MAX / (parameters.mean_size - parameters.min_size);
    if (const auto match =
            FindGearMatch(chunk.substr(skipped), threshold, VectorInstructions::kNone)) {
      chunk = chunk.substr(0, skipped + *match);
    }
    layout.emplace_back(chunk.size(), ComputeChunkHash(chunk).ToHex());
  }
  return layout;
}

// Mixes random bytes, constant bytes, and zero runs of around the minimum hole size.
std::string DrawContent(std::mt19937_64& random, const ChunkingParameters& parameters,
                        size_t size) {
  std::string bytes;
  while (bytes.size() < size) {
    const uint64_t kind = random() % 8;
    if (kind < 3) bytes += DrawBytes(random, random() % (4 * uint64_t{parameters.mean_size}));
    if (kind == 3) bytes += DrawBytes(random, random() % 3);
    if (kind == 4) bytes.append(random() % (2 * uint64_t{parameters.max_size}), 'x');
    if (kind == 5) bytes.append(random() % (3 * uint64_t{parameters.mean_size}), '\0');
    if (kind > 5) bytes.append(parameters.min_hole_size - 1 + random() % 3, '\0');
  }
  return bytes;
}

Layout SplitIncrementally(const BufferList& writes, const ChunkingParameters& parameters) {
  Layout layout;
  SplitOptions options{parameters};
  Buffer remainder;
  for (const Buffer& write : writes) {
    options.is_final = &write == &writes.back();
    const auto pieces = SplitStream({remainder, write}, options);
    AppendPieces(layout, pieces);
    remainder = JoinBuffers({remainder, write}).Slice(pieces.empty() ? 0 : pieces.back().GetEnd());
    if (!pieces.empty()) options.follows_hole = pieces.back().IsHole();
    EXPECT_LT(remainder.size(), parameters.max_size + parameters.min_hole_size);
  }
  return layout;
}

TEST(ChunkerTest, MatchesDefinitionForAnyDivisionIntoWrites) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    std::mt19937_64 random(seed);
    const ChunkingParameters parameters = seed < 10 ? ChunkingParameters{} : kSmallParameters;
    const std::string bytes = DrawContent(random, parameters, 40 * size_t{parameters.mean_size});
    const Layout expected = SplitByDefinition(bytes, parameters);
    const BufferList writes = DrawSegments(random, bytes, parameters.max_size >> (seed % 5));
    Layout segmented;
    AppendPieces(segmented, SplitStream(writes, {parameters, false, true}));
    ASSERT_EQ(SplitWhole(bytes, parameters), expected) << "seed " << seed;
    ASSERT_EQ(segmented, expected) << "seed " << seed;
    ASSERT_EQ(SplitIncrementally(writes, parameters), expected) << "seed " << seed;
  }
}

TEST(ChunkerTest, WorkersGiveSequentialResult) {
  const auto environment = TakeValue(LinuxEnvironment::Create({}));
  for (uint64_t seed = 0; seed < 12; ++seed) {
    std::mt19937_64 random(seed);
    // Boundaries in a long constant run cannot be predicted, and a long hole spans whole ranges.
    std::string bytes = DrawContent(random, {}, random() % (8 * kMiB));
    bytes.append(random() % (6 * kMiB), static_cast<char>(seed % 2));
    bytes += DrawBytes(random, seed % 3 * 3 * kMiB);
    const BufferList input = DrawSegments(random, bytes, kMiB);
    const SplitOptions options{.is_final = seed % 4 < 2, .minimizes_latency = seed >= 6};
    Layout expected;
    Layout actual;
    AppendPieces(expected, SplitStream(input, options));
    const auto split = [&]() -> Task<Status> {
      AppendPieces(actual, co_await SplitStreamOnWorkers(*environment, input, options));
      co_return Status();
    };
    TakeValue(environment->Run(split()));
    ASSERT_EQ(actual, expected) << "seed " << seed;
  }
}

TEST(ChunkerTest, VectorScanMatchesScalarScan) {
  std::mt19937_64 random(1);
  const std::string bytes = DrawBytes(random, kMiB);
  for (int iteration = 0; iteration < 30000; ++iteration) {
    const auto range = std::string_view(bytes).substr(random() % bytes.size(), random() % 20000);
    const uint32_t threshold = UINT32_MAX >> (6 + random() % 10);
    const auto expected = FindGearMatch(range, threshold, VectorInstructions::kNone);
    ASSERT_EQ(FindGearMatch(range, threshold, VectorInstructions::kAvx2), expected);
    ASSERT_EQ(FindGearMatch(range, threshold, VectorInstructions::kAvx512), expected);
  }
}

TEST(ChunkerTest, ShiftedContentSharesChunksOfMeanSize) {
  std::mt19937_64 random(1);
  const std::string bytes = DrawBytes(random, 32 * kMiB);
  const Layout original = SplitWhole(bytes);
  EXPECT_NEAR(static_cast<double>(original.size()), 512, 40);
  std::set distinct(original.begin(), original.end());
  for (const auto& piece : SplitWhole(DrawBytes(random, 17) + bytes)) distinct.insert(piece);
  EXPECT_LE(distinct.size(), original.size() + 2);
}

// Existing pools deduplicate against new writes only while these boundaries stay the same.
TEST(ChunkerTest, BoundariesAreStable) {
  std::mt19937_64 random(1);
  std::vector<uint64_t> lengths;
  for (const auto& piece : SplitWhole(DrawBytes(random, 300000))) lengths.push_back(piece.first);
  EXPECT_EQ(lengths, (std::vector<uint64_t>{88260, 49967, 52822, 41687, 35676, 31588}));
}

}  // namespace
}  // namespace hivefs
