// Members that are slow: their marks, and their substitutes.

#include "unit/coding/coded_pool_fixture.h"

namespace hivefs {
namespace {

class SlowMemberTest : public CodedPoolTest {
 protected:
  bool IsMarked(size_t index) {
    FetchShardInfo();
    return current_map_->nodes[index].is_slow;
  }

  void StoreChunksFor(Duration duration) {
    for (const TimePoint end_time = GetTime() + duration; GetTime() < end_time;) {
      ASSERT_OK(UploadChunks(MakeChunks(48, 64 * kKiB)));
      simulator_.RunFor(400ms);
    }
  }

  void WaitUntil(const std::function<bool()>& condition) {
    for (const TimePoint deadline = GetTime() + 300s; !condition(); simulator_.RunFor(500ms))
      ASSERT_LT(GetTime(), deadline);
  }
};

TEST_P(SlowMemberTest, LinkThatPassesTheProbesAloneIsMarkedOnceItDelaysBatches) {
  StartCodedPool();
  const size_t member = GetFollower(GetParam());
  simulator_.fabric().LimitReceiveRate(nodes_[member]->name(), 20 * kMiB);
  simulator_.RunFor(10s);
  ASSERT_FALSE(IsMarked(member));
  StoreChunksFor(5s);
  ASSERT_TRUE(IsMarked(member));
  simulator_.RunFor(60s);
  EXPECT_TRUE(IsMarked(member));
  simulator_.fabric().RemoveReceiveRateLimit(nodes_[member]->name());
  simulator_.RunFor(40s);
  EXPECT_FALSE(IsMarked(member));
}

TEST_P(SlowMemberTest, MemberThatIsOnlyALittleSlowerIsNotMarked) {
  StartCodedPool();
  const size_t member = GetFollower(GetParam());
  for (size_t index = 0; index < nodes_.size(); ++index)
    simulator_.fabric().LimitReceiveRate(nodes_[index]->name(), (index == member ? 20 : 70) * kMiB);
  StoreChunksFor(5s);
  EXPECT_FALSE(IsMarked(member));
}

TEST_P(SlowMemberTest, QueueAtTheSlowestMemberOfASaturatedPoolCausesNoWholeCopies) {
  StartCodedPool();
  const size_t member = GetFollower(GetParam());
  for (size_t index = 0; index < nodes_.size(); ++index)
    simulator_.fabric().LimitReceiveRate(nodes_[index]->name(), (index == member ? 3 : 8) * kMiB);
  simulator_.fabric().RemoveReceiveRateLimit(nodes_[FindLeader()]->name());
  // Each upload adds to the member's queue, until its latency is over four times the others'.
  TaskScope uploads;
  for (int count = 0; count < 12; ++count) {
    uploads.Spawn([this, chunks = MakeChunks(24, 64 * kKiB)]() -> Task<> {
      EXPECT_OK(co_await router_->Call(GetShard(), UploadRequest{chunks}));
    });
    simulator_.RunFor(60ms);
  }
  WaitUntil([&] { return uploads.size() == 0; });
  EXPECT_EQ(Await(router_->Call(GetShard(), GetChunkShardStatisticsRequest{}))->unconverted_count,
            0);
  // An abandoned batch would have left garbage, also if its chunks were converted since.
  EXPECT_LT(GetNodeStatistics(FindLeader()).container_bytes, 12 * 24 * 17 * kKiB);
}

TEST_P(SlowMemberTest, LongSlowMemberGivesUpItsPositionAndNewChunksGetFragmentsAgain) {
  StartCodedPool({.node_count = 7, .dead_node_timeout = 2s});
  TestChunks chunks = MakeChunks(20);
  ReferenceAndStore(chunks);
  const size_t member = GetFollower(GetParam());
  SetSyncLatency(member, 200ms);
  WaitUntil([&] { return IsMarked(member); });
  const TimePoint mark_time = GetTime();
  const auto store_chunk = [&] {
    ReferenceAndStore({chunks.emplace_back(MakeChunks(1).front())});
    return LookUpLayout(chunks.back());
  };
  EXPECT_NE(store_chunk().copy_positions, 0);
  const auto has_chunk_replica = [&] {
    FetchShardInfo();
    return std::ranges::any_of(current_map_->chunk_shards, [&](const ShardInfo& shard) {
      return shard.HasReplicaOn(map_.nodes[member].id);
    });
  };
  WaitUntil([&] { return !has_chunk_replica(); });
  EXPECT_GT(GetTime() - mark_time, 55s);
  EXPECT_EQ(store_chunk().copy_positions, 0);
  simulator_.RunFor(30s);
  EXPECT_FALSE(has_chunk_replica());
  SetSyncLatency(member, 1ms);
  ExpectExactRecords(chunks);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SlowMemberTest, testing::Range<uint64_t>(0, 2));

}  // namespace
}  // namespace hivefs
