// A replicated pool gets an erasure code.

#include <gmock/gmock.h>

#include "admin/erasure_code.h"
#include "unit/coding/coded_pool_fixture.h"

namespace hivefs {
namespace {

using testing::HasSubstr;

class PoolConversionTest : public CodedPoolTest {
 protected:
  // Returns large and small chunks that the replicated pool has stored.
  TestChunks StartFilledPool(const ChunkPoolOptions& options, size_t large_chunk_count = 100) {
    StartPool(options);
    TestChunks chunks = MakeChunks(large_chunk_count, 64 * kKiB);
    for (const EncodedChunk& chunk : MakeChunks(20, 100)) chunks.push_back(chunk);
    prepare_id_ = ReferenceAndStore(chunks);
    SettleNodes();
    return chunks;
  }

  Status SetCode(ErasureCode code) {
    return Await(StartConversion(*router_, code, [](const std::string&) {}));
  }

  Status AwaitConversion() {
    return Await(WaitForConversion(*router_, [](const std::string&) {}));
  }

  PoolStatus CollectStatus() { return Await(CollectNodeReports(*router_)); }

  uint64_t prepare_id_ = 0;
};

TEST_P(PoolConversionTest, EachReplicaCountConvertsInTheBackground) {
  const uint32_t replica_count = std::array{3, 2, 1, 5}[GetParam()];
  const TestChunks chunks =
      StartFilledPool({.node_count = 7, .replica_count = replica_count, .chunk_shard_count = 3});
  ASSERT_OK(SetCode({4, 2}));
  ExpectReadable(chunks);
  ASSERT_OK(AwaitConversion());
  ExpectExactRecords(chunks);
  ExpectEmptyAfterRelease(prepare_id_);
}

TEST_P(PoolConversionTest, CodeWithFewerMembersThanVotersLosesNoChunk) {
  const uint32_t replica_count = std::array{3, 2, 4, 5}[GetParam()];
  const TestChunks chunks = StartFilledPool({.node_count = 5, .replica_count = replica_count});
  ASSERT_OK(SetCode({2, 1}));
  ASSERT_OK(AwaitConversion());
  ExpectExactRecords(chunks);
}

TEST_P(PoolConversionTest, RefusalsChangeNothing) {
  StartFilledPool({.node_count = 6}, 1);
  EXPECT_THAT(SetCode({6, 2}).message(), HasSubstr("at least 8 nodes"));
  EXPECT_THAT(SetCode({2, 2}).message(), HasSubstr("K greater than M"));
  const size_t node = (FindLeader() + 1 + GetParam()) % 6;
  nodes_[node]->Kill();
  EXPECT_THAT(Await(router_->Call(kControlShard, SetErasureCodeRequest{{4, 2}})).status().message(),
              HasSubstr("does not answer"));
  EXPECT_FALSE(FetchShardInfo().positions);
  StartNode(node);
  ASSERT_OK(SetCode({4, 2}));
  ASSERT_OK(SetCode({4, 2}));
  EXPECT_THAT(SetCode({3, 2}).message(), HasSubstr("has the erasure code 4+2"));
}

TEST_P(PoolConversionTest, PowerCutsAndTwoDeadHoldersLoseNoChunk) {
  TestChunks chunks = StartFilledPool({.node_count = 6}, 400);
  ASSERT_OK(SetCode({4, 2}));
  for (uint64_t count = chunks.size(); count != 0;) {
    const uint64_t previous_count = count;
    while ((count = CollectStatus().totals.unconverted_count) >= previous_count)
      simulator_.RunFor(random_.GenerateDuration(0s, 20ms));
    const std::array holders{GetMember(GetParam() % 3), GetMember((GetParam() + 1) % 3)};
    RestartAllNodesAfterPowerCut();
    for (const size_t holder : holders) nodes_[holder]->Kill();
    ExpectReadable(chunks);
    for (const size_t holder : holders) StartNode(holder);
  }
  simulator_.RunFor(5s);
  ExpectExactRecords(chunks);
}

TEST_P(PoolConversionTest, DeadHolderIsReplacedBeforeItsChunksAreConverted) {
  const TestChunks chunks = StartFilledPool({.node_count = 7, .dead_node_timeout = 3s});
  ASSERT_OK(SetCode({4, 2}));
  const size_t holder = GetMember(GetParam() % 3);
  nodes_[holder]->Kill();
  ASSERT_OK(AwaitConversion());
  StartNode(holder);
  simulator_.RunFor(10s);
  ExpectExactRecords(chunks);
}

TEST_P(PoolConversionTest, PoolOverHalfFullConvertsWithoutMoves) {
  // A node could not hold six whole replicas, and must not count as overfull for that.
  const TestChunks chunks =
      StartFilledPool({.node_count = 7, .chunk_shard_count = 7, .capacity_bytes = 32 * kMiB}, 700);
  ASSERT_OK(SetCode({4, 2}));
  const std::shared_ptr<const ShardMap> first_map = router_->GetShardMap();
  ASSERT_OK(AwaitConversion());
  WaitForPlacement();
  const PoolStatus status = CollectStatus();
  for (const ShardInfo& shard : first_map->chunk_shards)
    EXPECT_EQ(status.map.FindShard(shard.id)->positions, shard.positions);
  ExpectExactRecords(chunks);
}

TEST_P(PoolConversionTest, FullPoolPausesUntilChunksAreDeleted) {
  const TestChunks chunks = StartFilledPool({.node_count = 6, .capacity_bytes = 16 * kMiB}, 20);
  while (!Await(router_->Call(GetShard(), UploadRequest{MakeChunks(8, 64 * kKiB)}))->is_pool_full) {
  }
  ASSERT_OK(SetCode({4, 2}));
  simulator_.RunFor(20s);
  EXPECT_THAT(DescribeConversion(CollectStatus()), HasSubstr("is full"));
  RunEpochs(2);
  ASSERT_OK(AwaitConversion());
  ExpectExactRecords(chunks);
}

TEST_P(PoolConversionTest, ChunkWithoutAnIntactCopyIsReportedAndHealedByAnUpload) {
  const TestChunks chunks = StartFilledPool({.node_count = 6}, 5);
  for (size_t index = 0; index < nodes_.size(); ++index) {
    if (FetchShardInfo().HasReplicaOn(map_.nodes[index].id) && LocateCopy(index, chunks[0]))
      FlipBitOfCopy(index, chunks[0]);
  }
  ASSERT_OK(SetCode({4, 2}));
  EXPECT_EQ(AwaitConversion().code(), ErrorCode::kCorruption);
  EXPECT_EQ(CollectStatus().totals.unconverted_count, 1);
  ASSERT_OK(StoreChunks(chunks));
  ASSERT_OK(AwaitConversion());
  ExpectExactRecords(chunks);
}

INSTANTIATE_TEST_SUITE_P(Seeds, PoolConversionTest, testing::Range<uint64_t>(0, 4));

}  // namespace
}  // namespace hivefs
