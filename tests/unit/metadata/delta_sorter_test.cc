#include "metadata/delta_sorter.h"

#include "simulation/simulation_test.h"
#include "unit/metadata/shard_state_fixture.h"

namespace hivefs::metadata {
namespace {

using DeltaSorterTest = SimulationTest;

TEST_F(DeltaSorterTest, NetsAcrossSpillsAndForgetsTheEarlierRun) {
  MemoryShardStore store;
  DeltaSorter sorter(environment_, store, 's', /*max_memory_count=*/64);
  for (const size_t count : {3000, 500, 10}) {
    Await(sorter.Clear());
    ReferenceCounts sums;
    for (size_t index = 0; index < count; ++index) {
      const ReferenceDelta delta{MakeHash(random_.GenerateBelow(900)), random_.PickValue({-1, 1})};
      sums[delta.hash] += delta.delta;
      Await(sorter.Add({delta}));
    }
    Await(sorter.Finish());

    PullDeltasRequest request{.prefix_begin = 257, .prefix_end = 51'202, .max_count = 7};
    std::vector<ReferenceDelta> expected;
    for (const auto& [hash, sum] : sums) {
      if (sum != 0 && hash.GetPrefix() >= 257 && hash.GetPrefix() < 51'202) {
        expected.push_back({hash, sum});
      }
    }
    std::vector<ReferenceDelta> actual;
    for (PullDeltasReply reply; !reply.is_end;) {
      reply = Await(sorter.Read(request));
      std::ranges::copy(reply.deltas, std::back_inserter(actual));
      if (!actual.empty()) request.after_hash = actual.back().hash;
    }
    EXPECT_EQ(actual, expected);
  }
}

TEST_F(DeltaSorterTest, ReadYieldsWhileItSkipsSumsOfZero) {
  MemoryShardStore store;
  DeltaSorter sorter(environment_, store, 't', 1000);
  for (const int64_t sign : {1, -1}) {
    std::vector<ReferenceDelta> deltas;
    deltas.reserve(30'000);
    for (uint32_t index = 0; index < 30'000; ++index) {
      deltas.push_back({{{static_cast<uint8_t>(index), static_cast<uint8_t>(index >> 8)}}, sign});
    }
    Await(sorter.Add(deltas));
  }
  Await(sorter.Finish());
  int turn_count = 0;
  Await([&]() -> Task<> {
    TaskScope scope;
    scope.Spawn([&]() -> Task<> {
      for (;; ++turn_count) co_await YieldToLoop();
    });
    const PullDeltasReply reply = co_await sorter.Read({.prefix_end = kHashPrefixCount});
    EXPECT_TRUE(reply.is_end && reply.deltas.empty());
  });
  EXPECT_GE(turn_count, 5);
}

}  // namespace
}  // namespace hivefs::metadata
