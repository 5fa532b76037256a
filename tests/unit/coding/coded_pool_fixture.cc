#include "unit/coding/coded_pool_fixture.h"

#include <map>

#include "protocol/control.h"
#include "rpc/fan_out.h"

namespace hivefs {

void CodedPoolTest::StartCodedPool(ChunkPoolOptions options) {
  options.erasure_code = options.erasure_code.value_or(ErasureCode{4, 2});
  options.replica_count = GetCopyCount(*options.erasure_code);
  StartPool(options);
  simulator_.RunFor(5s);
}

const ShardInfo& CodedPoolTest::FetchShardInfo() {
  Await(FetchNewestShardMap(*router_, 100ms));
  current_map_ = router_->GetShardMap();
  return current_map_->chunk_shards.front();
}

size_t CodedPoolTest::GetMember(uint32_t position) {
  return FetchShardInfo().positions.value_or(std::vector<NodeId>()).at(position).value - 1;
}

size_t CodedPoolTest::GetFollower(size_t rank) {
  std::vector<NodeId> members = FetchShardInfo().positions.value_or(std::vector<NodeId>());
  std::erase(members, map_.nodes[FindLeader()].id);
  return members.at(rank).value - 1;
}

void CodedPoolTest::SetSyncLatency(size_t index, Duration latency) {
  nodes_[index]->disk().options().sync_latency = {.minimum = latency, .maximum = latency};
}

void CodedPoolTest::StartStore(const TestChunks& chunks, Duration duration) {
  store_outcome_.reset();
  store_scope_.Spawn([this, batch = MakeBatch(chunks)]() -> Task<> {
    store_outcome_ = co_await uploader_->StoreChunks(batch);
  });
  simulator_.RunFor(duration);
}

void CodedPoolTest::WaitForStore() {
  ASSERT_TRUE(simulator_.RunUntil([this] { return store_outcome_.has_value(); }));
  ASSERT_OK(store_outcome_.value_or(Status()));
}

Status CodedPoolTest::UploadChunks(const TestChunks& chunks) {
  return Await(router_->Call(GetShard(), UploadRequest{chunks})).status();
}

ChunkLayout CodedPoolTest::LookUpLayout(const EncodedChunk& chunk) {
  const Extension<ChunkLayout> layout = LookUpEntry(chunk).layout;
  EXPECT_TRUE(layout);
  return layout.value_or(ChunkLayout());
}

std::string CodedPoolTest::ConvertChunks() {
  std::string errors;
  for (const ShardInfo& shard : map_.chunk_shards)
    errors += TakeValue(Await(router_->Call(shard.id, ConvertChunksRequest{}))).error;
  return errors;
}

void CodedPoolTest::WaitForPlacement() {
  const TimePoint deadline = GetTime() + 120s;
  while (!Await(router_->Call(kControlShard, CheckPlacementRequest{}))->is_settled) {
    ASSERT_LT(GetTime(), deadline);
    simulator_.RunFor(100ms);
  }
}

void CodedPoolTest::ExpectExactRecords(const TestChunks& chunks) {
  WaitForPlacement();
  EXPECT_EQ(ConvertChunks(), "");
  SettleNodes();
  FetchShardInfo();
  using Records = std::map<ChunkHash, Extension<FragmentId>>;
  std::map<NodeId, Records> expected;
  const ErasureCode code = GetErasureCode(*current_map_);
  for (const EncodedChunk& chunk : chunks) {
    const ChunkHash& hash = chunk.descriptor.hash;
    const ChunkLayout layout = LookUpLayout(chunk);
    ASSERT_EQ(CountAssignedRecords(code, layout), layout.encoding.stored_size < kMinCodedChunkSize
                                                      ? GetCopyCount(code)
                                                      : code.GetFragmentCount());
    const auto nodes = GetPositions(*current_map_, current_map_->GetChunkShard(hash).id);
    for (uint32_t position = 0; position < nodes.size(); ++position) {
      const RecordAssignment assignment = GetRecordAssignment(code, hash, layout, position);
      if (assignment.has_record) expected[nodes[position]][hash] = assignment.fragment;
    }
  }
  for (size_t index = 0; index < nodes_.size(); ++index) {
    SCOPED_TRACE(map_.nodes[index].name);
    Records actual;
    for (const auto& [hash, record] : ListNodeRecords(index)) actual[hash] = record.fragment;
    EXPECT_EQ(actual.size(), expected[map_.nodes[index].id].size());
    EXPECT_TRUE(actual == expected[map_.nodes[index].id]);
  }
  ExpectReadable(chunks);
}

void CodedPoolTest::ExpectEmptyAfterRelease(uint64_t prepare_id) {
  ReleaseReferences(prepare_id);
  for (int round = 0; round < 2; ++round)
    ASSERT_OK(Await(router_->Call(kControlShard, RunGcRequest{})));
  ExpectExactRecords({});
  for (size_t index = 0; index < nodes_.size(); ++index)
    EXPECT_EQ(GetNodeStatistics(index).container_bytes, 0) << map_.nodes[index].name;
}

}  // namespace hivefs
