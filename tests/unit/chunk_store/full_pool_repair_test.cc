#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "admin/maintenance.h"
#include "control/placement.h"
#include "protocol/control.h"
#include "rpc/fan_out.h"
#include "unit/chunk_store/chunk_pool_fixture.h"

namespace hivefs {
namespace {

constexpr uint64_t kFullPoolNodeBytes = 32 * kMiB;
constexpr size_t kFillChunkBytes = 32 * kKiB;

// Half of the reads of containers fail.
void InjectReadErrors(SimulatedProcess& node, auto& random) {
  node.disk().options().inject_error = [&random](SimulatedFileOperation operation,
                                                 const std::string& path) {
    const bool is_copy = operation == SimulatedFileOperation::kRead && path.ends_with(".chunks");
    return is_copy && random.Generate() % 2 == 0 ? EIO : 0;
  };
}

// The parameter is the used percentage of the space that writers can fill.
class FullPoolRepairTest : public ChunkPoolTest, public testing::WithParamInterface<uint64_t> {
 protected:
  void FillPool(ChunkPoolOptions options) {
    options.capacity_bytes = kFullPoolNodeBytes;
    StartPool(options);
    const uint64_t min_bytes = GetMinAvailableBytes() * (100 - GetParam()) / 100;
    while (GetMinAvailableBytes() > min_bytes) AddChunks(8);
    SettleNodes();
  }

  void AddChunks(size_t count) {
    const TestChunks chunks = MakeChunks(count, kFillChunkBytes);
    ReferenceAndStore(chunks);
    chunks_.insert(chunks_.end(), chunks.begin(), chunks.end());
  }

  uint64_t GetMinAvailableBytes(size_t first_index = 0) {
    uint64_t byte_count = UINT64_MAX;
    for (size_t index = first_index; index < nodes_.size(); ++index)
      byte_count = std::min(byte_count, GetNodeStatistics(index).available_bytes);
    return byte_count;
  }

  std::vector<std::string> ListSettleProblems(bool scrubs = false) {
    return TakeValue(Await(SettlePool(*router_, scrubs, [](const std::string&) {}))).problems;
  }

  void ExpectRecovered() {
    EXPECT_THAT(ListSettleProblems(), testing::IsEmpty());
    EXPECT_GT(GetMinAvailableBytes(), 0);
    AddChunks(8);
    ExpectExactReplicas(chunks_);
  }

