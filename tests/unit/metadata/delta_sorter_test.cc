#include "metadata/leader/delta_sorter.h"

#include "simulation/simulation_test.h"
#include "unit/metadata/shard_state_fixture.h"

namespace hivefs::metadata {
namespace {

using DeltaSorterTest = SimulationTest;

TEST_F(DeltaSorterTest, NetsAcrossSpills) {
  for (const auto& [count, max_memory_count] :
       {std::pair<size_t, size_t>(9000, 1024), {3000, 64}, {500, 64}, {10, 64}}) {
    DeltaSorter sorter(environment_, "", max_memory_count);
    ReferenceCounts sums;
    for (size_t index = 0; index < count; ++index) {
      const ReferenceDelta delta{MakeHash(random_.GenerateBelow(900)), random_.PickValue({-1, 1})};
      sums[delta.hash] += delta.delta;
      ASSERT_OK(Await(sorter.AddDeltas({delta})));
    }
    ASSERT_OK(Await(sorter.FinishSorting()));

    PullDeltasRequest request{.prefix_begin = 257, .prefix_end = 51'202, .max_count = 7};
    std::vector<ReferenceDelta> expected;
    for (const auto& [hash, sum] : sums) {
      if (sum != 0 && hash.GetPrefix() >= 257 && hash.GetPrefix() < 51'202) {
        expected.push_back({hash, sum});
      }
    }
    std::vector<ReferenceDelta> actual;
    for (PullDeltasReply reply; !reply.is_end;) {
      reply = TakeValue(Await(sorter.ReadPage(request)));
      std::ranges::copy(reply.deltas, std::back_inserter(actual));
      if (!actual.empty()) request.after_hash = actual.back().hash;
    }
    EXPECT_EQ(actual, expected);
  }
}

TEST_F(DeltaSorterTest, NetsAHashThatEveryRunStartsWith) {
  DeltaSorter sorter(environment_, "", /*max_memory_count=*/2);
  for (int index = 0; index < 100; ++index) ASSERT_OK(Await(sorter.AddDeltas({{MakeHash(1), 1}})));
  ASSERT_OK(Await(sorter.FinishSorting()));
  const std::vector<ReferenceDelta> expected = {{MakeHash(1), 100}};
  EXPECT_EQ(Await(sorter.ReadPage({.prefix_end = kHashPrefixCount}))->deltas, expected);
}

TEST_F(DeltaSorterTest, DamagedSpillFileIsReportedAndRemoved) {
  auto sorter = std::make_shared<DeltaSorter>(environment_, "", /*max_memory_count=*/2);
  ASSERT_OK(Await(sorter->AddDeltas({{MakeHash(1), 1}, {MakeHash(2), 1}})));
  ASSERT_OK(Await(sorter->FinishSorting()));
  simulator_.RunFor(1s);
  SimulatedDisk& disk = environment_.disk();
  ASSERT_EQ(disk.ListFiles().size(), 1);
  disk.FlipBit(disk.ListFiles().front(), 10);

  std::shared_ptr<const DeltaSorter> finished = std::move(sorter);
  EXPECT_EQ(Await(ReadPageOrDiscard(finished, {.prefix_end = kHashPrefixCount})).status().code(),
            ErrorCode::kCorruption);
  simulator_.RunFor(1s);
  EXPECT_TRUE(disk.ListFiles().empty());
}

}  // namespace
}  // namespace hivefs::metadata
