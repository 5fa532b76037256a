#include "metadata/leader/delta_sorter.h"

#include "metadata/leader/delta_scanner.h"
#include "simulation/simulation_test.h"
#include "unit/metadata/shard_state_fixture.h"

namespace hivefs::metadata {
namespace {

using DeltaSorterTest = SimulationTest;

TEST_F(DeltaSorterTest, NetsAcrossSpills) {
  for (const auto& [count, max_memory_count] :
       {std::pair<size_t, size_t>(9000, 1024), {3000, 64}, {500, 64}, {10, 64}}) {
    DeltaSorter sorter(environment_, "", nullptr, max_memory_count);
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
  DeltaSorter sorter(environment_, "", nullptr, /*max_memory_count=*/2);
  for (int index = 0; index < 100; ++index) ASSERT_OK(Await(sorter.AddDeltas({{MakeHash(1), 1}})));
  ASSERT_OK(Await(sorter.FinishSorting()));
  const std::vector<ReferenceDelta> expected = {{MakeHash(1), 100}};
  EXPECT_EQ(Await(sorter.ReadPage({.prefix_end = kHashPrefixCount}))->deltas, expected);
}

TEST_F(DeltaSorterTest, SpillLeavesTheWorkspaceOfTheStore) {
  SimulatedDisk& disk = environment_.disk();
  disk.options().capacity_bytes = kMiB;
  const auto space = std::make_shared<TemporarySpace>(disk, "/");
  space->SetWorkspaceSource([] { return KeyValueWorkspace{.total_bytes = 768 * kKiB}; });
  DeltaSorter sorter(environment_, "", space, /*max_memory_count=*/256);
  Status status;
  for (uint32_t number = 0; status.ok(); ++number)
    status = Await(sorter.AddDeltas({{MakeHash(number), 1}}));
  EXPECT_TRUE(IsDiskFull(status));
  EXPECT_GT(disk.GetUsedBytes(), 128 * kKiB);
  EXPECT_LT(disk.GetUsedBytes(), 256 * kKiB);
}

TEST_F(DeltaSorterTest, ScannerNetsConcurrentRangesWithNoFile) {
  const auto store = TakeValue(environment_.OpenKeyValueStore("/store", {}));
  ReferenceCounts sums;
  for (uint64_t number = 0; number < 100; ++number) {
    std::vector<ReferenceDelta> row(random_.GenerateBelow(40));
    for (ReferenceDelta& delta : row) {
      delta = {MakeHash(random_.GenerateBelow(900)), random_.PickValue({-1, 1})};
      sums[delta.hash] += delta.delta;
    }
    NetDeltas(row);
    store->Write({.values = {{MakeKey('d', number), EncodeToString(row)}}});
  }
  for (const size_t max_memory_count : {1, 50, 5000}) {
    DeltaScanner scanner([&] { return store->Scan("d", "e"); }, max_memory_count);
    const auto check_range = [&](uint32_t begin, uint32_t end, uint32_t max_count) -> Task<> {
      PullDeltasRequest request{.prefix_begin = begin, .prefix_end = end, .max_count = max_count};
      std::vector<ReferenceDelta> expected;
      for (const auto& [hash, sum] : sums) {
        if (sum != 0 && hash.GetPrefix() >= begin && hash.GetPrefix() < end)
          expected.push_back({hash, sum});
      }
      std::vector<ReferenceDelta> actual;
      for (PullDeltasReply reply; !reply.is_end;) {
        reply = TakeValue(co_await scanner.ReadPage(request));
        EXPECT_TRUE(reply.is_end || !reply.deltas.empty());
        std::ranges::copy(reply.deltas, std::back_inserter(actual));
        if (!actual.empty()) request.after_hash = actual.back().hash;
      }
      EXPECT_EQ(actual, expected);
    };
    std::vector<Task<>> readers;
    readers.push_back(check_range(0, 20'000, 7));
    readers.push_back(check_range(0, 20'000, 30));
    readers.push_back(check_range(20'000, kHashPrefixCount, 11));
    Await(AwaitAll(std::move(readers)));
  }
}

TEST_F(DeltaSorterTest, DamagedSpillFileIsReportedAndRemoved) {
  auto sorter = std::make_shared<DeltaSorter>(environment_, "", nullptr, /*max_memory_count=*/2);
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