  TestChunks chunks_;
};

TEST_P(FullPoolRepairTest, DamagedContainersAreReplaced) {
  FillPool({.chunk_shard_count = 6});
  nodes_[1]->Kill();
  SimulatedDisk& disk = nodes_[1]->disk();
  for (size_t count = 0; const std::string& path : disk.ListFiles()) {
    if (path.ends_with(".chunks") && count++ % 3 != 0)
      disk.WriteFile(path, std::string(disk.GetFileSize(path), 0));
  }
  StartNode(1);
  EXPECT_THAT(ListSettleProblems(/*scrubs=*/true), testing::IsEmpty());
  ExpectRecovered();
}

TEST_P(FullPoolRepairTest, FailedDiskFreesItsPartOfTheCapacity) {
  FillPool({.chunk_shard_count = 6, .disk_count = 2});
  nodes_[1]->disk().options().inject_error = [](SimulatedFileOperation, const std::string& path) {
    return path.starts_with("/disk-1") ? EIO : 0;
  };
  simulator_.RunFor(10s);
  ExpectRecovered();
}

TEST_P(FullPoolRepairTest, CompactionWithReadErrorsStaysWithinTheCapacity) {
  FillPool({.chunk_shard_count = 6});
  InjectReadErrors(*nodes_[1], random_);
  for (int round = 0; round < 10; ++round) {
    std::ignore = CallNode(1, {}, SettleChunksRequest{true});
    ASSERT_LE(GetNodeStatistics(1).container_bytes, kFullPoolNodeBytes);
  }
  nodes_[1]->disk().options().inject_error = nullptr;
  ExpectRecovered();
}

TEST_P(FullPoolRepairTest, SettlingReportsAContainerThatCannotBeCompacted) {
  StartPool();
  const TestChunks chunks = MakeChunks(40);
  chunks_ = {chunks.front()};
  ReferenceChunks(chunks_);
  ReleaseReferences(ReferenceAndStore(chunks));
  auto& inject_error = nodes_[1]->disk().options().inject_error;
  inject_error = [](SimulatedFileOperation operation, const std::string& path) {
    return operation == SimulatedFileOperation::kWrite && path.ends_with(".chunks") ? EIO : 0;
  };
  EXPECT_THAT(ListSettleProblems(),
              testing::ElementsAre(testing::HasSubstr("could not be compacted")));
  inject_error = nullptr;
  simulator_.RunFor(5s);
  ExpectRecovered();
}

TEST_P(FullPoolRepairTest, SettlingOutlastsTheRepairsOfASlowNode) {
  StartPool({.node_count = 5, .chunk_shard_count = 6});
  simulator_.RunFor(10s);
  nodes_[1]->Kill();
  for (int count = 0; count < 4; ++count) ReferenceAndStore(MakeChunks(32, 64 * kKiB));
  simulator_.fabric().LimitReceiveRate(nodes_[1]->name(), 128 * kKiB);
  StartNode(1);
  simulator_.RunFor(5s);
  EXPECT_THAT(ListSettleProblems(), testing::IsEmpty());
}

TEST_P(FullPoolRepairTest, WipedNodeIsRefilled) {
  FillPool({.chunk_shard_count = 6});
  nodes_[1]->Kill();
  nodes_[1]->disk().Wipe();
  StartNode(1);
  ExpectRecovered();
}

TEST_P(FullPoolRepairTest, NodeThatIsTooSmallKeepsItsReserveUntilChunksAreDeleted) {
  FillPool({.chunk_shard_count = 6});
  nodes_[1]->Kill();
  nodes_[1]->disk().Wipe();
  options_.capacity_bytes = kFullPoolNodeBytes / 4;
  StartNode(1);
  EXPECT_THAT(ListSettleProblems(), testing::ElementsAre(testing::HasSubstr("no space to repair")));
  // The journal reserve is an eighth of this capacity. The padding of repairs takes some of it.
  EXPECT_GT(CallNode(1, {}, GetChunkSpaceRequest{})->uploadable_bytes, options_.capacity_bytes / 9);
  const TestChunks journaled = MakeChunks(16, kFillChunkBytes);
  for (uint64_t id = ReferenceAndStore(journaled); id-- > 0;) ReleaseReferences(id);
  chunks_ = journaled;
  ExpectRecovered();
}

TEST_P(FullPoolRepairTest, DeadNodeLeavesThePoolWritable) {
  FillPool({.node_count = 4, .chunk_shard_count = 8, .dead_node_timeout = 3s});
  nodes_[0]->Kill();
  simulator_.RunFor(30s);
  EXPECT_EQ(CountMovingShards(Await(router_->Call(kControlShard, CheckPlacementRequest{}))->map),
            0);
  EXPECT_GT(GetMinAvailableBytes(/*first_index=*/1), 0);
  StartNode(0);
  simulator_.RunFor(5s);
  ExpectRecovered();
}

INSTANTIATE_TEST_SUITE_P(Percentages, FullPoolRepairTest, testing::Values(50, 75, 90));

TEST_F(ChunkPoolTest, NodeRepairsTheJournaledChunksThatItMissedInAFullPool) {
  StartPool({.chunk_shard_count = 6, .capacity_bytes = kFullPoolNodeBytes});
  TestChunks chunks;
  const auto add_chunks = [&](size_t size) {
    const TestChunks added = MakeChunks(4, size);
    ReferenceAndStore(added);
    chunks.insert(chunks.end(), added.begin(), added.end());
  };
  while (GetNodeStatistics(0).available_bytes > 0) add_chunks(2 * kFillChunkBytes);
  nodes_[1]->Kill();
  for (int count = 0; count < 50; ++count) add_chunks(8 * kKiB);
  StartNode(1);
  simulator_.RunFor(10s);
  ExpectExactReplicas(chunks);
}

TEST_F(ChunkPoolTest, TransientReadErrorsInAFullPoolLoseNoChunk) {
  StartPool({.chunk_shard_count = 6, .capacity_bytes = kFullPoolNodeBytes});
  TestChunks chunks;
  while (GetNodeStatistics(0).available_bytes > 0) {
    const TestChunks added = MakeChunks(16, kFillChunkBytes);
    ReferenceAndStore(added);
    chunks.insert(chunks.end(), added.begin(), added.end());
  }
  for (SimulatedProcess* node : nodes_) InjectReadErrors(*node, random_);
  for (int round = 0; round < 10; ++round)
    Await(CallNodes(*endpoint_, map_.nodes, SettleChunksRequest{true}));
  for (SimulatedProcess* node : nodes_) node->disk().options().inject_error = nullptr;
  RestartAllNodesAfterPowerCut();
  ExpectReadable(chunks);
}

TEST_F(ChunkPoolTest, ReplicasLeaveANodeThatHasNoSpaceForThem) {
  StartPool({.node_count = 5, .chunk_shard_count = 10});
  const TestChunks chunks = MakeChunks(600, kFillChunkBytes);
  ReferenceAndStore(chunks);
  nodes_[1]->Kill();
  nodes_[1]->disk().Wipe();
  options_.capacity_bytes = 8 * kMiB;
  StartNode(1);
  simulator_.RunFor(30s);
  ExpectExactReplicas(chunks);
  EXPECT_GT(GetNodeStatistics(1).available_bytes, 0);
}

TEST_F(ChunkPoolTest, ALateReportOfAFullNodeRefusesUploads) {
  StartPool();
  nodes_[1]->Kill();
  options_.capacity_bytes = 8 * kMiB;
  StartNode(1);
  simulator_.RunFor(5s);
  MoveLeader(0);
  Status status;
  while (status.ok()) status = StoreChunks(MakeChunks(4, kFillChunkBytes));
  ASSERT_EQ(status.code(), ErrorCode::kNoSpace);

  simulator_.fabric().latency() = {.minimum = 160ms, .maximum = 161ms};
  for (int attempt = 0; attempt < 5; ++attempt) {
    simulator_.RunFor(1s);
    EXPECT_EQ(StoreChunks(MakeChunks(1, kFillChunkBytes)).code(), ErrorCode::kNoSpace);
  }
}

TEST_F(ChunkPoolTest, CompactionOfSmallChunksEndsInANearlyFullPool) {
  StartPool({.node_count = 1,
             .replica_count = 1,
             .chunk_shard_count = 16,
             .disk_count = 4,
             .capacity_bytes = 128 * kMiB});
  for (int count = 0; count < 120; ++count) ASSERT_OK(StoreChunks(MakeChunks(400, 10)));
  while (GetNodeStatistics(0).available_bytes > 6 * kMiB)
    ASSERT_OK(StoreChunks(MakeChunks(32, 64 * kKiB)));
  simulator_.RunFor(30s);
  const uint64_t compacted_bytes = GetNodeStatistics(0).counters.compacted_bytes;
  simulator_.RunFor(10s);
  EXPECT_EQ(GetNodeStatistics(0).counters.compacted_bytes, compacted_bytes);
}

// The parameter is the errno of each append.
class FailedAppendTest : public ChunkPoolTest, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Errors, FailedAppendTest, testing::Values(EIO, ENOSPC));

TEST_P(FailedAppendTest, NodeThatCannotAppendIsReportedAndDelaysNoUpload) {
  StartPool({.node_count = 5});
  const size_t failing_node = map_.chunk_shards.front().nodes[1].value - 1;
  auto& inject_error = nodes_[failing_node]->disk().options().inject_error;
  inject_error = [](SimulatedFileOperation operation, const std::string& path) {
    return operation == SimulatedFileOperation::kWrite && path.ends_with(".chunks") ? GetParam()
                                                                                    : 0;
  };
  TestChunks chunks = MakeChunks(20);
  ASSERT_OK(StoreChunks({chunks[0]}));
  simulator_.RunFor(20s);
  EXPECT_THAT(GetNodeStatistics(failing_node).unwritable_directories,
              testing::ElementsAre("/disk-0/containers"));
  const TimePoint start_time = GetTime();
  for (const EncodedChunk& chunk : chunks) ASSERT_OK(StoreChunks({chunk}));
  EXPECT_LT(GetTime() - start_time, 1s);

  inject_error = nullptr;
  simulator_.RunFor(5s);
  EXPECT_FALSE(Await(router_->Call(kControlShard, CheckPlacementRequest{}))
                   ->map.nodes[failing_node]
                   .is_slow);
  ExpectExactReplicas(chunks);
}

// The parameters are the errno of each append, and for each voter of the chunk shard whether its
// appends fail ('x'). The first voter leads.
class UnwritableMajorityTest : public ChunkPoolTest,
                               public testing::WithParamInterface<std::tuple<int, std::string>> {
 protected:
  void FailAppends() {
    const auto& [error, voters] = GetParam();
    for (size_t index = 0; index < voters.size(); ++index) {
      if (voters[index] != 'x') continue;
      nodes_[map_.chunk_shards.front().nodes.at(index).value - 1]->disk().options().inject_error =
          [error](SimulatedFileOperation operation, const std::string& path) {
            const bool is_write = operation == SimulatedFileOperation::kWrite;
            return is_write && path.ends_with(".chunks") ? error : 0;
          };
    }
  }
};

INSTANTIATE_TEST_SUITE_P(Errors, UnwritableMajorityTest,
                         testing::Combine(testing::Values(EIO, ENOSPC),
                                          testing::Values("xx-", "-xx", "xxx", "xxx--", "x--xx",
                                                          "-xxx-")));

TEST_P(UnwritableMajorityTest, ShardKeepsItsLeaderAndConfirmsDuplicates) {
  const std::string& voters = std::get<std::string>(GetParam());
  StartPool({.node_count = static_cast<uint32_t>(voters.size())});
  TestChunks chunks = MakeChunks(5);
  ReferenceAndStore(chunks);
  simulator_.RunFor(5s);
  FailAppends();
  const TestChunks new_chunks = MakeChunks(1);
  UploadRequest upload;
  upload.chunks = new_chunks;
  ASSERT_FALSE(Await(router_->Call(GetShard(), upload, GetTime() + 20s)).ok());
  const LookupChunksRequest lookup{GetHashes(chunks)};
  ASSERT_OK(Await(router_->Call(GetShard(), lookup, GetTime() + 5s)));
  EXPECT_THAT(OfferChunks(chunks), testing::Each(OfferAnswer::kStored));

  for (SimulatedProcess* node : nodes_) node->disk().options().inject_error = nullptr;
  ReferenceAndStore(new_chunks);
  chunks.push_back(new_chunks.front());
  ExpectExactReplicas(chunks);
}

TEST_P(UnwritableMajorityTest, APendingUploadBlocksNoGarbageCollection) {
  const std::string& voters = std::get<std::string>(GetParam());
  StartPool({.node_count = static_cast<uint32_t>(voters.size())});
  const TestChunks garbage = MakeChunks(5);
  ReleaseReferences(ReferenceAndStore(garbage));
  simulator_.RunFor(5s);
  FailAppends();
  const TestChunks chunks = MakeChunks(3);
  ReferenceChunks(chunks);
  std::optional<Status> upload_status;
  TaskScope tasks;
  tasks.Spawn(
      [&]() -> Task<> { upload_status = co_await uploader_->StoreChunks(MakeBatch(chunks)); });
  simulator_.RunFor(1s);
  for (int count = 0; count < 3; ++count) {
    SealEpoch();
    ASSERT_OK(Await(AwaitFor(30s, CollectSealedEpoch())).value_or(Status(ErrorCode::kTimeout, "")));
  }
  EXPECT_EQ(LookUpEntry(garbage[0]).size, 0);
  simulator_.RunFor(30s);
  EXPECT_EQ(LookUpEntry(chunks[0]).size, 0);
  EXPECT_FALSE(upload_status);

  for (SimulatedProcess* node : nodes_) node->disk().options().inject_error = nullptr;
  ASSERT_TRUE(simulator_.RunUntil([&] { return upload_status.has_value(); }, 10s));
  EXPECT_OK(*upload_status);
  ExpectExactReplicas(chunks);
}

// A known issue: a recovering voter keeps each entry that a peer reports.
TEST_F(ChunkPoolTest, ARestartedUnwritableMajorityIsExpectedToBlockGarbageCollection) {
  StartPool();
  MoveLeader(2);
  for (const size_t index : {0, 1}) {
    nodes_[index]->disk().options().inject_error = [](SimulatedFileOperation operation,
                                                      const std::string& path) {
      return operation == SimulatedFileOperation::kWrite && path.ends_with(".chunks") ? EIO : 0;
    };
  }
  ASSERT_FALSE(Await(router_->Call(GetShard(), UploadRequest{MakeChunks(1)}, GetTime() + 2s)).ok());
  for (const size_t index : {0, 1}) {
    nodes_[index]->Kill();
    StartNode(index);
  }
  SealEpoch();
  const bool has_collected = Await(AwaitFor(30s, CollectSealedEpoch())).has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_collected), "has_collected");
}

}  // namespace
}  // namespace hivefs
