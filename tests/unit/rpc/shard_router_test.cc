#include "rpc/shard_router.h"

#include <gmock/gmock.h>

#include "protocol/chunk_admin.h"
#include "protocol/references.h"
#include "simulation/simulation_test.h"

namespace hivefs {
namespace {

using testing::HasSubstr;

struct GetLeaderRequest {
  static constexpr Method kMethod{"test.GetLeader", kAllRoles};
  using Reply = NodeId;
};

// Only node 3 never answers.
struct BulkTestRequest {
  static constexpr Method kMethod{
      .name = "test.Bulk", .allowed_roles = kAllRoles, .retries_on_slow_node = true};
  using Reply = NodeId;
};

class ShardRouterTest : public SimulationTest {
 protected:
  ShardRouterTest() : SimulationTest(1, {.role = Role::kHost}) {
    for (int index = 0; index < 3; ++index) AddNode();
    router_ = TakeValue(Await(
        ShardRouter::Connect(*endpoint_, {"absent:1", "node-1:1", "node-2:1"}, GetTime() + 1s)));
  }

  void AddNode() {
    const NodeId id{static_cast<uint32_t>(++map_.version)};
    SimulatedProcess& node = simulator_.AddProcess(fmt::format("node-{}", id));
    nodes_[id.value] = &node;
    map_.nodes.push_back({.id = id, .name = node.name(), .address = node.name() + ":1"});
    map_.control_shard.nodes.push_back(id);
    node.Call([&] {
      RpcEndpoint& endpoint = node.Own(RpcEndpoint::Create(node));
      TakeValue(endpoint.Listen(map_.nodes.back().address));
      node_routers_[id.value] = &node.Own(ShardRouter::Create(endpoint, map_));
      node.Own(endpoint.Serve<GetShardMapRequest>(
          {}, [this](const Identity&, GetShardMapRequest) -> Task<Result<ShardMap>> {
            co_return map_;
          }));
      node.Own(endpoint.Serve<GetLeaderRequest>(
          kControlShard, [this, id](const Identity&, GetLeaderRequest) -> Task<Result<NodeId>> {
            ++request_count_;
            if (leader_ == id) co_return id;
            co_return Status(ErrorCode::kNotLeader, "not the leader", leader_.value);
          }));
      node.Own(endpoint.Serve<BulkTestRequest>(
          kControlShard, [this, id](const Identity&, BulkTestRequest) -> Task<Result<NodeId>> {
            if (id.value == 3) co_await SleepFor(1h);
            if (leader_ == id) co_return id;
            co_return Status(ErrorCode::kNotLeader, "not the leader", leader_.value);
          }));
    });
  }
  Result<NodeId> CallLeader() {
    return Await(router_->Call(kControlShard, GetLeaderRequest{}, GetTime() + 1min));
  }
  // Node 1 sends a Request while it presumes that node 3, which never answers it, still leads.
  template <typename Request>
  Status CallAfterLeaderChange() {
    for (const auto& [id, node] : nodes_) {
      node->Call([&] {
        node->Own(node_routers_[id]->GetEndpoint().Serve<Request>(
            kControlShard, [id](const Identity&, Request) -> Task<Result<typename Request::Reply>> {
              if (id == 3) co_await SleepFor(1h);
              co_return typename Request::Reply{};
            }));
      });
    }
    ShardRouter& router = *node_routers_[1];
    Status status(ErrorCode::kTimeout, "no reply");
    nodes_[1]->Call([&] {
      router.UpdateShardMap(map_);
      nodes_[1]->Own(std::make_unique<TaskScope>()).Spawn([&]() -> Task<> {
        EXPECT_OK(co_await router.Call(kControlShard, GetLeaderRequest{}));
        status = (co_await router.Call(kControlShard, Request{}, GetTime() + 5s)).status();
      });
    });
    simulator_.RunFor(10s);
    return status;
  }

