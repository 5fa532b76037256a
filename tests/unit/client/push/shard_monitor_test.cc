#include "client/push/shard_monitor.h"

#include "protocol/metadata_admin.h"
#include "simulation/simulation_test.h"

namespace hivefs {
namespace {

// The only node of a shard is connected, and refuses each request with kNotLeader.
class ShardMonitorTest : public SimulationTest {
 protected:
  static constexpr NodeId kNode{1};
  static constexpr ShardId kShard{2};

  ShardMonitorTest() : SimulationTest(1, {.role = Role::kHost}) {
    SimulatedProcess& node = simulator_.AddProcess("node-1");
    node.Call([&] {
      RpcEndpoint& endpoint = node.Own(RpcEndpoint::Create(node));
      TakeValue(endpoint.Listen("node-1:1"));
      node.Own(endpoint.Serve<InspectInodesRequest>(
          kShard,
          [this](const Identity&, InspectInodesRequest) -> Task<Result<InspectInodesReply>> {
            co_return Status(ErrorCode::kNotLeader, "not the leader", leader_.value);
          }));
    });
    std::ignore = Await(router_->Call(kShard, InspectInodesRequest{}, GetTime() + 1s));
    monitor_.ProbeMetadataShard(kShard);
  }

  bool IsUnavailableAfter(Duration duration) {
    simulator_.RunFor(duration);
    return monitor_.IsUnavailable(kShard);
  }

  NodeId leader_;
  std::unique_ptr<RpcEndpoint> endpoint_ = RpcEndpoint::Create(environment_);
  std::unique_ptr<ShardRouter> router_ = ShardRouter::Create(
      *endpoint_, {.nodes = {{.id = kNode, .name = "node-1", .address = "node-1:1"}},
                   .metadata_shards = {{.id = kShard, .nodes = {kNode}}}});
  ShardMonitor monitor_{*router_, [] {}};
};

TEST_F(ShardMonitorTest, AShardWithoutALeaderIsUnavailableAfterFiveSeconds) {
  EXPECT_FALSE(IsUnavailableAfter(4s));
  EXPECT_TRUE(IsUnavailableAfter(2s));
}

TEST_F(ShardMonitorTest, AnElectedLeaderHasTwentySecondsToServe) {
  leader_ = kNode;
  EXPECT_FALSE(IsUnavailableAfter(19s));
  EXPECT_TRUE(IsUnavailableAfter(2s));
}

TEST_F(ShardMonitorTest, ADeposedLeaderNoLongerExtendsTheTimeout) {
  leader_ = kNode;
  EXPECT_FALSE(IsUnavailableAfter(4s));
  leader_ = {};
  EXPECT_TRUE(IsUnavailableAfter(7s));
}

}  // namespace
}  // namespace hivefs
