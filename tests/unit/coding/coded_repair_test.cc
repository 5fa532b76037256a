// Damage, mixed encodings, conversion and moves.

#include <gmock/gmock.h>

#include "base/checksum.h"
#include "control/node_requests.h"
#include "protocol/control.h"
#include "transfer/coding/fragment_codec.h"
#include "transfer/coding/parity_check.h"
#include "unit/coding/coded_pool_fixture.h"

namespace hivefs {
namespace {

using testing::Each;
using testing::HasSubstr;

class CodedRepairTest : public CodedPoolTest {
 protected:
  // Stores `chunks` as whole copies, while a member is down.
  uint64_t StoreCopies(const TestChunks& chunks) {
    const size_t member = GetFollower(0);
    nodes_[member]->Kill();
    const uint64_t prepare_id = ReferenceAndStore(chunks);
    EXPECT_NE(LookUpLayout(chunks.back()).copy_positions, 0);
    StartNode(member);
    return prepare_id;
  }

  void StartRemoval(size_t index) {
    ASSERT_OK(Await(router_->Call(kControlShard, RemoveNodeRequest{map_.nodes[index].id})));
  }
};

TEST_P(CodedRepairTest, RestoredMemberDoesNotMixItsOldEncodingIn) {
  StartCodedPool();
  TestChunks chunks;
  TestChunks compressed_chunks;
  while (chunks.size() < 24) {
    chunks.push_back(MakeChunk(random_.GenerateBytes(4096) + std::string(8192, 'a')));
    const CompressedBytes frame = CompressChunk(chunks.back().bytes);
    compressed_chunks.push_back({chunks.back().descriptor, frame.compression, frame.bytes});
  }
  ASSERT_OK(UploadChunks(chunks));
  ExpectExactRecords(chunks);
  ExpectReadable(chunks);  // The members now cache the old fragments.
  const size_t member = GetFollower(0);
  const std::array others{GetFollower(1), GetFollower(2)};
  ASSERT_OK(CallNode(member, {}, CompactNodeRequest{}));
  const SimulatedDiskImage backup = nodes_[member]->disk().TakeSnapshot();
  RunEpochs(2);
  ASSERT_EQ(LookUpEntry(chunks[0]).size, 0);
  ReferenceChunks(chunks);
  ASSERT_OK(UploadChunks(compressed_chunks));
  ASSERT_EQ(LookUpLayout(chunks[0]).encoding.compression, Compression::kZstd);

  nodes_[member]->Kill();
  nodes_[member]->disk().RestoreSnapshot(backup);
  // It serves its old fragments, and cannot learn of the new encoding.
  for (const SimulatedProcess* node : nodes_)
    simulator_.fabric().BlockLink(node->name(), nodes_[member]->name());
  StartNode(member);
  ExpectReadable(chunks);
  simulator_.fabric().HealAll();
  simulator_.RunFor(10s);
  ExpectExactRecords(chunks);
  for (const size_t other : others) nodes_[other]->Kill();
  ExpectReadable(chunks);
}

TEST_P(CodedRepairTest, ScrubRebuildsTwoDamagedFragments) {
  StartCodedPool();
  const TestChunks chunks = MakeChunks(12);
  ReferenceAndStore(chunks);
  SettleNodes();
  for (size_t index = 0; index < chunks.size(); ++index) {
    for (const size_t node : {index % 6, (index + 1 + (index / 6)) % 6})
      FlipBitOfCopy(node, chunks[index]);
  }
  if (GetParam() % 2 == 0) ExpectReadable(chunks);
  SettleNodes(/*scrubs=*/true);
  ExpectExactRecords(chunks);
}

TEST_P(CodedRepairTest, ThreeDamagedFragmentsFailReadsUntilTheContentIsWrittenAgain) {
  StartCodedPool();
  const TestChunks chunks = MakeChunks(2);
  ReferenceAndStore(chunks);
  SettleNodes();
  for (size_t index = 0; index < 3; ++index) FlipBitOfCopy((GetParam() + index) % 6, chunks[0]);
  EXPECT_EQ(GetReadError(chunks[0]), ErrorCode::kCorruption);
  simulator_.RunFor(1s);
  for (int count = 0; count < 10; ++count) {
    EXPECT_THAT(OfferChunks(chunks),
                testing::ElementsAre(testing::Ne(OfferAnswer::kStored), OfferAnswer::kStored));
    simulator_.RunFor(200ms);
  }
  ASSERT_OK(StoreChunks(chunks));
  ExpectExactRecords(chunks);
}

TEST_P(CodedRepairTest, OfferReadsTheFragmentsIfNoneIsSpare) {
  StartCodedPool();
  const TestChunks chunks = MakeChunks(1);
  ReferenceAndStore(chunks);
  SettleNodes();
  const std::array members{GetFollower(0), GetFollower(1), GetFollower(2)};
  FlipBitOfCopy(members[0], chunks[0]);
  nodes_[members[1]]->Kill();
  nodes_[members[2]]->Kill();
  simulator_.RunFor(2s);
  ASSERT_OK(StoreChunks(chunks));
  ExpectReadable(chunks);
}

TEST_P(CodedRepairTest, WrongFragmentWithAValidChecksumIsReadAroundAndReplaced) {
  StartCodedPool();
  const TestChunks chunks = MakeChunks(1);
  const ChunkHash& hash = chunks[0].descriptor.hash;
  ReferenceChunks(chunks);
  const size_t member = GetFollower(GetParam() % 4);
  const size_t last_member = GetFollower(4);
  const ChunkEncoding encoding = ComputeEncoding(chunks[0]);
  const uint32_t position = FindPosition(FetchShardInfo(), map_.nodes[member].id).value_or(0);
  EncodedChunk fragment =
      EncodeFragments({4, 2}, chunks[0], encoding)[GetFragmentIndex({4, 2}, hash, position)];
  fragment.bytes = Buffer::FromString(random_.GenerateBytes(fragment.bytes.size()));
  // The later of two records in one batch is installed.
  SetSyncLatency(last_member, 100ms);
  StartStore(chunks, 50ms);
  const uint64_t batch_id =
      Await(router_->Call(GetShard(), GetChunkShardStatisticsRequest{}))->applied_index;
  ASSERT_OK(
      CallNode(member, GetShard(),
               PutRecordsRequest{batch_id, {{fragment, ComputeCrc32c(fragment.bytes.view())}}}));
  WaitForStore();
  SetSyncLatency(last_member, 1ms);
  ExpectExactRecords(chunks);
  const auto count_problems = [&] {
    return Await(FindParityProblems(environment_, *router_, GetShard(), {{hash, encoding}})).size();
  };
  ASSERT_EQ(count_problems(), 1);
  SettleNodes(/*scrubs=*/true);
  ExpectExactRecords(chunks);
  EXPECT_EQ(count_problems(), 0);
}

TEST_P(CodedRepairTest, ConversionRevivesNoChunkAndFailsNoRead) {
  StartCodedPool({.node_count = 6, .capacity_bytes = 64 * kMiB});
  const TestChunks chunks = MakeChunks(60, 64 * kKiB);
  const TestChunks kept(chunks.begin(), chunks.begin() + 30);
  ReferenceChunks(kept);
  ReleaseReferences(StoreCopies(chunks));
  // The conversion reads the chunks before they are condemned, and its entry follows their
  // deletion.
  const size_t last_member = GetFollower(4);
  simulator_.fabric().LimitReceiveRate(nodes_[last_member]->name(), 2 * kMiB);
  TaskScope background;
  background.Spawn([this]() -> Task<> {
    std::ignore = co_await router_->Call(GetShard(), ConvertChunksRequest{});
    for (const NodeInfo& node : map_.nodes)
      std::ignore = co_await endpoint_->Call(node.address, {}, SettleChunksRequest{});
  });
  const size_t leader = FindLeader();
  const uint64_t container_bytes = GetNodeStatistics(leader).container_bytes;
  while (GetNodeStatistics(leader).container_bytes == container_bytes) simulator_.RunFor(1ms);
  RunEpochs(2);
  simulator_.fabric().RemoveReceiveRateLimit(nodes_[last_member]->name());
  while (background.size() > 0) {
    ASSERT_OK(UploadChunks({random_.PickElement(kept)}));
    ExpectReadable(kept);
  }
  for (size_t index = kept.size(); index < chunks.size(); ++index)
    EXPECT_EQ(LookUpEntry(chunks[index]).size, 0);
  simulator_.RunFor(60s);
  ExpectExactRecords(kept);
}

TEST_P(CodedRepairTest, ConversionPausesInAFullPoolAndDeletionStillWorks) {
  StartCodedPool({.node_count = 6, .capacity_bytes = 16 * kMiB});
  const size_t member = GetFollower(0);
  nodes_[member]->Kill();
  const TestChunks kept = MakeChunks(20, 64 * kKiB);
  ReferenceAndStore(kept);
  while (!Await(router_->Call(GetShard(), UploadRequest{MakeChunks(8, 64 * kKiB)}))->is_pool_full) {
  }
  StartNode(member);
  simulator_.RunFor(5s);
  EXPECT_THAT(ConvertChunks(), HasSubstr("no space"));
  nodes_[member]->Kill();
  RunEpochs(2);
  EXPECT_EQ(Await(router_->Call(GetShard(), GetChunkShardStatisticsRequest{}))->chunk_count, 20);
  ExpectReadable(kept);
  StartNode(member);
  simulator_.RunFor(5s);
  SettleNodes();
  simulator_.RunFor(5s);
  ExpectExactRecords(kept);
}

TEST_P(CodedRepairTest, ReversedMovesLeaveEachFragmentOnce) {
  StartCodedPool({.node_count = 8, .dead_node_timeout = 3s});
  TestChunks chunks = MakeChunks(200, 32 * kKiB);
  for (const EncodedChunk& chunk : MakeChunks(30, 100)) chunks.push_back(chunk);
  ReferenceAndStore(chunks);
  const std::array members{GetFollower(0), GetFollower(1)};
  for (const size_t member : members) nodes_[member]->Kill();
  while (FetchShardInfo().leaving_nodes.size() < 1 + (GetParam() % 2)) simulator_.RunFor(5ms);
  for (const size_t member : members) StartNode(member);
  for (int round = 0; round < 20; ++round) {
    const TestChunks batch = MakeChunks(2);
    ReferenceAndStore(batch);
    chunks.insert(chunks.end(), batch.begin(), batch.end());
    ExpectReadable(chunks);
    simulator_.RunFor(200ms);
  }
  ExpectExactRecords(chunks);
}

TEST_P(CodedRepairTest, MemberThatGetsAnotherPositionReplacesItsFragments) {
  StartCodedPool({.node_count = 7, .dead_node_timeout = 3s});
  TestChunks chunks = MakeChunks(400, 32 * kKiB);
  for (const EncodedChunk& chunk : MakeChunks(60, 100)) chunks.push_back(chunk);
  ReferenceAndStore(chunks);
  const std::array members{GetFollower(0), GetFollower(1)};
  size_t spare = 0;
  while (FetchShardInfo().HasReplicaOn(map_.nodes[spare].id)) ++spare;
  const auto get_position = [&] { return FindPosition(FetchShardInfo(), map_.nodes[spare].id); };
  simulator_.fabric().LimitReceiveRate(nodes_[spare]->name(), 2 * kMiB);
  nodes_[members[0]]->Kill();
  while (GetNodeStatistics(spare).counters.repaired_bytes == 0) simulator_.RunFor(20ms);
  const std::optional<uint32_t> first_position = get_position();
  nodes_[members[1]]->Kill();
  StartNode(members[0]);
  for (const TimePoint deadline = GetTime() + 60s;
       !get_position() || get_position() == first_position;) {
    ASSERT_LT(GetTime(), deadline);
    simulator_.RunFor(20ms);
  }
  ASSERT_GT(GetNodeStatistics(spare).stored_bytes, 0);
  ExpectReadable(chunks);
  simulator_.fabric().RemoveReceiveRateLimit(nodes_[spare]->name());
  WaitForPlacement();
  StartNode(members[1]);
  simulator_.RunFor(60s);
  ExpectExactRecords(chunks);
}

TEST_P(CodedRepairTest, MovesBetweenTheRecordsAndTheirEntryLoseNothing) {
  StartCodedPool({.node_count = 9});
  const std::array sources{GetFollower(0), GetFollower(1), GetFollower(2)};
  const TestChunks chunks = MakeChunks(10);
  ReferenceChunks(chunks);
  // The other three members stall in the append, so none counts as late.
  std::vector<size_t> others{FindLeader(), GetFollower(3), GetFollower(4)};
  for (const size_t member : others) {
    nodes_[member]->disk().options().get_sync_stall = [](const std::string& path) {
      return path.ends_with(".chunks") ? Duration(60s) : Duration();
    };
  }
  StartStore(chunks, 100ms);
  for (const size_t member : others) nodes_[member]->disk().options().get_sync_stall = nullptr;
  for (const size_t source : sources) StartRemoval(source);
  for (const size_t source : sources) {
    while (FetchShardInfo().HasReplicaOn(map_.nodes[source].id)) simulator_.RunFor(100ms);
  }
  ASSERT_FALSE(store_outcome_);
  WaitForStore();
  for (const size_t source : sources) nodes_[source]->Kill();
  ExpectReadable(chunks);
}

INSTANTIATE_TEST_SUITE_P(Seeds, CodedRepairTest, testing::Range<uint64_t>(0, 4));

}  // namespace
}  // namespace hivefs
