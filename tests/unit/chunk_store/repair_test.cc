#include <gmock/gmock.h>

#include "admin/maintenance.h"
#include "control/node_requests.h"
#include "protocol/control.h"
#include "unit/chunk_store/chunk_pool_fixture.h"

namespace hivefs {
namespace {

using testing::Each;

class ChunkRepairTest : public ChunkPoolTest {
 protected:
  void FailContainerOperations(size_t index, SimulatedFileOperation failed_operation) {
    nodes_[index]->disk().options().inject_error = [=](SimulatedFileOperation operation,
                                                       const std::string& path) {
      return operation == failed_operation && path.ends_with(".chunks") ? EIO : 0;
    };
  }

  void RemoveContainers(size_t index, std::string_view directory) {
    SimulatedDisk& disk = nodes_[index]->disk();
    for (const std::string& path : disk.ListFiles()) {
      if (path.starts_with(directory) && path.ends_with(".chunks"))
        ASSERT_OK(Await(disk.RemoveFile(path)));
    }
  }

  size_t GetPreferredReplica() const { return map_.chunk_shards.front().nodes.front().value - 1; }

  void CutPowerBeforeCommit(const TestChunks& chunks, const std::array<size_t, 2>& followers) {
    for (const size_t index : followers)
      FailContainerOperations(index, SimulatedFileOperation::kWrite);
    ASSERT_FALSE(Await(uploader_->StoreChunks(MakeBatch(chunks), GetTime() + 1s)).ok());
    for (SimulatedProcess* node : nodes_) node->CutPower();
  }
};

TEST_F(ChunkRepairTest, FailedReadUsesAnotherReplicaAndRepairsTheCopy) {
  StartPool();
  const TestChunks chunks = MakeChunks(3);
  ASSERT_OK(StoreChunks(chunks));
  DamageCopy(GetPreferredReplica(), chunks[1]);
  ExpectReadable(chunks);
  simulator_.RunFor(1s);
  const ChunkStoreCounters counters = GetNodeStatistics(GetPreferredReplica()).counters;
  EXPECT_EQ(counters.damaged_count, 1);
  EXPECT_EQ(counters.repaired_bytes, chunks[1].bytes.size());
  ExpectExactReplicas(chunks);
}

TEST_F(ChunkRepairTest, BackgroundScrubRepairsACopyThatNobodyReads) {
  StartPool();
  const TestChunks chunks = MakeChunks(20);
  ASSERT_OK(StoreChunks(chunks));
  DamageCopy(2, chunks[7]);
  simulator_.RunFor(4min);
  EXPECT_EQ(GetNodeStatistics(2).counters.repaired_bytes, chunks[7].bytes.size());
}

TEST_F(ChunkRepairTest, UploadHealsAChunkWhoseCopiesAreAllDamaged) {
  StartPool();
  const TestChunks chunks = MakeChunks(1);
  ASSERT_OK(StoreChunks(chunks));
  for (size_t index = 0; index < 3; ++index) DamageCopy(index, chunks[0]);
  EXPECT_EQ(GetReadError(chunks[0]), ErrorCode::kCorruption);
  EXPECT_THAT(OfferChunks(chunks), Each(OfferAnswer::kLost));
  SettleNodes();
  EXPECT_EQ(GetNodeStatistics(0).shards.at(0).unrepairable_count, 1);
  ASSERT_OK(StoreChunks(chunks));
  ExpectExactReplicas(chunks);
}

TEST_F(ChunkRepairTest, ListingFindsDamageAmongMoreCopiesThanFitInMemory) {
  StartPool({.node_count = 1, .replica_count = 1, .memory_bytes = 16 * kMiB});
  TestChunks damaged;
  while (damaged.size() < 10) {
    const TestChunks chunks = MakeChunks(1000, 32);
    ASSERT_OK(StoreChunks(chunks));
    damaged.push_back(chunks.front());
  }
  // The second listing cannot write its spill file.
  for (size_t damaged_count = 0; const int spill_error : {0, ENOSPC}) {
    int spill_operation_count = 0;
    auto& inject_error = nodes_[0]->disk().options().inject_error;
    inject_error = [&](SimulatedFileOperation, const std::string& path) {
      if (!path.ends_with(".spill")) return 0;
      ++spill_operation_count;
      return spill_error;
    };
    for (int count = 0; count < 5; ++count) DamageCopy(0, damaged[damaged_count++]);
    std::vector<ReplicaRecord> records;
    ListReplicaRecordsRequest request{.max_count = 500, .is_deep = true};
    for (ListReplicaRecordsReply reply; !reply.is_end; request.after_hash = records.back().hash) {
      reply = TakeValue(CallNode(0, GetShard(), request));
      records.insert(records.end(), reply.records.begin(), reply.records.end());
    }
    inject_error = nullptr;
    EXPECT_GT(spill_operation_count, 0);
    EXPECT_EQ(records.size(), 10'000);
    EXPECT_EQ(std::ranges::count(records, true, &ReplicaRecord::is_corrupt), damaged_count);
  }
}

TEST_F(ChunkRepairTest, FailedReadRoundsDoNotAccumulateAcrossAnOutage) {
  StartPool({.node_count = 1, .replica_count = 1});
  const TestChunks chunks = MakeChunks(1);
  ASSERT_OK(StoreChunks(chunks));
  FailContainerOperations(0, SimulatedFileOperation::kRead);
  TaskScope scope;
  auto read =
      scope.Submit([&] { return fetcher_->ReadChunk(chunks[0].descriptor.hash, kNoDeadline); });
  simulator_.RunFor(45ms);  // Two rounds.
  nodes_[0]->Kill();
  nodes_[0]->disk().options().inject_error = nullptr;
  simulator_.RunFor(10s);

  // The node can read its containers during recovery, but not in the next round.
  StartNode(0);
  LookUpEntry(chunks[0]);
  FailContainerOperations(0, SimulatedFileOperation::kRead);
  simulator_.RunFor(700ms);
  nodes_[0]->disk().options().inject_error = nullptr;
  EXPECT_OK(simulator_.Run(std::move(read)).status());
}

TEST_F(ChunkRepairTest, TransientReadErrorKeepsTheOnlyCopy) {
  StartPool({.node_count = 1, .replica_count = 1});
  const TestChunks chunks = MakeChunks(2);
  ASSERT_OK(StoreChunks(chunks));
  FailContainerOperations(0, SimulatedFileOperation::kRead);
  EXPECT_EQ(GetReadError(chunks[0]), ErrorCode::kCorruption);
  SettleNodes(/*scrubs=*/true);
  nodes_[0]->disk().options().inject_error = nullptr;
  ExpectExactReplicas(chunks);
}

TEST_F(ChunkRepairTest, ReadHedgesAroundAPausedReplicaAndTimesOutWithNone) {
  StartPool();
  const TestChunks chunks = MakeChunks(2);
  ASSERT_OK(StoreChunks(chunks));
  nodes_[GetPreferredReplica()]->Pause();
  EXPECT_OK(Await(fetcher_->ReadChunk(chunks[0].descriptor.hash, GetTime() + 400ms)));
  EXPECT_OK(Await(fetcher_->ReadChunk(chunks[1].descriptor.hash, GetTime() + 20ms)));
  for (SimulatedProcess* node : nodes_) node->Pause();
  EXPECT_EQ(GetReadError(chunks[0]), ErrorCode::kTimeout);
}

TEST_F(ChunkRepairTest, LeaderThatLacksTheBytesAnswersStoredOnlyForAClone) {
  StartPool();
  const TestChunks chunks = MakeChunks(4);
  const size_t lagging_node = (FindLeader() + 1) % 3;
  FailContainerOperations(lagging_node, SimulatedFileOperation::kWrite);
  ASSERT_OK(StoreChunks(chunks));
  simulator_.RunFor(1s);
  MoveLeader(lagging_node);
  EXPECT_THAT(CallNode(lagging_node, GetShard(), OfferRequest{GetDescriptors(chunks)})->answers,
              Each(OfferAnswer::kRepairing));
  EXPECT_THAT(OfferChunks(chunks), Each(OfferAnswer::kStored)) << "a clone must not wait";
  EXPECT_FALSE(GetNodeStatistics(lagging_node).shards.at(0).is_complete);
  nodes_[lagging_node]->disk().options().inject_error = nullptr;
  ExpectExactReplicas(chunks);
}

TEST_F(ChunkRepairTest, DamagedUncommittedEntryIsNotReportedAsStored) {
  StartPool();
  const TestChunks chunks = MakeChunks(4);
  const size_t leader = FindLeader();
  const std::array followers = {(leader + 1) % 3, (leader + 2) % 3};
  ASSERT_NO_FATAL_FAILURE(CutPowerBeforeCommit(chunks, followers));
  StartNode(leader);
  SimulatedDisk& disk = nodes_[leader]->disk();
  for (const std::string& path : disk.ListFiles()) {
    const size_t offset = disk.ReadFile(path).find(chunks[0].bytes.view());
    if (offset != std::string::npos) disk.FlipBit(path, offset);
  }
  for (const size_t index : followers) StartNode(index);

  // Only the leader has the intact chunks, and no node has the first.
  EXPECT_FALSE(Await(uploader_->StoreChunks(MakeBatch({chunks[1]}), GetTime() + 10s)).ok());
  for (const size_t index : followers) nodes_[index]->disk().options().inject_error = nullptr;
  ASSERT_EQ(FindLeader(), leader);
  ASSERT_OK(StoreChunks(chunks));
  ExpectExactReplicas(chunks);
}

TEST_F(ChunkRepairTest, UnreadableUncommittedChunkStaysMarkedAfterASecondPowerCut) {
  StartPool();
  const TestChunks chunks = MakeChunks(1);
  const size_t leader = FindLeader();
  const std::array followers = {(leader + 1) % 3, (leader + 2) % 3};
  ASSERT_NO_FATAL_FAILURE(CutPowerBeforeCommit(chunks, followers));
  for (const size_t index : followers) RemoveContainers(index, "/disk-0");

  // The entry commits without the bytes after the first restart, and is applied again after the
  // second. Each answer precedes the repair reads that would find the damage again.
  for (int restart_count = 1; restart_count <= 2; ++restart_count) {
    nodes_[leader]->disk().options().inject_error = nullptr;
    StartNode(leader);
    FailContainerOperations(leader, SimulatedFileOperation::kRead);
    for (const size_t index : followers) StartNode(index);
    const OfferRequest offer{GetDescriptors(chunks)};
    Result<OfferReply> reply = Status(ErrorCode::kUnavailable, "no reply");
    for (; !reply.ok(); simulator_.RunFor(1ms))
      reply = Await(endpoint_->Call(map_.nodes[leader].address, GetShard(), offer));
    EXPECT_THAT(reply->answers, Each(OfferAnswer::kRepairing)) << "restart " << restart_count;
    for (SimulatedProcess* node : nodes_) node->CutPower();
  }
}

TEST_F(ChunkRepairTest, ChunkOfALostContainerIsNeverReportedAsStored) {
  StartPool({.node_count = 1, .replica_count = 1});
  const TestChunks chunks = MakeChunks(4);
  ASSERT_OK(StoreChunks(chunks));
  ASSERT_OK(CallNode(0, {}, CompactNodeRequest{}));  // Flushes the locations.
  nodes_[0]->Kill();
  RemoveContainers(0, "/disk-0");
  StartNode(0);
  // The first answer precedes the comparison of the locations with the index.
  const OfferRequest offer{GetDescriptors(chunks)};
  Result<OfferReply> reply = CallNode(0, GetShard(), offer);
  while (!reply.ok()) reply = CallNode(0, GetShard(), offer);
  EXPECT_THAT(reply->answers, Each(OfferAnswer::kRepairing));
}

TEST_F(ChunkRepairTest, DeleteCancelsARunningRepair) {
  StartPool();
  const TestChunks chunks = MakeChunks(1);
  ASSERT_OK(StoreChunks(chunks));
  const size_t follower = (FindLeader() + 1) % 3;
  DamageCopy(follower, chunks[0]);
  RunEpochs(1);
  SealEpoch();

  // Delays only the sync that follows the repair's write.
  SimulatedDiskOptions& disk_options = nodes_[follower]->disk().options();
  const SimulatedDiskOptions original_options = disk_options;
  bool has_written = false;
  disk_options.inject_error = [&](SimulatedFileOperation operation, const std::string& path) {
    has_written |= operation == SimulatedFileOperation::kWrite && path.ends_with(".chunks");
    return 0;
  };
  ASSERT_OK(CallNode(follower, GetShard(), ReadChunksRequest{GetHashes(chunks)}));
  ASSERT_TRUE(simulator_.RunUntil([&] { return has_written; }));
  disk_options.sync_latency = {.minimum = 1s, .maximum = 1s};
  simulator_.RunFor(10ms);
  disk_options = original_options;

  ASSERT_OK(Await(CollectSealedEpoch()));
  ExpectExactReplicas({});
  const ChunkNodeStatistics statistics = GetNodeStatistics(follower);
  EXPECT_EQ(statistics.counters.repaired_bytes, 0);
  EXPECT_EQ(statistics.container_bytes, 0);
}

TEST_F(ChunkRepairTest, NodeCatchesUpWithAnIntactAnOldAndAnEmptyDisk) {
  StartPool({.chunk_shard_count = 2});
  TestChunks chunks = MakeChunks(1500, 100);
  ReferenceAndStore(chunks);
  const uint64_t deleted_prepare = ReferenceAndStore(MakeChunks(1500, 100));
  SettleNodes();
  const SimulatedDiskImage old_disk = nodes_[1]->disk().TakeSnapshot();
  nodes_[1]->Kill();
  const TestChunks added = MakeChunks(1500, 100);
  ReferenceAndStore(added);
  chunks.insert(chunks.end(), added.begin(), added.end());
  ReleaseReferences(deleted_prepare);
  RunEpochs(2);
  StartNode(1);
  ExpectExactReplicas(chunks);

  for (const SimulatedDiskImage& image : {old_disk, SimulatedDiskImage()}) {
    nodes_[1]->Kill();
    nodes_[1]->disk().RestoreSnapshot(image);
    StartNode(1);
    ExpectExactReplicas(chunks);
  }
}

TEST_F(ChunkRepairTest, QueuedChunkIsCountedOnceIfASnapshotDeletesItAndItIsStoredAgain) {
  StartPool({.memory_bytes = 16 * kMiB});
  const auto flush_and_kill_node = [&] {
    ASSERT_OK(CallNode(2, {}, CompactNodeRequest{}));
    nodes_[2]->Kill();
    simulator_.fabric().RemoveReceiveRateLimit(nodes_[2]->name());
    simulator_.RunFor(2s);
  };
  // Node 2 updates its index, and then its link is too slow for the repairs.
  const auto catch_up_without_repairs = [&](uint64_t chunk_count) {
    StartNode(2);
    const TimePoint deadline = GetTime() + 30s;
    while (GetNodeStatistics(2).shards.at(0).chunk_count != chunk_count)
      ASSERT_LT(GetTime(), deadline);
    simulator_.fabric().LimitReceiveRate(nodes_[2]->name(), 256 * kKiB);
    simulator_.RunFor(3s);
    EXPECT_GT(GetNodeStatistics(2).shards.at(0).repair_count, 0);
    flush_and_kill_node();
  };
  SettleNodes();
  flush_and_kill_node();
  const TestChunks deleted = MakeChunks(1500);
  const uint64_t prepare_id = ReferenceAndStore(deleted);
  catch_up_without_repairs(deleted.size());

  ReleaseReferences(prepare_id);
  RunEpochs(2);
  TestChunks chunks = MakeChunks(25'000, 256);  // Too many for the retained log.
  ReferenceAndStore(chunks);
  catch_up_without_repairs(chunks.size());

  ReferenceAndStore(deleted);
  chunks.insert(chunks.end(), deleted.begin(), deleted.end());
  StartNode(2);
  ExpectExactReplicas(chunks);
}

TEST_F(ChunkRepairTest, NodeRepairsTheContainersOfAReplacedDisk) {
  StartPool({.chunk_shard_count = 2, .disk_count = 2});
  const TestChunks chunks = MakeChunks(40);
  for (const EncodedChunk& chunk : chunks) ASSERT_OK(StoreChunks({chunk}));
  ASSERT_OK(CallNode(1, {}, CompactNodeRequest{}));  // Flushes the locations.
  nodes_[1]->Kill();
  RemoveContainers(1, "/disk-1");
  StartNode(1);
  ExpectExactReplicas(chunks);
  EXPECT_THAT(GetNodeStatistics(1).counters.repaired_bytes,
              testing::AllOf(testing::Gt(0), testing::Lt(8 * kKiB * 40)));
}

TEST_F(ChunkRepairTest, OnlyCopiesLeaveADiskThatRefusesWrites) {
  StartPool({.node_count = 1, .replica_count = 1, .disk_count = 2});
  const TestChunks chunks = MakeChunks(40);
  for (const EncodedChunk& chunk : chunks) ASSERT_OK(StoreChunks({chunk}));
  nodes_[0]->disk().options().inject_error = [](SimulatedFileOperation operation,
                                                const std::string& path) {
    return operation == SimulatedFileOperation::kWrite && path.starts_with("/disk-1") ? EROFS : 0;
  };
  simulator_.RunFor(10s);
  EXPECT_THAT(GetNodeStatistics(0).failed_directories, testing::ElementsAre("/disk-1/containers"));
  RemoveContainers(0, "/disk-1");
  ExpectExactReplicas(chunks);
}

TEST_F(ChunkRepairTest, CopyThatWasStagedOnAFailedDiskIsRepaired) {
  StartPool({.disk_count = 2});
  const size_t leader = GetPreferredReplica();
  MoveLeader(leader);
  for (const size_t offset : {1, 2})
    FailContainerOperations((leader + offset) % 3, SimulatedFileOperation::kWrite);
  UploadRequest upload;
  upload.chunks = MakeChunks(1);
  ASSERT_FALSE(Await(router_->Call(GetShard(), upload, GetTime() + 1s)).ok());
  std::string directory;
  for (const std::string& path : nodes_[leader]->disk().ListFiles()) {
    if (path.ends_with(".chunks")) directory = path.substr(0, path.rfind('/'));
  }
  nodes_[leader]->disk().options().inject_error = [=](SimulatedFileOperation /*operation*/,
                                                      const std::string& path) {
    return path.starts_with(directory) ? EIO : 0;
  };
  simulator_.RunFor(10s);
  ASSERT_THAT(GetNodeStatistics(leader).failed_directories, testing::ElementsAre(directory));
  for (const size_t offset : {1, 2})
    nodes_[(leader + offset) % 3]->disk().options().inject_error = nullptr;
  simulator_.RunFor(10s);
  EXPECT_THAT(LocateCopy(leader, upload.chunks[0]),
              testing::Optional(
                  testing::Field(&ChunkCopy::path, testing::Not(testing::StartsWith(directory)))));
}

TEST_F(ChunkRepairTest, AuditOmitsCopiesWhoseContainerIsGone) {
  StartPool();
  const TestChunks chunks = MakeChunks(5);
  ASSERT_OK(StoreChunks(chunks));
  EXPECT_EQ(CallNode(1, GetShard(), ListReplicaRecordsRequest{})->records.size(), 5);
  RemoveContainers(1, "/");
  EXPECT_EQ(CallNode(1, GetShard(), ListReplicaRecordsRequest{})->records.size(), 0);
  ExpectExactReplicas(chunks);
}

TEST_F(ChunkRepairTest, ReplicaWithoutAQuorumServesItsRecoveredCopies) {
  StartPool();
  const TestChunks chunks = MakeChunks(20);
  for (const EncodedChunk& chunk : chunks) ASSERT_OK(StoreChunks({chunk}));
  const size_t leader = FindLeader();
  for (SimulatedProcess* node : nodes_) node->CutPower();
  StartNode(leader);
  ExpectReadable(chunks);
}

TEST_F(ChunkRepairTest, OpenContainerIsScannedDespiteAnEarlierFlush) {
  StartPool({.node_count = 1, .replica_count = 1});
  ASSERT_OK(StoreChunks(MakeChunks(1)));
  simulator_.RunFor(3s);
  ASSERT_OK(CallNode(0, {}, CompactNodeRequest{}));
  const TestChunks chunks = MakeChunks(50);
  for (const EncodedChunk& chunk : chunks) ASSERT_OK(StoreChunks({chunk}));
  RestartAllNodesAfterPowerCut();
  ExpectReadable(chunks);
}

TEST_F(ChunkRepairTest, CompleteReplicaKeepsItsRepairsThroughAPowerCut) {
  StartPool();
  const TestChunks chunks = MakeChunks(1000, 100);
  const size_t follower = (FindLeader() + 1) % 3;
  FailContainerOperations(follower, SimulatedFileOperation::kWrite);
  ASSERT_OK(StoreChunks(chunks));
  simulator_.RunFor(1s);
  // The removal of the failed containers would flush the store too.
  nodes_[follower]->Kill();
  RemoveContainers(follower, "/");
  nodes_[follower]->disk().options().inject_error = nullptr;
  StartNode(follower);
  for (ChunkShardStatistics shard; !shard.is_complete || shard.held_count < chunks.size();) {
    shard = GetNodeStatistics(follower).shards.at(0);
  }
  for (SimulatedProcess* node : nodes_) node->CutPower();
  StartNode(follower);
  ExpectReadable(chunks);
}

TEST_F(ChunkRepairTest, MoveWaitsForAnUnreadableOnlyCopyAndStaleReadersFindTheNewNode) {
  StartPool({.node_count = 4, .replica_count = 1});
  const TestChunks old_chunks = MakeChunks(3);
  ASSERT_OK(StoreChunks(old_chunks));
  const size_t source = GetPreferredReplica();
  FailContainerOperations(source, SimulatedFileOperation::kRead);
  ASSERT_OK(Await(router_->Call(kControlShard, RemoveNodeRequest{map_.nodes[source].id})));
  simulator_.RunFor(20s);

  const TestChunks new_chunks = MakeChunks(1);
  ASSERT_OK(StoreChunks(new_chunks));
  const std::unique_ptr<ShardRouter> stale_router = ShardRouter::Create(*endpoint_, map_);
  ChunkFetcher stale_fetcher(environment_, *stale_router);
  EXPECT_EQ(
      Await(stale_fetcher.ReadEncodedChunks(GetHashes(new_chunks), kNoDeadline))[0].status().code(),
      ErrorCode::kTimeout);
  EXPECT_OK(Await(stale_fetcher.ReadChunk(new_chunks[0].descriptor.hash)));

  nodes_[source]->disk().options().inject_error = nullptr;
  ASSERT_OK(Await(WaitForNodeRemoval(*router_, map_.nodes[source].id, [](const std::string&) {})));
  nodes_[source]->Kill();
  ExpectReadable(old_chunks);
}

class ChunkReplicaCountTest : public ChunkPoolTest, public testing::WithParamInterface<uint32_t> {};

TEST_P(ChunkReplicaCountTest, KeepsExactReplicasThroughANodeRemoval) {
  StartPool({.node_count = 6, .replica_count = GetParam(), .chunk_shard_count = 6});
  const TestChunks chunks = MakeChunks(200, 2 * kKiB);
  ASSERT_OK(StoreChunks(chunks));
  ExpectExactReplicas(chunks);
  EXPECT_THAT(OfferChunks(chunks), Each(OfferAnswer::kStored));

  const NodeId removed_node = map_.nodes.back().id;
  ASSERT_OK(Await(router_->Call(kControlShard, RemoveNodeRequest{removed_node})));
  ASSERT_OK(Await(WaitForNodeRemoval(*router_, removed_node, [](const std::string&) {})));
  nodes_.back()->CutPower();
  nodes_.pop_back();
  RestartAllNodesAfterPowerCut();
  ReferenceChunks(chunks);
  ASSERT_OK(Await(SettlePool(*router_, false, [](const std::string&) {})));
  ExpectExactReplicas(chunks);
}

INSTANTIATE_TEST_SUITE_P(Counts, ChunkReplicaCountTest, testing::Range<uint32_t>(1, 6));

}  // namespace
}  // namespace hivefs
