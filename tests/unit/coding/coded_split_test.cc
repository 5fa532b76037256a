// The children of an erasure-coded shard inherit its positions, its staged records and its fence.

#include "unit/coding/coded_pool_fixture.h"
#include "unit/raft/seeds.h"

namespace hivefs {
namespace {

using CodedSplitTest = CodedPoolTest;

TEST_P(CodedSplitTest, SplitCopiesNoRecord) {
  StartCodedPool();
  const TestChunks chunks = MakeChunks(60, 32 * kKiB);
  const uint64_t prepare_id = ReferenceAndStore(chunks);
  ExpectExactRecords(chunks);
  const auto list_container_bytes = [this] {
    std::vector<uint64_t> sizes(nodes_.size());
    for (size_t index = 0; index < nodes_.size(); ++index)
      sizes[index] = GetNodeStatistics(index).container_bytes;
    return sizes;
  };
  const std::vector<uint64_t> expected_sizes = list_container_bytes();
  SplitShard(GetShard());
  WaitForSplits();
  ExpectExactRecords(chunks);
  EXPECT_EQ(list_container_bytes(), expected_sizes);
  ExpectEmptyAfterRelease(prepare_id);
}

TEST_P(CodedSplitTest, SplitAndPowerLossInterruptABatch) {
  StartCodedPool();
  const TestChunks chunks = MakeChunks(80, 32 * kKiB);
  const uint64_t prepare_id = ReferenceChunks(chunks);
  ASSERT_OK(StoreChunks({chunks.begin(), chunks.begin() + 40}));
  StartStore({chunks.begin() + 40, chunks.end()}, random_.GenerateDuration(0s, 4ms));
  SplitShard(GetShard());
  simulator_.RunFor(random_.GenerateDuration(0s, 12ms));
  if (GetParam() % 2 == 0) RestartAllNodesAfterPowerCut();
  WaitForStore();
  RestartAllNodesAfterPowerCut();
  WaitForSplits();
  ExpectExactRecords(chunks);
  ExpectEmptyAfterRelease(prepare_id);
}

TEST_P(CodedSplitTest, ChildrenConvertTheWholeCopiesOfTheirParent) {
  StartCodedPool();
  const size_t member = GetFollower(0);
  nodes_[member]->Kill();
  const TestChunks chunks = MakeChunks(60, 32 * kKiB);
  ReferenceAndStore(chunks);
  SplitShard(GetShard());
  simulator_.RunFor(3s);
  const auto count_unconverted_chunks = [this] {
    uint64_t count = 0;
    for (const ShardInfo& shard : map_.chunk_shards) {
      const auto statistics = Await(router_->Call(shard.id, GetChunkShardStatisticsRequest{}));
      EXPECT_FALSE(statistics->is_estimate);
      count += statistics->unconverted_count.value_or(0);
    }
    return count;
  };
  EXPECT_EQ(count_unconverted_chunks(), chunks.size());
  StartNode(member);
  WaitForSplits();
  ExpectExactRecords(chunks);
  EXPECT_EQ(count_unconverted_chunks(), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, CodedSplitTest, testing::ValuesIn(ListRaftTestSeeds(2)));

}  // namespace
}  // namespace hivefs
