// Nodes split a chunk shard by cloning its replicas.

#include <gmock/gmock.h>

#include "control/node_requests.h"
#include "protocol/control.h"
#include "protocol/replica_comparison.h"
#include "protocol/shard_split.h"
#include "unit/chunk_store/chunk_pool_fixture.h"
#include "unit/raft/seeds.h"

namespace hivefs {
namespace {

using testing::Each;
using testing::IsEmpty;

constexpr size_t kChunkSize = kKiB;

// The parameter is the seed, and selects 1, 2 or 3 replicas where a test has no fixed count.
class ReplicaCloneTest : public ChunkPoolTest, public testing::WithParamInterface<uint64_t> {
 protected:
  ReplicaCloneTest() : ChunkPoolTest(GetParam()) {}

  void StartPoolWithChunks(const ChunkPoolOptions& options) {
    StartPool(options);
    simulator_.RunFor(3s);
    AddChunks(300);
  }
  void StartPoolWithChunks() {
    StartPoolWithChunks({.replica_count = 1 + static_cast<uint32_t>(GetParam() % 3)});
  }

  // Several batches, so that the index has several runs.
  void AddChunks(size_t count) {
    for (size_t added_count = 0; added_count < count; added_count += 50) {
      const TestChunks chunks = MakeChunks(50, kChunkSize);
      prepare_ids_.push_back(ReferenceAndStore(chunks));
      chunks_.insert(chunks_.end(), chunks.begin(), chunks.end());
    }
  }

  void SplitAllShards() {
    for (const ShardInfo& shard : std::vector(map_.chunk_shards)) SplitShard(shard.id);
  }

  std::vector<std::string> ListFiles(size_t index, std::string_view suffix) {
    std::vector<std::string> paths = nodes_[index]->disk().ListFiles();
    std::erase_if(paths, [suffix](const std::string& path) { return !path.ends_with(suffix); });
    return paths;
  }

  std::map<std::string, uint64_t> MeasureContainers() {
    std::map<std::string, uint64_t> sizes;
    for (size_t index = 0; index < nodes_.size(); ++index) {
      for (const std::string& path : ListFiles(index, ".chunks"))
        sizes[nodes_[index]->name() + path] = nodes_[index]->disk().GetFileSize(path);
    }
    return sizes;
  }

  std::vector<ShardId> ListOpenChunkShards(size_t index) {
    std::vector<ShardId> shards;
    for (const ChunkShardStatistics& shard : GetNodeStatistics(index).shards)
      shards.push_back(shard.shard);
    return shards;
  }

  // The index, its totals and the copies must describe exactly `chunks_`, on all replicas.
  void ExpectExactState() {
    WaitForSplits();
    ExpectExactReplicas(chunks_);
    for (const ShardInfo& shard : map_.chunk_shards) {
      const auto expected_count = std::ranges::count_if(
          GetHashes(chunks_),
          [&](const ChunkHash& hash) { return map_.GetChunkShard(hash).id == shard.id; });
      const auto statistics = Await(router_->Call(shard.id, GetChunkShardStatisticsRequest{}));
      EXPECT_EQ(statistics->chunk_count, expected_count);
      EXPECT_EQ(statistics->distinct_bytes, expected_count * kChunkSize);
      EXPECT_EQ(statistics->condemned_count, 0);
      EXPECT_EQ(statistics->condemned_bytes, 0);
      EXPECT_EQ(Await(router_->Call(shard.id, ListChunkIndexRequest{}))->entries.size(),
                expected_count);
      EXPECT_THAT(Await(router_->Call(shard.id, CompareReplicasRequest{}))->differing_nodes,
                  IsEmpty());
    }
  }

  void CollectGarbage() { ASSERT_OK(Await(router_->Call(kControlShard, RunGcRequest{}))); }

  // No count may be too high or too low for this.
  void ExpectEmptyAfterRelease() {
    for (const uint64_t id : prepare_ids_) ReleaseReferences(id);
    chunks_.clear();
    CollectGarbage();
    ExpectExactState();
    EXPECT_THAT(MeasureContainers(), IsEmpty());
  }

