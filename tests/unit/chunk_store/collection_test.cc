#include <gmock/gmock.h>

#include "chunking/hash.h"
#include "control/node_requests.h"
#include "protocol/references.h"
#include "unit/chunk_store/chunk_pool_fixture.h"

namespace hivefs {
namespace {

using testing::Each;

class ChunkCollectionTest : public ChunkPoolTest {
 protected:
  // Returns a condemned chunk whose new reference is too late for the sealed epoch.
  TestChunks ReferenceCondemnedChunkAfterSeal() {
    StartPool();
    const TestChunks chunks = MakeChunks(1);
    EXPECT_OK(StoreChunks(chunks));
    RunEpochs(1);
    EXPECT_EQ(LookUpEntry(chunks[0]).condemned_epoch, 1);
    SealEpoch();
    late_prepare_id_ = ReferenceChunks(chunks);
    return chunks;
  }

  uint64_t late_prepare_id_ = 0;
};

TEST_F(ChunkCollectionTest, MergesPagedDeltasOfAllMetadataShards) {
  StartPool({.chunk_shard_count = 2});
  const TestChunks chunks = MakeChunks(20000, 16);
  const TestChunks shared(chunks.begin(), chunks.begin() + 700);
  const uint64_t prepare_id = ReferenceAndStore(chunks);
  ReferenceChunks(shared);
  RunEpochs(1);
  for (size_t index = 0; index < chunks.size(); index += 97) {
    EXPECT_EQ(LookUpEntry(chunks[index]).reference_count, index < shared.size() ? 2 : 1);
  }
  ReleaseReferences(prepare_id);
  RunEpochs(2);
  ExpectExactReplicas(shared);
  EXPECT_EQ(GetReadError(chunks.back()), ErrorCode::kNotFound);
  EXPECT_EQ(GetNodeStatistics(0).shards.at(0).candidate_batch_count, 0);
}

TEST_F(ChunkCollectionTest, OfferBeforePrepareIsOnlyAHint) {
  StartPool();
  const TestChunks chunks = MakeChunks(1);
  ASSERT_OK(StoreChunks(chunks));
  EXPECT_THAT(OfferChunks(chunks), Each(OfferAnswer::kStored));
  RunEpochs(2);
  ReferenceChunks(chunks);
  EXPECT_THAT(OfferChunks(chunks), Each(OfferAnswer::kMissing));
  RunEpochs(1);  // The count arrives before the bytes.
  ASSERT_OK(StoreChunks(chunks));
  RunEpochs(3);
  ExpectExactReplicas(chunks);
}

TEST_F(ChunkCollectionTest, DeposedLeaderNeverAnswersStoredForADeletedChunk) {
  StartPool();
  const TestChunks chunks = MakeChunks(1);
  ASSERT_OK(StoreChunks(chunks));
  const size_t leader = FindLeader();
  nodes_[leader]->Pause();
  simulator_.fabric().Partition({nodes_[leader]->name()}, {nodes_[(leader + 1) % 3]->name(),
                                                           nodes_[(leader + 2) % 3]->name()});
  RunEpochs(2);
  ASSERT_EQ(LookUpEntry(chunks[0]).size, 0);
  nodes_[leader]->Resume();
  const std::unique_ptr<RpcEndpoint> endpoint = RpcEndpoint::Create(environment_);
  const std::string& address = map_.nodes[leader].address;
  // The leader has swept no epoch, so it may skip the barrier only for a Prepare of epoch 1 or 2.
  OfferRequest offer{.chunks = GetDescriptors(chunks), .claim_id = 1, .prepare_epoch = 2};
  EXPECT_OK(Await(endpoint->Call(address, GetShard(), offer)));
  ReferenceChunks(chunks);
  offer.prepare_epoch = last_prepare_epoch_;
  EXPECT_EQ(Await(endpoint->Call(address, GetShard(), offer)).status().code(),
            ErrorCode::kNotLeader);
  EXPECT_EQ(Await(endpoint->Call(address, GetShard(), OfferRequest{GetDescriptors(chunks)}))
                .status()
                .code(),
            ErrorCode::kNotLeader);
  EXPECT_FALSE(Await(endpoint->Call(address, GetShard(), UploadRequest{chunks})).ok());
}

TEST_F(ChunkCollectionTest, LeaderWithoutAQuorumAnswersNoOffer) {
  StartPool();
  const TestChunks chunks = MakeChunks(1);
  ASSERT_OK(StoreChunks(chunks));
  const size_t leader = FindLeader();
  nodes_[(leader + 1) % 3]->Pause();
  nodes_[(leader + 2) % 3]->Pause();
  EXPECT_EQ(CallNode(leader, GetShard(), OfferRequest{GetDescriptors(chunks)}).status().code(),
            ErrorCode::kNotLeader);
}

TEST_F(ChunkCollectionTest, CondemnedChunkIsDeletedUnlessRevived) {
  const TestChunks chunks = ReferenceCondemnedChunkAfterSeal();
  ASSERT_OK(Await(CollectSealedEpoch()));
  EXPECT_THAT(OfferChunks(chunks), Each(OfferAnswer::kMissing));
}

TEST_F(ChunkCollectionTest, OfferRevivesACondemnedChunk) {
  const TestChunks chunks = ReferenceCondemnedChunkAfterSeal();
  EXPECT_THAT(OfferChunks(chunks), Each(OfferAnswer::kStored));
  ASSERT_OK(Await(CollectSealedEpoch()));
  RunEpochs(3);
  ExpectExactReplicas(chunks);
}

TEST_F(ChunkCollectionTest, UploadRevivesACondemnedChunk) {
  const TestChunks chunks = ReferenceCondemnedChunkAfterSeal();
  ASSERT_OK(Await(router_->Call(GetShard(), UploadRequest{chunks})));
  ASSERT_OK(Await(CollectSealedEpoch()));
  RunEpochs(3);
  ExpectExactReplicas(chunks);
}

TEST_F(ChunkCollectionTest, RevivedChunkWhoseDeltasNetToZeroIsDeleted) {
  const TestChunks chunks = ReferenceCondemnedChunkAfterSeal();
  EXPECT_THAT(OfferChunks(chunks), Each(OfferAnswer::kStored));
  ReleaseReferences(late_prepare_id_);
  ASSERT_OK(Await(CollectSealedEpoch()));
  RunEpochs(1);
  ExpectExactReplicas({});
}

TEST_F(ChunkCollectionTest, CompactionReturnsSpaceAndSurvivesAPowerCut) {
  StartPool({.chunk_shard_count = 3, .capacity_bytes = 64 * kMiB});
  const TestChunks chunks = MakeChunks(400, 16 * kKiB);
  const TestChunks survivors(chunks.begin(), chunks.begin() + 100);
  const uint64_t prepare_id = ReferenceChunks(survivors);
  ASSERT_OK(StoreChunks(chunks));
  RunEpochs(2);
  SettleNodes();
  const ChunkNodeStatistics statistics = GetNodeStatistics(0);
  EXPECT_EQ(statistics.stored_bytes, 16 * kKiB * 100);
  EXPECT_LT(statistics.container_bytes, statistics.stored_bytes * 11 / 10);
  RestartAllNodesAfterPowerCut();
  ExpectExactReplicas(survivors);
  EXPECT_EQ(GetNodeStatistics(0).counters.repaired_bytes, 0);

  ReleaseReferences(prepare_id);
  RunEpochs(2);
  ExpectExactReplicas({});
  for (SimulatedProcess* node : nodes_) {
    EXPECT_THAT(node->disk().ListFiles(), Each(testing::Not(testing::EndsWith(".chunks"))));
  }
}

TEST_F(ChunkCollectionTest, BackgroundCompactionDoesNotCopyCondemnedChunks) {
  StartPool({.capacity_bytes = 64 * kMiB});
  const TestChunks chunks = MakeChunks(100, 16 * kKiB);
  ReferenceChunks({chunks.begin(), chunks.begin() + 10});
  const uint64_t prepare_id = ReferenceChunks({chunks.begin() + 10, chunks.begin() + 40});
  ASSERT_OK(StoreChunks(chunks));
  RunEpochs(1);
  ReleaseReferences(prepare_id);
  for (const bool is_compacted : {false, true}) {
    RunEpochs(1);
    simulator_.RunFor(5s);
    EXPECT_EQ(GetNodeStatistics(0).counters.compacted_bytes > 0, is_compacted);
  }
}

TEST_F(ChunkCollectionTest, CompactionKeepsRecordsWhoseHeadersAreDamaged) {
  StartPool({.node_count = 1, .replica_count = 1});
  const TestChunks survivors = MakeChunks(5);
  ReferenceAndStore(survivors);
  ASSERT_OK(StoreChunks(MakeChunks(100)));
  const std::string path = LocateCopy(0, survivors[0]).value_or(ChunkCopy()).path;
  nodes_[0]->disk().FlipBit(path, 50);
  RunEpochs(2);
  ExpectExactReplicas(survivors);
  EXPECT_THAT(nodes_[0]->disk().ListFiles(), Each(testing::Ne(path)));
}

TEST_F(ChunkPoolTest, RestartDoesNotLookUpTheRecordsOfOpenContainers) {
  StartPool();
  const TestChunks chunks = MakeChunks(3000, 64);
  ReferenceAndStore(chunks);
  simulator_.RunFor(1s);
  ASSERT_OK(CallNode(0, {}, CompactNodeRequest{}));
  const uint64_t read_count = nodes_[0]->disk().counts().blocking_read_count;
  RestartAllNodesAfterPowerCut();
  EXPECT_LT(nodes_[0]->disk().counts().blocking_read_count - read_count, 10);
  ExpectExactReplicas(chunks);
}

TEST_F(ChunkPoolTest, EpochReadsOnlyThePagesOfItsGarbage) {
  StartPool();
  const uint64_t prepare_id = ReferenceAndStore(MakeChunks(5, 64));
  for (int batch = 0; batch < 4; ++batch) ReferenceAndStore(MakeChunks(4000, 64));
  RunEpochs(2);
  simulator_.RunFor(1s);
  const uint64_t read_count = nodes_[0]->disk().counts().blocking_read_count;
  ReleaseReferences(prepare_id);
  RunEpochs(2);
  simulator_.RunFor(1s);
  EXPECT_EQ(GetNodeStatistics(0).counters.deleted_count, 5);
  EXPECT_LE(nodes_[0]->disk().counts().blocking_read_count - read_count, 5 * 3);
}

TEST_F(ChunkPoolTest, TheSortOfALargeEpochOutlastsLeaderChanges) {
  StartPool();
  // Both metadata shards exceed the 2^18 deltas that are sorted in memory.
  for (int count = 0; count < 132; ++count) {
    TestChunks chunks(kMaxRequestChunkCount);
    for (EncodedChunk& chunk : chunks)
      chunk.descriptor.hash = ComputeChunkHash(random_.GenerateBytes(8));
    ReferenceChunks(chunks);
  }
  SealEpoch();
  std::set<std::string> spill_paths;
  for (SimulatedProcess* node : nodes_) {
    node->disk().options().inject_error = [&](SimulatedFileOperation, const std::string& path) {
      if (path.ends_with(".spill")) spill_paths.insert(path);
      return 0;
    };
  }
  const ShardId shard = map_.metadata_shards[0].id;
  const auto pull_from_each_node = [&] {
    for (const NodeInfo& node : map_.nodes) {
      const PullDeltasRequest request{.epoch = epoch_, .prefix_end = 1};
      while (!Await(endpoint_->Call(node.address, shard, request)).ok()) {
        for (size_t index = 0; index < nodes_.size(); ++index)
          std::ignore = CallNode(index, {}, MoveLeaderRequest{shard, node.id});
      }
    }
    return spill_paths.size();
  };
  const size_t spill_count = pull_from_each_node();
  EXPECT_GE(spill_count, nodes_.size());
  EXPECT_EQ(pull_from_each_node(), spill_count);
  for (SimulatedProcess* node : nodes_) node->disk().options().inject_error = nullptr;
}

}  // namespace
}  // namespace hivefs
