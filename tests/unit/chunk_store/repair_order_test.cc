#include <gmock/gmock.h>

#include "unit/chunk_store/chunk_pool_fixture.h"

namespace hivefs {
namespace {

TEST_F(ChunkPoolTest, ANodeFirstRepairsTheShardsWithTheFewestCopies) {
  StartPool({.node_count = 5, .chunk_shard_count = 5, .repair_bytes_per_second = 16 * kKiB});
  nodes_[0]->Kill();
  for (int batch = 0; batch < 20; ++batch) ASSERT_OK(StoreChunks(MakeChunks(1000, 200)));
  StartNode(0);
  simulator_.RunFor(5s);

  // Returns the lengths of node 0's queues, by whether the node `index` also holds the shard.
  const auto count_repairs = [&](size_t index) {
    std::map<bool, uint64_t> counts;
    for (const ChunkShardStatistics& shard : GetNodeStatistics(0).shards) {
      const std::vector<NodeId> holders = GetHolderNodes(map_, *map_.FindShard(shard.shard));
      counts[std::ranges::count(holders, map_.nodes[index].id) != 0] += shard.repair_count;
    }
    return counts;
  };
  size_t killed_index = 1;
  while (killed_index < 4 && count_repairs(killed_index)[false] == 0) ++killed_index;
  nodes_[killed_index]->Kill();
  simulator_.RunFor(3s);
  std::map<bool, uint64_t> before = count_repairs(killed_index);
  ASSERT_GT(before[true], 2000);
  ASSERT_GT(before[false], 3000);

  for (int step = 0; step < 200 && count_repairs(killed_index)[true] > 500; ++step)
    simulator_.RunFor(1s);
  EXPECT_LE(count_repairs(killed_index)[true], 500);
  // Four batches of 250 chunks may already wait for credits. Without an order, none are left.
  EXPECT_GE(count_repairs(killed_index)[false], before[false] - 1000);
  simulator_.RunFor(3min);
  EXPECT_EQ(count_repairs(killed_index)[false], 0);
}

}  // namespace
}  // namespace hivefs
