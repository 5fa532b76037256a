#include "unit/chunk_store/chunk_pool_fixture.h"

namespace hivefs {
namespace {

class ChunkPowerLossTest : public ChunkPoolTest, public testing::WithParamInterface<uint64_t> {
 protected:
  ChunkPowerLossTest() : ChunkPoolTest(GetParam()) {}

  // Crashes some nodes at a random instant of `task`, which must then still succeed.
  void RunWithCrash(Task<Status> task) {
    std::optional<Status> outcome;
    TaskScope scope;
    scope.Spawn([&]() -> Task<> { outcome = co_await task; });
    simulator_.RunFor(random_.GenerateDuration(0ms, random_.PickValue<Duration>({5ms, 30ms})));
    std::vector<size_t> victims;
    const double probability = random_.PickValue({0.4, 1.0});
    for (size_t index = 0; index < nodes_.size(); ++index) {
      if (!random_.GenerateBool(probability)) continue;
      victims.push_back(index);
      random_.GenerateBool(0.8) ? nodes_[index]->CutPower() : nodes_[index]->Kill();
    }
    simulator_.RunFor(random_.PickValue<Duration>({0s, 2s}));
    for (const size_t index : victims) StartNode(index);
    ASSERT_TRUE(simulator_.RunUntil([&] { return outcome.has_value(); }));
    ASSERT_OK(outcome.value_or(Status()));
  }

  Task<Status> RequestCompaction(size_t index) {
    std::ignore = co_await endpoint_->Call(map_.nodes[index].address, {}, SettleChunksRequest{});
    co_return Status();
  }
};

TEST_P(ChunkPowerLossTest, KeepsEveryStoredChunkAndExactCounts) {
  // With one replica, no repair can hide a lost copy.
  const auto replica_count = static_cast<uint32_t>(1 + (GetParam() % 3));
  StartPool({.node_count = replica_count == 1 ? 1U : 3U,
             .replica_count = replica_count,
             .chunk_shard_count = 3,
             .disk_count = 2,
             .capacity_bytes = 32 * kMiB});
  TestChunks survivors;
  for (int round = 0; round < 6; ++round) {
    const TestChunks chunks = MakeChunks(60, random_.GenerateBetween(100, 20 * kKiB));
    survivors.insert(survivors.end(), chunks.begin(), chunks.begin() + 20);
    ReferenceChunks({chunks.begin(), chunks.begin() + 20});
    const uint64_t prepare_id = ReferenceChunks(chunks);
    RunWithCrash(uploader_->StoreChunks(MakeBatch(chunks)));
    ExpectReadable(chunks);
    SealEpoch();
    ReleaseReferences(prepare_id);
    RunWithCrash(CollectSealedEpoch());
    simulator_.RunFor(random_.GenerateDuration(0s, 2s));
    RunWithCrash(RequestCompaction(random_.GenerateBelow(nodes_.size())));
    ExpectReadable(survivors);
  }
  RunEpochs(2);
  ExpectExactReplicas(survivors);
  for (const EncodedChunk& chunk : survivors) ASSERT_EQ(LookUpEntry(chunk).reference_count, 1);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ChunkPowerLossTest, testing::Range<uint64_t>(0, 12));

}  // namespace
}  // namespace hivefs
