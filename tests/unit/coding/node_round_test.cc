#include "protocol/chunk_layout.h"
#include "protocol/chunk_records.h"
#include "unit/chunk_store/chunk_pool_fixture.h"

namespace hivefs {
namespace {

class NodeRoundTest : public ChunkPoolTest {
 protected:
  static constexpr uint32_t kNodeCount = 6;
  static constexpr ErasureCode kCode{4, 2};

  void SetUp() override {
    StartPool({.node_count = kNodeCount, .chunk_shard_count = 24, .erasure_code = kCode});
    simulator_.RunFor(2s);
    chunks_ = MakeChunks(30, 64 * kKiB);
    chunks_.push_back(MakeChunks(1, 100).front());  // Too small for fragments.
    ReferenceAndStore(chunks_);
    ExpectReadable({chunks_.front()});
    simulator_.RunFor(5s);
  }

  // Returns the number of requests to single shards.
  uint64_t ReadAllChunks() {
    const auto count_requests = [] {
      return CountRequests(ReadChunksRequest::kMethod) +
             CountRequests(GatherRecordsRequest::kMethod);
    };
    const uint64_t start_count = count_requests();
    ExpectReadable(chunks_);
    return count_requests() - start_count;
  }

  // The index of a node that a read of `chunk` asks first.
  size_t FindFirstSource(const EncodedChunk& chunk) {
    const ChunkHash& hash = chunk.descriptor.hash;
    const std::span<const NodeId> nodes = GetPositions(map_, map_.GetChunkShard(hash).id);
    return nodes[GetFragmentPosition(kCode, hash, 0)].value - 1;
  }

  TestChunks chunks_;
};

TEST_F(NodeRoundTest, LargeReadSendsOneRequestToEachNode) {
  chunks_.push_back(chunks_.front());
  const uint64_t start_count = CountRequests(ReadNodeChunksRequest::kMethod);
  EXPECT_EQ(ReadAllChunks(), 0);
  EXPECT_LE(CountRequests(ReadNodeChunksRequest::kMethod) - start_count, kNodeCount);
}

TEST_F(NodeRoundTest, OnlyADamagedOrAbsentChunkIsRequestedAgain) {
  FlipBitOfCopy(FindFirstSource(chunks_[1]), chunks_[1]);
  const uint64_t request_count = ReadAllChunks();
  EXPECT_GT(request_count, 0);
  EXPECT_LE(request_count, 2 * kNodeCount);

  std::vector<ChunkHash> hashes = GetHashes(chunks_);
  hashes[3] = MakeChunks(1).front().descriptor.hash;
  const std::vector<Result<Buffer>> results = Await(fetcher_->ReadChunks(hashes));
  for (size_t index = 0; index < results.size(); ++index)
    EXPECT_EQ(results[index].status().code(), index == 3 ? ErrorCode::kNotFound : ErrorCode::kOk);
}

TEST_F(NodeRoundTest, PausedNodeDelaysAReadOnlyUntilTheHedge) {
  ReadAllChunks();
  SimulatedProcess& node = *nodes_[FindFirstSource(chunks_[0])];
  node.Pause();
  const TimePoint start_time = GetTime();
  EXPECT_GT(ReadAllChunks(), 0);
  EXPECT_LT((GetTime() - start_time) / 1ms, 200);
  node.Resume();
  simulator_.RunFor(10s);
  EXPECT_EQ(ReadAllChunks(), 0);
}

TEST_F(NodeRoundTest, SlowDiskPausesTheRounds) {
  for (SimulatedProcess* node : nodes_)
    node->disk().options().access_latency = {.minimum = 70ms, .maximum = 70ms};
  EXPECT_GT(ReadAllChunks(), 0);
  const uint64_t start_count = CountRequests(ReadNodeChunksRequest::kMethod);
  ReadAllChunks();
  EXPECT_EQ(CountRequests(ReadNodeChunksRequest::kMethod), start_count);
}

TEST_F(NodeRoundTest, NodeRefusesTooManyHashes) {
  const ReadNodeChunksRequest request{std::vector<ChunkHash>(kMaxNodeReadChunkCount + 1)};
  EXPECT_EQ(CallNode(0, ShardId{}, request).status().code(), ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace hivefs