  // Several writers add to `chunks_` what the pool has acknowledged.
  void StartWriters(size_t batch_count) {
    std::array<TestChunks, 4> writer_chunks;
    for (TestChunks& chunks : writer_chunks) {
      chunks = MakeChunks(4 * batch_count, kChunkSize);
      prepare_ids_.push_back(ReferenceChunks(chunks));
    }
    for (const TestChunks& chunks : writer_chunks) {
      writers_.Spawn([this, chunks]() -> Task<> {
        for (auto first = chunks.begin(); first != chunks.end(); first += 4) {
          const TimePoint start_time = GetTime();
          const Status status = co_await uploader_->StoreChunks(MakeBatch({first, first + 4}));
          EXPECT_OK(status);
          max_write_latency_ = std::max(max_write_latency_, GetTime() - start_time);
          chunks_.insert(chunks_.end(), first, first + 4);
        }
      });
    }
    simulator_.RunFor(5ms);
  }

  void WaitForWriters() {
    ASSERT_TRUE(simulator_.RunUntil([this] { return writers_.size() == 0; }));
  }

  void FailShardMapWrites(size_t index, bool fails) {
    nodes_[index]->disk().options().inject_error = [fails](SimulatedFileOperation operation,
                                                           const std::string& path) {
      return fails && operation == SimulatedFileOperation::kWrite &&
                     path.find("pool.map") != std::string::npos
                 ? EIO
                 : 0;
    };
  }

