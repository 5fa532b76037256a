#include <gmock/gmock.h>

#include "unit/chunk_store/chunk_pool_fixture.h"

namespace hivefs {
namespace {

using testing::Each;
using ChunkUploadTest = ChunkPoolTest;

TEST_F(ChunkUploadTest, LoadsOnlyMissingChunksAndReportsEachIndexOnce) {
  StartPool({.chunk_shard_count = 4});
  const TestChunks distinct = MakeChunks(40);
  ASSERT_OK(StoreChunks({distinct.begin(), distinct.begin() + 30}));
  TestChunks chunks = distinct;
  chunks.push_back(chunks.back());

  ChunkUploadBatch batch = MakeBatch(chunks);
  std::vector<int> report_counts(chunks.size());
  batch.on_stored = [&](size_t index, bool was_uploaded) {
    ++report_counts[index];
    EXPECT_EQ(was_uploaded, index >= 30 && index < 40);
  };
  ASSERT_OK(Await(uploader_->StoreChunks(batch)));
  EXPECT_THAT(report_counts, Each(1));
  EXPECT_EQ(uploader_->GetStatistics().sent_bytes, 8 * kKiB * 40);
  ExpectExactReplicas(distinct);
}

TEST_F(ChunkUploadTest, SplitsBatchesThatExceedTheRequestLimits) {
  StartPool();
  TestChunks chunks = MakeChunks(kMaxRequestChunkCount + 10, 16);
  std::ranges::copy(MakeChunks(40, kMaxChunkSize), std::back_inserter(chunks));
  ASSERT_OK(StoreChunks(chunks));
  EXPECT_THAT(OfferChunks(chunks), Each(OfferAnswer::kStored));
  ExpectExactReplicas(chunks);
}

TEST_F(ChunkUploadTest, ConcurrentWritersOfEqualDataUploadItOnce) {
  StartPool({.chunk_shard_count = 4});
  const TestChunks chunks = MakeChunks(50);
  std::vector<Task<Status>> writers;
  while (writers.size() < 64) writers.push_back(uploader_->StoreChunks(MakeBatch(chunks)));
  ASSERT_OK(Await(AwaitAllOk(std::move(writers))));
  EXPECT_EQ(uploader_->GetStatistics().sent_bytes, 8 * kKiB * 50);
  ExpectExactReplicas(chunks);
}

TEST_F(ChunkUploadTest, RepeatedUploadsAreWrittenOnce) {
  StartPool();
  const TestChunks chunks = MakeChunks(4, 64 * kKiB);
  for (int round = 0; round < 2; ++round) {
    std::vector<Task<Result<UploadReply>>> uploads;
    while (uploads.size() < 8) uploads.push_back(router_->Call(GetShard(), UploadRequest{chunks}));
    for (const auto& reply : Await(AwaitAll(std::move(uploads)))) ASSERT_OK(reply);
  }
  EXPECT_LT(GetNodeStatistics(FindLeader()).container_bytes, 300 * kKiB);
}

TEST_F(ChunkUploadTest, UnawaitedUploadsOfSeveralHostsShareAnEntry) {
  StartPool();
  ASSERT_OK(StoreChunks(MakeChunks(1)));
  // Returns the number of entries for 40 uploads, which start 5 ms apart.
  const auto count_entries = [&](uint32_t max_delay_ms, Duration max_latency) {
    const auto get_applied_index = [&] {
      return TakeValue(Await(router_->Call(GetShard(), GetChunkShardStatisticsRequest{})))
          .applied_index;
    };
    const uint64_t first_index = get_applied_index();
    TaskScope uploads;
    for (int count = 0; count < 40; ++count) {
      uploads.Spawn([&]() -> Task<> {
        const TimePoint start_time = GetTime();
        EXPECT_OK(co_await router_->Call(GetShard(), UploadRequest{MakeChunks(1), max_delay_ms}));
        EXPECT_LT(GetTime() - start_time, max_latency);
      });
      simulator_.RunFor(5ms);
    }
    EXPECT_TRUE(simulator_.RunUntil([&] { return uploads.size() == 0; }, 1s));
    return get_applied_index() - first_index;
  };
  EXPECT_GT(count_entries(128, 50ms), 20);  // A lone writer does not wait.

  SimulatedProcess& host = simulator_.AddProcess("other-host", {.role = Role::kHost});
  host.Spawn([&]() -> Task<> {
    const auto endpoint = RpcEndpoint::Create(host);
    const auto router = ShardRouter::Create(*endpoint, map_);
    for (;; co_await SleepFor(100ms))
      EXPECT_OK(co_await router->Call(GetShard(), UploadRequest{MakeChunks(1), 128}));
  });
  simulator_.RunFor(500ms);
  EXPECT_LE(count_entries(128, 200ms), 4);
  EXPECT_GT(count_entries(0, 50ms), 20);  // An awaited upload ends the wait of the others.
  host.Kill();
}

TEST_F(ChunkUploadTest, ClaimOfADeadHostExpires) {
  StartPool();
  const TestChunks chunks = MakeChunks(3);
  ASSERT_OK(Await(router_->Call(GetShard(), OfferRequest{GetDescriptors(chunks), 99})));
  EXPECT_THAT(OfferChunks(chunks), Each(OfferAnswer::kInFlight));
  ASSERT_OK(Await(uploader_->StoreChunks(MakeBatch(chunks), GetTime() + 2s)));
  ExpectReadable(chunks);
}

TEST_F(ChunkUploadTest, OfferThatWaitsForCreditsClaimsNothing) {
  StartPool();
  const TestChunks chunks = MakeChunks(3);
  TaskScope offers;
  const auto send_offer = [&](std::vector<ChunkDescriptor> descriptors) -> Task<> {
    std::ignore = co_await router_->Call(GetShard(), OfferRequest{std::move(descriptors), 99});
  };
  for (int count = 0; count < 16; ++count) {
    offers.Spawn(send_offer(GetDescriptors(MakeChunks(16, 256 * kKiB))));
  }
  offers.Spawn(send_offer(GetDescriptors(chunks)));
  simulator_.RunFor(100ms);
  EXPECT_THAT(OfferChunks(chunks), Each(OfferAnswer::kMissing));
}

TEST_F(ChunkUploadTest, RejectsMalformedUploads) {
  StartPool({.chunk_shard_count = 2});
  const EncodedChunk valid = MakeChunks(1).front();
  const ShardId shard = map_.GetChunkShard(valid.descriptor.hash).id;
  TestChunks malformed(6, valid);
  malformed[0].bytes = MakeChunks(1).front().bytes;
  malformed[1].descriptor.size = kMaxChunkSize + 1;
  malformed[2].descriptor.size += 1;
  malformed[3].compression = Compression::kLz4;
  malformed[4].bytes = {};
  malformed[5].compression = Compression::kZstd;
  for (const EncodedChunk& chunk : malformed) {
    EXPECT_EQ(Await(router_->Call(shard, UploadRequest{{chunk}})).status().code(),
              ErrorCode::kInvalidArgument);
  }
  const ShardId other_shard = map_.chunk_shards[shard == GetShard() ? 1 : 0].id;
  EXPECT_EQ(Await(router_->Call(other_shard, UploadRequest{{valid}})).status().code(),
            ErrorCode::kInvalidArgument);
  EXPECT_THAT(OfferChunks({valid}), Each(OfferAnswer::kMissing));
}

TEST_F(ChunkUploadTest, CloneNeedsStoredChunks) {
  StartPool();
  const TestChunks chunks = MakeChunks(2);
  ASSERT_OK(StoreChunks({chunks[0]}));
  EXPECT_THAT(OfferChunks(chunks),
              testing::ElementsAre(OfferAnswer::kStored, OfferAnswer::kMissing));
}

TEST_F(ChunkUploadTest, CompressesWhereItPays) {
  StartPool();
  const TestChunks chunks = {MakeChunk(std::string(64 * kKiB, 'x')), MakeChunks(1).front()};
  ASSERT_OK(StoreChunks(chunks));
  ExpectExactReplicas(chunks);
  const ChunkShardStatistics shard = GetNodeStatistics(0).shards.at(0);
  EXPECT_EQ(shard.distinct_bytes, 72 * kKiB);
  EXPECT_GT(shard.stored_bytes, 8 * kKiB);
  EXPECT_LT(shard.stored_bytes, 9 * kKiB);
}

TEST_F(ChunkUploadTest, AllReplicasStoreEntropyCodedChunks) {
  StartPool();
  // Random letters have few repeats, but only four bits of entropy each.
  TestChunks chunks;
  for (int index = 0; index < 32; ++index) {
    std::string letters = random_.GenerateBytes(index % 2 == 0 ? 64 * kKiB : 48 * kKiB);
    for (char& letter : letters) letter = static_cast<char>('a' + (letter & 15));
    letters.resize(64 * kKiB, ' ');
    chunks.push_back(MakeChunk(letters));
  }
  ASSERT_OK(StoreChunks(chunks));
  ExpectExactReplicas(chunks);
  for (size_t node_index = 0; node_index < nodes_.size(); ++node_index) {
    EXPECT_LT(GetNodeStatistics(node_index).shards.at(0).stored_bytes, kMiB);
  }
}

TEST_F(ChunkUploadTest, IsNotAcknowledgedWithoutAMajorityOfSyncedCopies) {
  StartPool();
  const size_t leader = FindLeader();
  for (const size_t distance : {1, 2}) {
    nodes_[(leader + distance) % 3]->disk().options().inject_error =
        [](SimulatedFileOperation operation, const std::string& path) {
          return operation == SimulatedFileOperation::kSync && path.ends_with(".chunks") ? EIO : 0;
        };
  }
  const TestChunks chunks = MakeChunks(5);
  EXPECT_EQ(Await(uploader_->StoreChunks(MakeBatch(chunks), GetTime() + 3s)).code(),
            ErrorCode::kTimeout);
  for (SimulatedProcess* node : nodes_) node->disk().options().inject_error = nullptr;
  ASSERT_OK(StoreChunks(chunks));
  RestartAllNodesAfterPowerCut();
  ExpectExactReplicas(chunks);
}

TEST_F(ChunkUploadTest, ReplicaStopsApplyingWhileItsIndexCannotBeFlushed) {
  StartPool();
  const auto fail_run_writes = [&](size_t index) {
    nodes_[index % 3]->disk().options().inject_error = [](SimulatedFileOperation,
                                                          const std::string& path) {
      return path.ends_with(".run") ? EIO : 0;
    };
  };
  const size_t leader = FindLeader();
  fail_run_writes(leader);
  TestChunks stored;
  const auto make_batch = [&] {
    const TestChunks chunks = MakeChunks(500, 32);
    stored.insert(stored.end(), chunks.begin(), chunks.end());
    return MakeBatch(chunks);
  };
  while (stored.size() < 6000) ASSERT_OK(Await(uploader_->StoreChunks(make_batch())));
  EXPECT_LT(GetNodeStatistics(leader).shards.at(0).chunk_count, 5500);

  // With a majority affected, uploads wait.
  fail_run_writes(leader + 1);
  while (Await(uploader_->StoreChunks(make_batch(), GetTime() + 10s)).ok()) {
    ASSERT_LT(stored.size(), 12000);
  }
  for (SimulatedProcess* node : nodes_) node->disk().options().inject_error = nullptr;
  ASSERT_OK(StoreChunks({stored.end() - 500, stored.end()}));
  ExpectExactReplicas(stored);
}

TEST_F(ChunkUploadTest, FullPoolAcceptsJournaledDataAndStillDeletes) {
  constexpr uint64_t kCapacityBytes = 32 * kMiB;
  StartPool({.chunk_shard_count = 3, .capacity_bytes = kCapacityBytes});
  TestChunks survivors;
  std::vector<uint64_t> deleted_prepares;
  const auto store_interleaved_batch = [&] {
    const TestChunks chunks = MakeChunks(8, 64 * kKiB);
    const TestChunks kept(chunks.begin(), chunks.begin() + 5);
    ReferenceChunks(kept);
    deleted_prepares.push_back(ReferenceChunks({chunks.begin() + 5, chunks.end()}));
    const Status status = StoreChunks(chunks);
    if (status.ok()) survivors.insert(survivors.end(), kept.begin(), kept.end());
    return status;
  };
  while (!uploader_->IsPoolFull()) ASSERT_OK(store_interleaved_batch());
  for (int count = 0; count < 4; ++count) ASSERT_OK(store_interleaved_batch());  // The reserve.
  Status status;
  while (status.ok()) status = store_interleaved_batch();
  EXPECT_EQ(status.code(), ErrorCode::kNoSpace);
  EXPECT_LE(GetNodeStatistics(0).container_bytes, kCapacityBytes);
  EXPECT_OK(StoreChunks(survivors));  // Duplicates need no space.

  for (const uint64_t prepare_id : deleted_prepares) ReleaseReferences(prepare_id);
  RunEpochs(2);
  ASSERT_TRUE(simulator_.RunUntil([&] { return !uploader_->IsPoolFull(); }, 10s));
  ASSERT_OK(store_interleaved_batch());
  ExpectReadable(survivors);
}

TEST_F(ChunkUploadTest, LeaderRefusesWhatAFullFollowerCannotStore) {
  StartPool();
  const size_t leader = FindLeader();
  for (const size_t distance : {1, 2}) {
    SimulatedDisk& disk = nodes_[(leader + distance) % 3]->disk();
    disk.options().capacity_bytes = disk.GetUsedBytes() + (16 * kMiB);
  }
  simulator_.RunFor(3s);
  Status status;
  while (status.ok()) {
    status = Await(uploader_->StoreChunks(MakeBatch(MakeChunks(4, 64 * kKiB)), GetTime() + 5s));
  }
  EXPECT_EQ(status.code(), ErrorCode::kNoSpace);
  RunEpochs(2);
  ExpectExactReplicas({});
}

TEST_F(ChunkUploadTest, ShardResumesAfterAnotherProgramHasFilledAMajorityOfItsDisks) {
  StartPool();
  const TestChunks kept = MakeChunks(4);
  ReferenceAndStore(kept);
  const uint64_t deleted_prepare = ReferenceAndStore(MakeChunks(40));
  for (const size_t index : {0, 1}) {
    SimulatedDisk& disk = nodes_[index]->disk();
    disk.options().capacity_bytes = disk.GetUsedBytes();
  }
  EXPECT_FALSE(Await(uploader_->StoreChunks(MakeBatch(MakeChunks(4)), GetTime() + 60s)).ok());
  ExpectReadable(kept);
  ReleaseReferences(deleted_prepare);

  for (const size_t index : {0, 1}) nodes_[index]->disk().options().capacity_bytes += kMiB;
  RunEpochs(2);
  ExpectExactReplicas(kept);
}

}  // namespace
}  // namespace hivefs
