#include "admin/pool_status.h"
#include "unit/client/open_file_fixture.h"

namespace hivefs {
namespace {

// Host 1 caches that names are absent, and host 0 creates them after the leadership has moved.
class LeaseHandoverTest : public OpenFileFixture<SimulationTest> {
 protected:
  LeaseHandoverTest() : OpenFileFixture({.metadata_shard_count = 1}) {
    CreateDirectory("/first");
    simulator_.RunFor(5s);
    const PoolStatus status = Await(CollectPoolStatus(cluster_.router()));
    leader_index_ = FindLeaderReport(status.reports, GetShard())->node.value - 1;
    EXPECT_FALSE(IsVisibleToReader("/second"));
  }

  ShardId GetShard() { return cluster_.router().GetShardMap()->metadata_shards.front().id; }

  void MoveLeadership() {
    const NodeInfo& leader = cluster_.nodes()[leader_index_].GetInfo();
    leader_index_ = (leader_index_ + 1) % cluster_.nodes().size();
    const MoveLeaderRequest request{GetShard(), cluster_.nodes()[leader_index_].GetInfo().id};
    ASSERT_OK(Await(cluster_.router().GetEndpoint().Call(leader.address, ShardId{}, request)));
  }

  Duration CreateDirectory(const std::string& path) {
    const TimePoint start_time = GetTime();
    RunOnHost(0, [&](SimulatedMount& mount) { return mount.MakeDirectory(path); });
    DrainHost(0);
    return GetTime() - start_time;
  }

  bool IsVisibleToReader(const std::string& path) {
    return Await(cluster_.hosts()[1].RunApplication([&](SimulatedMount& mount) -> Task<Status> {
             co_return (co_await mount.ResolvePath(path)).status();
           }))
        .ok();
  }

  size_t leader_index_ = 0;
};

TEST_F(LeaseHandoverTest, APlannedStopDelaysNoChangeAndLeavesNoOutdatedCache) {
  Await(cluster_.nodes()[leader_index_].Stop());
  EXPECT_LT(CreateDirectory("/second"), 200ms);
  EXPECT_TRUE(IsVisibleToReader("/second"));
}

TEST_F(LeaseHandoverTest, InheritedLeasesPassToTheNextLeader) {
  MoveLeadership();
  simulator_.RunFor(100ms);
  MoveLeadership();
  EXPECT_LT(CreateDirectory("/second"), 200ms);
  EXPECT_TRUE(IsVisibleToReader("/second"));
}

TEST_F(LeaseHandoverTest, AChangeWaitsForTheLeaseOfAnUnreachableHost) {
  const TimePoint lease_time = GetTime();
  simulator_.fabric().Isolate(GetProcess(1).name());
  MoveLeadership();
  CreateDirectory("/second");
  EXPECT_GE(GetTime() - lease_time, kLeaseDuration);
}

}  // namespace
}  // namespace hivefs
