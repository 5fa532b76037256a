#include "control/leader_balancer.h"

#include <gtest/gtest.h>

#include "protocol/voter_roles.h"
#include "unit/control/placement_fixture.h"

namespace hivefs {
namespace {

class LeaderBalancerTest : public testing::Test {
 protected:
  static constexpr uint32_t kNodeCount = 12;
  static constexpr uint32_t kShardsPerNode = 16;

  explicit LeaderBalancerTest(uint32_t shards_per_node = kShardsPerNode) {
    PoolLayout layout = CreateLayout(kNodeCount, 3);
    layout.chunk_shard_count = shards_per_node * kNodeCount;
    map_ = TakeValue(CreateInitialShardMap(layout));
    for (const ShardInfo& shard : map_.chunk_shards) leaders_[shard.id] = shard.nodes.front();
  }

  // `waits` has the nodes whose wait is not 0. Returns the number of moves, which all succeed.
  size_t RunRounds(int count, const std::map<uint32_t, uint32_t>& waits = {}) {
    size_t move_count = 0;
    for (; count > 0; --count, now_ += 500ms) {
      NodeReports reports;
      for (const NodeInfo& node : map_.nodes) reports[node.id].node = node.id;
      for (const auto [node, wait_ms] : waits)
        reports[NodeId{node}].chunks.upload_wait_ms = wait_ms;
      for (const auto [shard, leader] : leaders_) {
        RaftReplicaStatus replica{
            .shard = shard, .role = RaftRole::kLeader, .term = 1, .leader = leader};
        for (const NodeId node : map_.FindShard(shard)->nodes) {
          if (node != leader) replica.followers.push_back({.node = node, .is_responsive = true});
        }
        reports[leader].replicas.push_back(replica);
        reports[leader].chunks.shards.push_back({.shard = shard, .is_leader = true});
      }
      for (const auto& [leader, request] : balancer_.PlanRound(map_, reports, now_)) {
        EXPECT_EQ(std::exchange(leaders_.at(request.shard), request.target), leader);
        const auto base_voters = GetBaseVoters(map_, *map_.FindShard(request.shard));
        EXPECT_EQ(std::ranges::count(base_voters, request.target), 1);
        ++move_count;
      }
    }
    return move_count;
  }

  size_t CountLeaderships(uint32_t node) const {
    return std::ranges::count_if(leaders_,
                                 [node](const auto& shard) { return shard.second.value == node; });
  }

  ShardMap map_;
  std::map<ShardId, NodeId> leaders_;
  LeaderBalancer balancer_;
  TimePoint now_{1s};
};

TEST_F(LeaderBalancerTest, ACongestedNodeShedsAFewLeadershipsAtATimeAndRegainsThemOneByOne) {
  EXPECT_EQ(RunRounds(1, {{5, 400}}), 0);
  EXPECT_EQ(RunRounds(1, {{5, 400}}), 4);
  EXPECT_EQ(RunRounds(1, {{5, 250}}), 0) << "its queue already shrinks";
  RunRounds(20, {{5, 400}});
  EXPECT_LE(CountLeaderships(5), 2) << "only the limit of the targets leaves it any";
  for (uint32_t node = 1; node <= kNodeCount; ++node)
    EXPECT_LE(CountLeaderships(node), kShardsPerNode + 3);
  EXPECT_EQ(RunRounds(9), 0);
  EXPECT_EQ(RunRounds(3), 3);
  RunRounds(kShardsPerNode);
  EXPECT_EQ(CountLeaderships(5), kShardsPerNode);
}

TEST_F(LeaderBalancerTest, TheTargetsHaveRoomForSeveralCongestedNodesInTurn) {
  for (const uint32_t node : {2, 7}) RunRounds(5, {{node, 600}});
  EXPECT_LE(CountLeaderships(2), kShardsPerNode / 3);
  EXPECT_LE(CountLeaderships(7), kShardsPerNode / 2);
}

TEST_F(LeaderBalancerTest, NothingMovesIfAllNodesAreOverloaded) {
  std::map<uint32_t, uint32_t> waits;
  for (uint32_t node = 1; node <= kNodeCount; ++node) waits[node] = 1000 + (100 * node);
  EXPECT_EQ(RunRounds(20, waits), 0);
}

class FewShardsLeaderBalancerTest : public LeaderBalancerTest {
 protected:
  FewShardsLeaderBalancerTest() : LeaderBalancerTest(/*shards_per_node=*/2) {}
};

TEST_F(FewShardsLeaderBalancerTest, NothingMoves) { EXPECT_EQ(RunRounds(20, {{5, 2000}}), 0); }

}  // namespace
}  // namespace hivefs