  TestChunks chunks_;
  std::vector<uint64_t> prepare_ids_;
  Duration max_write_latency_{};
  TaskScope writers_;
};

TEST_P(ReplicaCloneTest, SplitsCopyNoChunk) {
  const uint32_t replica_count = 1 + (GetParam() % 3);
  // With further nodes, the children of a sole voter would move.
  StartPoolWithChunks({.node_count = replica_count == 1 ? 1U : 3U, .replica_count = replica_count});
  ExpectExactState();
  const std::map<std::string, uint64_t> containers = MeasureContainers();
  for (int count = 0; count < 3; ++count) {
    SplitAllShards();
    simulator_.RunFor(random_.GenerateDuration(0s, count == 0 ? 5s : 30ms));
  }
  WaitForSplits();
  simulator_.RunFor(5s);
  EXPECT_EQ(MeasureContainers(), containers);
  ExpectExactState();
  ExpectEmptyAfterRelease();
}

TEST_P(ReplicaCloneTest, ChildrenReplaceTheRunsOfTheirParent) {
  StartPoolWithChunks({});
  simulator_.RunFor(1min);
  std::vector<std::string> parent_runs = ListFiles(0, ".run");
  const std::string largest_run = std::ranges::max(parent_runs, {}, [&](const std::string& path) {
    return nodes_[0]->disk().GetFileSize(path);
  });
  SplitAllShards();
  simulator_.RunFor(1min);
  EXPECT_THAT(ListFiles(0, ".run"), testing::Not(testing::Contains(largest_run)));
  RestartAllNodesAfterPowerCut();
  ExpectExactState();
}

TEST_P(ReplicaCloneTest, CompactionMovesTheRecordsOfAParent) {
  StartPoolWithChunks();
  SplitAllShards();
  WaitForSplits();
  for (; prepare_ids_.size() > 1; prepare_ids_.pop_back()) ReleaseReferences(prepare_ids_.back());
  chunks_.resize(50);
  CollectGarbage();
  ExpectExactState();
  for (size_t index = 0; index < nodes_.size(); ++index)
    EXPECT_LT(GetNodeStatistics(index).container_bytes, 100 * kChunkSize);
}

TEST_P(ReplicaCloneTest, WritersPauseForLessThanASecond) {
  StartPoolWithChunks();
  StartWriters(30);
  SplitAllShards();
  ASSERT_GT(writers_.size(), 0);
  WaitForWriters();
  EXPECT_LT(max_write_latency_, 1s);
  ExpectExactState();
}

TEST_P(ReplicaCloneTest, PowerLossDuringTheCloneLosesNoAcknowledgedChunk) {
  StartPoolWithChunks();
  StartWriters(30);
  for (int count = 0; count < 3; ++count) {
    SplitAllShards();
    simulator_.RunFor(random_.GenerateDuration(0s, 12ms));
    const TestChunks acknowledged = chunks_;
    RestartAllNodesAfterPowerCut();
    ExpectReadable(acknowledged);
    StartWriters(10);
  }
  WaitForWriters();
  ExpectExactState();
  ExpectEmptyAfterRelease();
}

TEST_P(ReplicaCloneTest, BothChildrenServeAfterAVoterHasDied) {
  StartPoolWithChunks({});
  StartWriters(30);
  SplitAllShards();
  simulator_.RunFor(random_.GenerateDuration(0s, 8ms));
  const size_t index = GetParam() % nodes_.size();
  nodes_[index]->CutPower();
  WaitForWriters();
  AddChunks(50);
  ExpectReadable(chunks_);
  StartNode(index);
  ExpectExactState();
}

TEST_P(ReplicaCloneTest, NodeThatMissedTwoSplitsAndAMoveKeepsItsCopies) {
  StartPoolWithChunks({.node_count = 4});
  const std::vector<NodeId> voters = map_.chunk_shards.front().nodes;
  const size_t index = voters[0].value - 1;
  simulator_.RunFor(1s);
  nodes_[index]->CutPower();
  SplitAllShards();
  SplitAllShards();
  std::ignore = Await(router_->Call(kControlShard, RemoveNodeRequest{voters[1]}));
  simulator_.RunFor(10s);
  StartNode(index);
  WaitForSplits();
  EXPECT_EQ(GetNodeStatistics(index).counters.repaired_bytes, 0);
  EXPECT_EQ(ListNodeRecords(index).size(), chunks_.size());
  ExpectExactState();
}

TEST_P(ReplicaCloneTest, NodeRestoredFromBeforeASplitRecoversBeforeItVotes) {
  StartPoolWithChunks({});
  simulator_.RunFor(1s);
  const SimulatedDiskImage backup = nodes_[0]->disk().TakeSnapshot();
  const size_t old_chunk_count = chunks_.size();
  SplitAllShards();
  WaitForSplits();
  nodes_[2]->Pause();
  AddChunks(50);  // Only nodes 0 and 1 have these.
  nodes_[1]->CutPower();
  nodes_[0]->CutPower();
  nodes_[0]->disk().RestoreSnapshot(backup);
  StartNode(0);
  nodes_[2]->Resume();
  simulator_.RunFor(10s);
  EXPECT_EQ(ListOpenChunkShards(0).size(), 2);
  for (const ShardInfo& shard : map_.chunk_shards) {
    EXPECT_FALSE(
        Await(router_->Call(shard.id, GetChunkShardStatisticsRequest{}, GetTime() + 5s)).ok());
  }
  StartNode(1);
  ExpectExactState();
  EXPECT_LE(GetNodeStatistics(0).counters.repaired_bytes,
            (chunks_.size() - old_chunk_count) * kChunkSize);
}

TEST_P(ReplicaCloneTest, MapOlderThanTheStoreReopensNoParentAndDeletesNoFile) {
  StartPoolWithChunks({.node_count = 6, .chunk_shard_count = 2});
  SplitAllShards();
  WaitForSplits();
  simulator_.RunFor(1min);
  // A replica of the control group would supply the map.
  const ShardInfo control_shard = CallNode(0, {}, GetShardMapRequest{})->control_shard;
  size_t index = 0;
  while (control_shard.HasReplicaOn(map_.nodes.at(index).id)) ++index;
  SimulatedProcess& node = *nodes_[index];
  const ShardId child = ListOpenChunkShards(index).at(0);
  node.Kill();
  ASSERT_OK(Await(node.disk().RemoveFile(ListFiles(index, "pool.map").at(0))));
  const std::vector<std::string> runs = ListFiles(index, ".run");
  const std::vector<std::string> containers = ListFiles(index, ".chunks");
  ASSERT_FALSE(runs.empty() || containers.empty());
  simulator_.fabric().BlockRelays();
  for (SimulatedProcess* peer : nodes_) {
    if (peer != &node) simulator_.fabric().Partition({node.name()}, {peer->name()});
  }
  StartNode(index);
  simulator_.RunFor(2min);
  EXPECT_THAT(ListOpenChunkShards(index), IsEmpty());
  EXPECT_THAT(
      CallNode(index, {}, GetNodeReportRequest{})->retained_shards.value_or(std::vector<ShardId>()),
      testing::Contains(GetChildShards(GetParentShard(child)).front()));
  EXPECT_EQ(ListFiles(index, ".run"), runs);
  EXPECT_EQ(ListFiles(index, ".chunks"), containers);
  simulator_.fabric().HealAll();
  ExpectExactState();
  EXPECT_EQ(GetNodeStatistics(index).counters.repaired_bytes, 0);
}

TEST_P(ReplicaCloneTest, SplitDuringGarbageCollectionKeepsCountsExact) {
  StartPoolWithChunks();
  const TestChunks garbage = MakeChunks(2000, 16);
  const uint64_t garbage_id = ReferenceAndStore(garbage);
  for (int count = 0; count < 3; ++count) {
    if (count == 1) ReleaseReferences(garbage_id);
    ASSERT_OK(Await(router_->Call(kControlShard, StartGcRequest{})));
    simulator_.RunFor(random_.GenerateDuration(0s, 15ms));
    SplitShard(random_.PickElement(map_.chunk_shards).id);
    simulator_.RunFor(3s);
  }
  CollectGarbage();
  ExpectExactState();
  for (const EncodedChunk& chunk : chunks_) ASSERT_EQ(LookUpEntry(chunk).reference_count, 1);
  ExpectEmptyAfterRelease();
}

TEST_P(ReplicaCloneTest, SplitDuringASnapshotAndItsRepairs) {
  StartPoolWithChunks({});
  nodes_[2]->Kill();
  nodes_[2]->disk().Wipe();
  StartNode(2);
  const auto has_repairs = [&] {
    const std::vector<ChunkShardStatistics> shards = GetNodeStatistics(2).shards;
    return !shards.empty() && (GetParam() % 2 == 0 || shards.front().repair_count > 0);
  };
  while (!has_repairs()) simulator_.RunFor(1ms);
  simulator_.RunFor(random_.GenerateDuration(0s, 10ms));
  SplitAllShards();
  ExpectExactState();
  ExpectEmptyAfterRelease();
}

TEST_P(ReplicaCloneTest, ParentServesWhileItsNodesCannotSaveTheMap) {
  StartPoolWithChunks();
  const ShardId parent = GetShard();
  for (size_t index = 0; index < nodes_.size(); ++index) FailShardMapWrites(index, true);
  const size_t leader = FindLeader();
  SplitAllShards();
  simulator_.RunFor(2min);  // The background tasks of the parent all run.
  EXPECT_EQ(ListOpenChunkShards(leader), std::vector{parent});
  const TestChunks chunks = MakeChunks(20, kChunkSize);
  prepare_ids_.push_back(ReferenceChunks(chunks));
  ASSERT_OK(CallNode(leader, parent, UploadRequest{chunks}));
  EXPECT_THAT(CallNode(leader, parent, OfferRequest{GetDescriptors(chunks)})->answers,
              Each(OfferAnswer::kStored));
  chunks_.insert(chunks_.end(), chunks.begin(), chunks.end());
  for (size_t index = 0; index < nodes_.size(); ++index) FailShardMapWrites(index, false);
  ExpectExactState();
}

// The seed selects how many epochs the children have swept when the host references the chunks.
TEST_P(ReplicaCloneTest, CutOffParentPromisesNoChunkThatItsChildrenDelete) {
  StartPool();
  const TestChunks chunks = MakeChunks(20, kChunkSize);
  ASSERT_OK(StoreChunks(chunks));
  const ShardId parent = GetShard();
  const size_t leader = FindLeader();
  simulator_.RunFor(1s);
  nodes_[leader]->Pause();  // It does not notice that it has lost its quorum.
  simulator_.fabric().BlockRelays();
  simulator_.fabric().Partition({nodes_[leader]->name()}, {nodes_[(leader + 1) % 3]->name(),
                                                           nodes_[(leader + 2) % 3]->name()});
  SplitAllShards();
  const int epoch_count = static_cast<int>(GetParam() % 4);
  RunEpochs(epoch_count);
  ReferenceChunks(chunks);
  nodes_[leader]->Resume();
  const auto endpoint = RpcEndpoint::Create(environment_);
  const Result<OfferReply> reply = Await(endpoint->Call(
      map_.nodes[leader].address, parent,
      OfferRequest{
          .chunks = GetDescriptors(chunks), .claim_id = 1, .prepare_epoch = last_prepare_epoch_}));
  // The second epoch deletes the chunks, unless it counts the reference.
  ASSERT_EQ(reply.ok(), epoch_count < 2);
  if (!reply.ok()) return;
  EXPECT_THAT(reply->answers, Each(OfferAnswer::kStored));
  RunEpochs(3);
  EXPECT_THAT(OfferChunks(chunks), Each(OfferAnswer::kStored));
}

INSTANTIATE_TEST_SUITE_P(Seeds, ReplicaCloneTest, testing::ValuesIn(ListRaftTestSeeds(4)));

}  // namespace
}  // namespace hivefs
