// Hosts route chunks by hash, so they continue when a split removes a shard from the map.

#include <gmock/gmock.h>

#include "unit/chunk_store/chunk_pool_fixture.h"

namespace hivefs {
namespace {

// Reports a map with one chunk shard that the pool no longer has. It learns of the split with the
// first call to a leader.
class RouterBeforeSplit final : public ShardRouter {
 public:
  explicit RouterBeforeSplit(ShardRouter& router) : router_(router) {
    ShardMap map = *router.GetShardMap();
    map.chunk_shards.resize(1);
    map.chunk_shards[0].id = ShardId{999};
    map.chunk_shards[0].range_end = kHashPrefixCount;
    old_map_ = std::make_shared<const ShardMap>(std::move(map));
  }

  std::shared_ptr<const ShardMap> GetShardMap() override {
    return old_map_ ? old_map_ : router_.GetShardMap();
  }
  Task<Result<Buffer>> CallRaw(ShardId shard, Method method, BufferList request, TimePoint deadline,
                               InterruptFlag interrupt,
                               std::function<BufferList()> encode_retry) override {
    old_map_.reset();
    return router_.CallRaw(shard, method, std::move(request), deadline, std::move(interrupt),
                           std::move(encode_retry));
  }
  RpcEndpoint& GetEndpoint() override { return router_.GetEndpoint(); }
  void UpdateShardMap(ShardMap /*map*/) override { old_map_.reset(); }
  Future<Unit> WaitForMapAfter(uint64_t version) override {
    return router_.WaitForMapAfter(version);
  }
  TimePoint GetLastRetryTime(ShardId shard) override { return router_.GetLastRetryTime(shard); }
  TimePoint GetElectedLeaderReplyTime(ShardId shard) override {
    return router_.GetElectedLeaderReplyTime(shard);
  }

 private:
  ShardRouter& router_;
  std::shared_ptr<const ShardMap> old_map_;
};

using ShardSplitTest = ChunkPoolTest;

TEST_F(ShardSplitTest, UploadsRegroupTheirChunks) {
  StartPool({.chunk_shard_count = 4});
  // The small batch is uploaded with no Offer.
  for (TestChunks chunks : {MakeChunks(40), MakeChunks(10, 100)}) {
    chunks.push_back(chunks.front());
    RouterBeforeSplit router(*router_);
    ChunkUploader uploader(environment_, router);
    ChunkUploadBatch batch = MakeBatch(chunks);
    std::vector<int> report_counts(chunks.size());
    batch.on_stored = [&](size_t index, bool /*was_uploaded*/) { ++report_counts[index]; };
    ASSERT_OK(Await(uploader.StoreChunks(batch)));
    EXPECT_THAT(report_counts, testing::Each(1));
    ExpectReadable(chunks);
  }
}

TEST_F(ShardSplitTest, OffersAndReadsRegroupTheirChunks) {
  StartPool({.chunk_shard_count = 4});
  const TestChunks chunks = MakeChunks(40);
  ASSERT_OK(StoreChunks(chunks));
  RouterBeforeSplit offer_router(*router_);
  ChunkUploader uploader(environment_, offer_router);
  EXPECT_EQ(TakeValue(Await(uploader.OfferChunks(GetDescriptors(chunks)))),
            std::vector(chunks.size(), OfferAnswer::kStored));

  RouterBeforeSplit read_router(*router_);
  ChunkFetcher fetcher(environment_, read_router);
  const std::vector<Result<Buffer>> reads = Await(fetcher.ReadChunks(GetHashes(chunks)));
  for (size_t index = 0; index < chunks.size(); ++index) {
    ASSERT_OK(reads[index]);
    EXPECT_EQ(*reads[index], chunks[index].bytes);
  }
}

}  // namespace
}  // namespace hivefs
