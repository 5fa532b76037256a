#include "chunk_store/space_monitor.h"

#include "control/pool_layout.h"
#include "simulation/simulation_test.h"

namespace hivefs {
namespace {

constexpr Duration kLateReplyDelay = 5s;

// The driver leads the one chunk shard of a pool whose only node reports `space_` after `delay_`.
class SpaceMonitorTest : public SimulationTest {
 protected:
  SpaceMonitorTest() {
    node_.Call([&] {
      RpcEndpoint& endpoint = node_.Own(RpcEndpoint::Create(node_));
      TakeValue(endpoint.Listen(map_.nodes.front().address));
      node_.Own(endpoint.Serve<GetChunkSpaceRequest>(
          {}, [this](const Identity&, GetChunkSpaceRequest) -> Task<Result<ChunkSpace>> {
            co_await SleepFor(delay_);
            co_return space_;
          }));
    });
  }

  // Sets `duration_` to the time that the upload has waited.
  SpaceLevel CheckUpload(uint64_t byte_count) {
    const TimePoint start_time = GetTime();
    const SpaceLevel level = Await(monitor_.CheckSpace(map_.chunk_shards.front().id, byte_count));
    duration_ = GetTime() - start_time;
    return level;
  }

  ShardMap map_ = TakeValue(CreateInitialShardMap(
      {.pool = PoolId{1}, .nodes = {{NodeId{1}, "node", "node:1"}}, .replica_count = 1}));
  ChunkSpace space_{.capacity_bytes = kGiB, .available_bytes = kMiB, .uploadable_bytes = 4 * kMiB};
  Duration delay_{};
  Duration duration_{};
  SimulatedProcess& node_ = simulator_.AddProcess("node");
  std::unique_ptr<RpcEndpoint> endpoint_ = RpcEndpoint::Create(environment_);
  std::unique_ptr<ShardRouter> router_ = ShardRouter::Create(*endpoint_, map_);
  NodeStatusCache statuses_{*router_, Role::kNode};
  SpaceMonitor monitor_{*router_, statuses_};
};

TEST_F(SpaceMonitorTest, AnUploadWaitsForTheFirstReportHoweverLateItIs) {
  delay_ = kLateReplyDelay;
  space_ = {.capacity_bytes = kGiB};
  EXPECT_EQ(CheckUpload(kMiB), SpaceLevel::kExhausted);
  simulator_.RunFor(1s);
  EXPECT_EQ(CheckUpload(kMiB), SpaceLevel::kExhausted);
  EXPECT_LT(duration_, 1s);
}

TEST_F(SpaceMonitorTest, UploadsUseOnlyTheKnownSpaceWhileAReportIsLate) {
  EXPECT_EQ(CheckUpload(0), SpaceLevel::kAvailable);
  delay_ = kLateReplyDelay;
  space_ = {.capacity_bytes = kGiB};
  for (int count = 0; count < 4; ++count) {
    EXPECT_EQ(CheckUpload(kMiB), SpaceLevel::kAvailable);
    EXPECT_LT(duration_, 1s);
  }
  EXPECT_EQ(CheckUpload(kMiB), SpaceLevel::kExhausted);
}

TEST_F(SpaceMonitorTest, NoUploadWaitsForANodeThatIsMarkedSlow) {
  delay_ = kLateReplyDelay;
  ++map_.version;
  map_.nodes.front().is_slow = true;
  router_->UpdateShardMap(map_);
  EXPECT_EQ(CheckUpload(kMiB), SpaceLevel::kAvailable);
  EXPECT_LT(duration_, 1s);
}

TEST_F(SpaceMonitorTest, AFullNodeLimitsNothingOnceItIsUnreachable) {
  space_ = {.capacity_bytes = kGiB};
  EXPECT_EQ(CheckUpload(kMiB), SpaceLevel::kExhausted);
  node_.Pause();
  simulator_.RunFor(1s);
  EXPECT_EQ(CheckUpload(kMiB), SpaceLevel::kExhausted);
  simulator_.RunFor(2s);
  EXPECT_EQ(CheckUpload(kMiB), SpaceLevel::kAvailable);
}

}  // namespace
}  // namespace hivefs
