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
      reply = sorter.Read(request);
      std::ranges::copy(reply.deltas, std::back_inserter(actual));
      if (!actual.empty()) request.after_hash = actual.back().hash;
    }
    EXPECT_EQ(actual, expected);
  }
}

}  // namespace
}  // namespace hivefs::metadata