  ShardMap map_{.control_shard = {.id = kControlShard}};
  std::map<uint32_t, SimulatedProcess*> nodes_;
  std::map<uint32_t, ShardRouter*> node_routers_;
  NodeId leader_{3};
  int request_count_ = 0;
  std::unique_ptr<RpcEndpoint> endpoint_ = RpcEndpoint::Create(environment_);
  std::unique_ptr<ShardRouter> router_;
};

TEST_F(ShardRouterTest, FollowsARedirectAndRemembersTheLeader) {
  EXPECT_EQ(*CallLeader(), leader_);
  EXPECT_EQ(*CallLeader(), leader_);
  EXPECT_EQ(request_count_, 3);
}

TEST_F(ShardRouterTest, AnElectionCountsAsARetryOnlyOfItsShard) {
  map_.chunk_shards = {{.id = {2}, .nodes = {{1}, {2}, {3}}}, {.id = {3}, .nodes = {{1}}}};
  router_ = ShardRouter::Create(*endpoint_, map_);
  const TimePoint start_time = GetTime();
  leader_ = {};
  EXPECT_FALSE(Await(router_->Call(kControlShard, GetLeaderRequest{}, GetTime() + 1s)).ok());
  EXPECT_GT(router_->GetLastRetryTime(ShardId{}), start_time);
  EXPECT_GT(router_->GetLastRetryTime(kControlShard), start_time);
  EXPECT_LT(router_->GetLastRetryTime(ShardId{2}), start_time);

  // A node's failure concerns each of its shards.
  nodes_[2]->Kill();
  EXPECT_FALSE(Await(router_->Call(kControlShard, GetLeaderRequest{}, GetTime() + 3s)).ok());
  EXPECT_GT(router_->GetLastRetryTime(ShardId{2}), start_time);
  EXPECT_LT(router_->GetLastRetryTime(ShardId{3}), start_time);
}

TEST_F(ShardRouterTest, ReachesTheSuccessorOfAPausedLeaderPromptly) {
  for (uint32_t round = 0; round < 30; ++round) {
    ASSERT_OK(CallLeader());
    SimulatedProcess& old_leader = *nodes_[leader_.value];
    old_leader.Pause();
    const TimePoint election_time = GetTime() + 1300ms + (round * 97ms);
    EventLoop::GetCurrent().AddTimer(election_time,
                                     [&] { leader_ = {((leader_.value + (round % 2)) % 3) + 1}; });
    ASSERT_OK(CallLeader());
    EXPECT_LT((GetTime() - election_time) / 1ms, 100);
    old_leader.Resume();
    simulator_.RunFor(5s);
  }
}

TEST_F(ShardRouterTest, LeavesASlowNodeOnceAnotherCallHasFoundItsSuccessor) {
  ++map_.version;
  map_.nodes[2].is_slow = true;
  router_->UpdateShardMap(map_);
  TaskScope scope;
  auto call = scope.Submit([&]() -> Task<Result<NodeId>> {
    co_return co_await router_->Call(kControlShard, BulkTestRequest{});
  });
  simulator_.RunFor(20s);
  leader_ = {1};
  ASSERT_OK(CallLeader());
  const TimePoint start_time = GetTime();
  EXPECT_OK(simulator_.Run(std::move(call)));
  EXPECT_LT((GetTime() - start_time) / 1ms, 500);
}

TEST_F(ShardRouterTest, GcReadsLeaveASlowFormerLeader) {
  ++map_.version;
  map_.nodes[2].is_slow = true;
  EXPECT_OK(CallAfterLeaderChange<ListChunkIndexRequest>());
  EXPECT_OK(CallAfterLeaderChange<PullDeltasRequest>());
}

TEST_F(ShardRouterTest, SkipsAFollowerThatRefusesTheCredential) {
  const auto refuse_host = [this](uint32_t node) {
    node_routers_[node]->GetEndpoint().SetRevocationTimes(
        {{environment_.name(), {.seconds = INT64_MAX}}});
    simulator_.RunFor(100ms);
  };
  refuse_host(1);
  EXPECT_OK(CallLeader());
  refuse_host(leader_.value);
  EXPECT_EQ(CallLeader().status().code(), ErrorCode::kPermissionDenied);
}

TEST_F(ShardRouterTest, WaitsForTheSuccessorOfARevokedLeaderWhileAnotherNodeAnswers) {
  ++map_.version;
  map_.revocation_times["node/node-3"] = {.seconds = INT64_MAX};
  router_->UpdateShardMap(map_);
  EXPECT_EQ(CallLeader().status().code(), ErrorCode::kTimeout);
  leader_ = {1};
  EXPECT_OK(CallLeader());
  for (const char* name : {"node-1", "node-2"}) simulator_.fabric().Isolate(name);
  EXPECT_EQ(CallLeader().status().code(), ErrorCode::kPermissionDenied);
}

TEST_F(ShardRouterTest, FetchesTheMapForAnUnknownLeader) {
  AddNode();
  leader_ = {4};
  EXPECT_EQ(*CallLeader(), leader_);
  EXPECT_EQ(router_->GetShardMap()->version, 4);
}

TEST_F(ShardRouterTest, IdleClientLearnsOfNewNodesAlsoAfterADisconnection) {
  for (const bool is_disconnected : {false, true}) {
    if (is_disconnected) simulator_.fabric().Isolate(environment_.name());
    simulator_.RunFor(1min);
    AddNode();
    node_routers_[1]->UpdateShardMap(map_);
    if (is_disconnected) simulator_.RunFor(1min);
    simulator_.fabric().HealAll();
    simulator_.RunFor(400ms);
    EXPECT_EQ(router_->GetShardMap()->version, map_.version);
  }
}

TEST_F(ShardRouterTest, RetriesAtALimitedRateUntilTheDeadline) {
  leader_ = {};
  const Status error = CallLeader().status();
  EXPECT_EQ(error.code(), ErrorCode::kTimeout);
  EXPECT_THAT(error.message(), HasSubstr("not the leader"));
  EXPECT_LT(request_count_, 400);
}

TEST_F(ShardRouterTest, ConnectErrorNamesEachAddress) {
  nodes_[1]->Pause();
  const auto router =
      Await(ShardRouter::Connect(*endpoint_, {"absent:1", "node-1:1"}, GetTime() + 3s));
  EXPECT_THAT(router.status().message(),
              testing::AllOf(HasSubstr("absent:1"), HasSubstr("node-1:1: no response")));
}

}  // namespace
}  // namespace hivefs
