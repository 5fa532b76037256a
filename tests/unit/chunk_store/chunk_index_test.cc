#include "chunk_store/chunk_index.h"

#include <gmock/gmock.h>

#include "base/key.h"
#include "raft/replica_stores.h"
#include "simulation/simulation_test.h"

namespace hivefs {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr ChunkHash kFirstHash{{1}};
constexpr ChunkHash kSecondHash{{2}};

class ChunkIndexTest : public SimulationTest {
 protected:
  ChunkIndexTest() { stores_.BeginApply(); }

  void StoreChunk(const ChunkHash& hash) { index_.StoreChunks({{{.descriptor = {hash, 100}}}}); }
  std::vector<ChunkHash> RunEpoch(uint64_t epoch, std::vector<ReferenceDelta> deltas = {}) {
    index_.DeliverDeltas({.epoch = epoch, .deltas = std::move(deltas)});
    return index_.SweepChunks(index_.PlanSweep({.epoch = epoch, .max_count = 1000}));
  }

  std::unique_ptr<KeyValueStore> store_ = TakeValue(environment_.OpenKeyValueStore("/store", {}));
  RaftReplicaStores stores_{environment_, *store_, ShardId{1}, {}, [] {}};
  RunDirectory runs_{std::make_shared<TemporarySpace>(environment_.GetDisk(), "/"), "/"};
  ChunkTable table_{environment_, runs_, stores_.local(), ShardId{1}, DivideIndexMemory(kGiB)};
  ChunkIndex index_{stores_.replicated(), table_, /*cache_bytes=*/0};
};

TEST_F(ChunkIndexTest, RepeatedDeltaPagesCountOnce) {
  const DeliverDeltasCommand first{
      .epoch = 1, .last_hash = kFirstHash, .deltas = {{kFirstHash, 3}}};
  const DeliverDeltasCommand last{
      .epoch = 1, .after_hash = kFirstHash, .deltas = {{kSecondHash, 1}}};
  for (const auto& page : {last, first, first, last, last, first}) index_.DeliverDeltas(page);
  index_.SweepChunks({.epoch = 1, .max_count = 1});
  index_.DeliverDeltas(first);
  EXPECT_EQ(index_.GetEntry(kFirstHash).reference_count, 3);
  EXPECT_EQ(index_.GetEntry(kSecondHash).reference_count, 1);
}

TEST_F(ChunkIndexTest, DelayedDuplicateOfASweepCondemnsNothing) {
  RunEpoch(1);
  StoreChunk(kFirstHash);  // Its Prepare follows seal 2.
  index_.SweepChunks({.epoch = 1, .max_count = 1000});
  EXPECT_THAT(RunEpoch(2), IsEmpty());
  EXPECT_THAT(RunEpoch(3, {{kFirstHash, 1}}), IsEmpty());
  EXPECT_EQ(index_.GetEntry(kFirstHash).condemned_epoch, 0);
  EXPECT_EQ(index_.GetSummary().condemned_bytes, 0);
}

TEST_F(ChunkIndexTest, SweepKeepsTheChunksOfAMissingBatch) {
  StoreChunk(kFirstHash);
  stores_.replicated().Delete(MakeKey('n', index_.GetSummary().uploaded.begin));
  StoreChunk(kSecondHash);
  RunEpoch(1);
  EXPECT_THAT(RunEpoch(2), ElementsAre(kSecondHash));
}

TEST_F(ChunkIndexTest, SweepWaitsForTheLastDeltaPage) {
  StoreChunk(kSecondHash);
  RunEpoch(1);
  index_.DeliverDeltas({.epoch = 2, .last_hash = kFirstHash});
  EXPECT_THAT(index_.SweepChunks({.epoch = 2, .max_count = 1000}), IsEmpty());
  EXPECT_EQ(index_.GetSummary().swept_epoch, 1);
}

TEST_F(ChunkIndexTest, CandidateThatIsQueuedTwiceIsNotDeletedInItsFirstSweep) {
  StoreChunk(kFirstHash);
  EXPECT_THAT(RunEpoch(1, {{kFirstHash, 0}}), IsEmpty());
  EXPECT_THAT(RunEpoch(2), ElementsAre(kFirstHash));
}

TEST_F(ChunkIndexTest, SweepSkipsOnlyBatchesWhoseChunksAllHadADelta) {
  constexpr ChunkHash kThirdHash{{3}};
  index_.StoreChunks({{{.descriptor = {kFirstHash, 100}}, {.descriptor = {kSecondHash, 100}}}});
  StoreChunk(kThirdHash);
  index_.DeliverDeltas({.epoch = 1, .deltas = {{kFirstHash, 1}, {kThirdHash, 1}}});
  index_.SweepChunks({.epoch = 1, .max_count = 1000, .upload_end = 1});
  EXPECT_EQ(index_.GetSummary().condemned_count, 0);

  index_.DeliverDeltas({.epoch = 2, .deltas = {{kFirstHash, 1}, {kThirdHash, -1}}});
  const SweepChunksCommand sweep = index_.PlanSweep({.epoch = 2, .max_count = 1000});
  EXPECT_THAT(sweep.counted_batches, ElementsAre(2));
  EXPECT_THAT(index_.SweepChunks(sweep), IsEmpty());
  EXPECT_THAT(RunEpoch(3), ElementsAre(kSecondHash, kThirdHash));
  EXPECT_EQ(index_.GetSummary().uploaded.GetBatchCount(), 0);
}

TEST_F(ChunkIndexTest, CountsPast32BitsAndBackToZero) {
  constexpr int64_t kCount = int64_t{1} << 32;
  StoreChunk(kFirstHash);
  RunEpoch(1, {{kFirstHash, kCount}});
  EXPECT_THAT(RunEpoch(2), IsEmpty());
  index_.Reload();
  EXPECT_EQ(index_.GetEntry(kFirstHash).reference_count, kCount);
  RunEpoch(3, {{kFirstHash, -kCount}});
  EXPECT_THAT(RunEpoch(4), ElementsAre(kFirstHash));
  EXPECT_THAT(Await(index_.ListEntries(std::nullopt, 10)), IsEmpty());
  EXPECT_EQ(index_.GetSummary().distinct_bytes, 0);
}

TEST_F(ChunkIndexTest, CacheAgreesWithTheStoreAcrossEvictions) {
  std::map<ChunkHash, int64_t> expected;
  for (uint64_t epoch = 1; epoch <= 2000; ++epoch) {
    const ChunkHash changed{{static_cast<uint8_t>(random_.GenerateBelow(40))}};
    StoreChunk(changed);
    RunEpoch(epoch, {{changed, 1}});
    ++expected[changed];
    const ChunkHash checked{{static_cast<uint8_t>(random_.GenerateBelow(40))}};
    ASSERT_EQ(index_.GetEntry(checked).reference_count, expected[checked]);
  }
}

}  // namespace
}  // namespace hivefs
