// Staging, the fence and the fallback to whole copies.

#include <gmock/gmock.h>

#include <bit>

#include "base/checksum.h"
#include "control/node_requests.h"
#include "transfer/coding/fragment_codec.h"
#include "unit/coding/coded_pool_fixture.h"

namespace hivefs {
namespace {

using testing::Each;

using CodedWriteTest = CodedPoolTest;

TEST_P(CodedWriteTest, StoresFragmentsOfLargeChunksAndCopiesOfSmallOnes) {
  const std::array<ErasureCode, 4> codes{{{4, 2}, {6, 2}, {2, 1}, {8, 3}}};
  const ErasureCode code = codes[GetParam() % codes.size()];
  StartCodedPool(
      {.node_count = code.GetFragmentCount() + 1, .chunk_shard_count = 2, .erasure_code = code});
  TestChunks chunks = MakeChunks(120, (64 * kKiB) + 1);
  for (const size_t size : {size_t{1}, size_t{2047}, size_t{2048}, size_t{kMaxChunkSize}})
    chunks.push_back(MakeChunks(1, size).front());
  const uint64_t prepare_id = ReferenceAndStore(chunks);
  ExpectReadable(chunks);  // Before the followers have applied the entry.
  EXPECT_THAT(OfferChunks(chunks), Each(OfferAnswer::kStored));
  ExpectExactRecords(chunks);
  double chunk_bytes = 0;
  for (const EncodedChunk& chunk : chunks) chunk_bytes += chunk.descriptor.size;
  double container_bytes = 0;
  for (size_t index = 0; index < nodes_.size(); ++index)
    container_bytes += static_cast<double>(GetNodeStatistics(index).container_bytes);
  EXPECT_LT(container_bytes / chunk_bytes, 1.033 * code.GetFragmentCount() / code.data_count);
  ExpectEmptyAfterRelease(prepare_id);
}

TEST_P(CodedWriteTest, LeaderFailureAtAnyStepLosesNoChunkAndLeaksNoRecord) {
  StartCodedPool();
  TestChunks chunks = MakeChunks(12 * 8);
  const uint64_t prepare_id = ReferenceChunks(chunks);
  for (int step = 0; step < 12; ++step) {
    const size_t leader = FindLeader();
    const TestChunks batch(chunks.begin() + (8 * step), chunks.begin() + (8 * (step + 1)));
    StartStore(batch, (step * 700us) + random_.GenerateDuration(0us, 700us));
    const uint64_t fault = random_.GenerateBelow(3);
    // A paused leader sends its remaining requests late, after another one has taken over.
    if (fault == 0) nodes_[leader]->Pause();
    if (fault == 1) nodes_[leader]->Kill();
    if (fault == 2) nodes_[leader]->CutPower();
    WaitForStore();
    ExpectReadable(batch);
    fault == 0 ? nodes_[leader]->Resume() : StartNode(leader);
    simulator_.RunFor(10s);
  }
  ExpectExactRecords(chunks);
  ExpectEmptyAfterRelease(prepare_id);
}

TEST_P(CodedWriteTest, LateRecordOfAnEarlierLeaderReplacesNothingAndIsFreed) {
  StartCodedPool();
  const TestChunks chunks = MakeChunks(4);
  const uint64_t prepare_id = ReferenceAndStore(chunks);
  PutRecordsRequest late_request{.batch_id = 1};
  for (const EncodedChunk& chunk : {chunks[0], MakeChunks(1).front()}) {
    const EncodedChunk fragment = EncodeFragments({4, 2}, chunk, ComputeEncoding(chunk))[0];
    late_request.records.push_back({fragment, ComputeCrc32c(fragment.bytes.view())});
  }
  for (size_t index = 0; index < nodes_.size(); ++index)
    ASSERT_OK(CallNode(index, GetShard(), late_request));
  ++late_request.records[0].checksum;
  EXPECT_EQ(CallNode(0, GetShard(), late_request).status().code(), ErrorCode::kInvalidArgument);
  ExpectExactRecords(chunks);
  ExpectEmptyAfterRelease(prepare_id);
}

TEST_P(CodedWriteTest, EverythingReadsAfterAPowerLossFromWhichTwoNodesDoNotReturn) {
  StartCodedPool();
  TestChunks chunks = MakeChunks(40);
  for (const EncodedChunk& chunk : MakeChunks(40, 100)) chunks.push_back(chunk);
  ReferenceAndStore(chunks);
  for (SimulatedProcess* node : nodes_) node->CutPower();
  for (size_t index = 0; index < 4; ++index) StartNode((index + GetParam()) % nodes_.size());
  ExpectReadable(chunks);
  const TestChunks later_chunks = MakeChunks(10);
  ASSERT_OK(StoreChunks(later_chunks));
  EXPECT_EQ(std::popcount(LookUpLayout(later_chunks[0]).copy_positions), 3);
  EXPECT_THAT(OfferChunks(chunks), Each(OfferAnswer::kStored));
  ExpectReadable(chunks);
  ExpectReadable(later_chunks);
}

TEST_P(CodedWriteTest, MemberThatLosesItsRecordBeforeTheEntryRepairsIt) {
  StartCodedPool();
  const size_t member = GetFollower(0);
  const size_t last_member = GetFollower(1);
  ASSERT_OK(CallNode(member, {}, CompactNodeRequest{}));
  const SimulatedDiskImage image =
      GetParam() % 2 == 0 ? SimulatedDiskImage() : nodes_[member]->disk().TakeSnapshot();
  const TestChunks chunks = MakeChunks(20);
  ReferenceChunks(chunks);
  SetSyncLatency(last_member, 100ms);
  StartStore(chunks, 50ms);
  ASSERT_GT(GetNodeStatistics(member).container_bytes, 0);
  ASSERT_EQ(LookUpEntry(chunks[0]).size, 0);
  nodes_[member]->Kill();
  nodes_[member]->disk().RestoreSnapshot(image);
  StartNode(member);
  WaitForStore();
  SetSyncLatency(last_member, 1ms);
  EXPECT_EQ(LookUpLayout(chunks[0]).copy_positions, 0);
  simulator_.RunFor(10s);
  EXPECT_GT(GetNodeStatistics(member).counters.repaired_bytes, 0);
  ExpectExactRecords(chunks);
}

TEST_P(CodedWriteTest, MemberThatGetsASnapshotInsteadOfTheEntryUsesItsStagedRecord) {
  StartCodedPool({.node_count = 6, .memory_bytes = 16 * kMiB});
  const size_t member = GetFollower(0);
  const size_t last_member = GetFollower(1);
  TestChunks chunks = MakeChunks(20);
  ReferenceChunks(chunks);
  SetSyncLatency(last_member, 100ms);
  StartStore(chunks, 50ms);
  nodes_[member]->CutPower();
  WaitForStore();
  SetSyncLatency(last_member, 1ms);
  ASSERT_EQ(LookUpLayout(chunks[0]).copy_positions, 0);
  simulator_.RunFor(2s);
  ASSERT_OK(StoreChunks(MakeChunks(25'000, 64)));  // Too many for the retained log.
  StartNode(member);
  simulator_.RunFor(10s);
  EXPECT_GT(TakeValue(CallNode(member, {}, GetNodeReportRequest{})).raft.installed_snapshot_count,
            0);
  EXPECT_EQ(GetNodeStatistics(member).counters.repaired_bytes, 0);
  RunEpochs(2);
  ExpectExactRecords(chunks);
}

TEST_P(CodedWriteTest, TwoStalledMembersDelayOneCommitBriefly) {
  StartCodedPool();
  const std::array members{GetFollower(GetParam() % 4), GetFollower(4)};
  const TestChunks chunks = MakeChunks(30);
  ReferenceChunks(chunks);
  for (const size_t member : members) SetSyncLatency(member, 20s);
  const TimePoint start_time = GetTime();
  for (const EncodedChunk& chunk : chunks) ASSERT_OK(StoreChunks({chunk}));
  EXPECT_LT(GetTime() - start_time, 2s);
  ExpectReadable(chunks);
  for (const size_t member : members) SetSyncLatency(member, 1ms);
  simulator_.RunFor(180s);
  for (const EncodedChunk& chunk : chunks) EXPECT_EQ(LookUpLayout(chunk).copy_positions, 0);
  ExpectExactRecords(chunks);
}

TEST_P(CodedWriteTest, EquallySlowMembersGetNoCopies) {
  StartCodedPool();
  for (size_t index = 0; index < nodes_.size(); ++index)
    SetSyncLatency(index, 400ms + (index * 20ms));
  for (const EncodedChunk& chunk : MakeChunks(5)) {
    ASSERT_OK(StoreChunks({chunk}));
    EXPECT_EQ(LookUpLayout(chunk).copy_positions, 0);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, CodedWriteTest, testing::Range<uint64_t>(0, 4));

}  // namespace
}  // namespace hivefs
