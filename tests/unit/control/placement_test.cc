#include "control/placement.h"

#include <gmock/gmock.h>

#include "control/pool_layout.h"
#include "control/racks.h"
#include "protocol/chunk_admin.h"
#include "protocol/shard_map_validation.h"
#include "protocol/voter_roles.h"
#include "unit/control/placement_fixture.h"

namespace hivefs {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;
using testing::UnorderedElementsAreArray;

// The largest difference between two nodes, in the first `position_count` nodes of the chunk
// shards.
uint32_t MeasureImbalance(const ShardMap& map, size_t position_count) {
  std::vector<uint32_t> counts(map.nodes.size());
  for (const ShardInfo& shard : map.chunk_shards) {
    for (const NodeId node : std::span(shard.nodes).first(position_count)) ++counts[node.value - 1];
  }
  return std::ranges::max(counts) - std::ranges::min(counts);
}

// Base voters have distinct racks, and no rack has more than two voters.
void ExpectDistinctRacks(const ShardMap& map) {
  for (const ShardInfo* shard : map.ListShards()) {
    std::map<std::string, int> voter_counts;
    for (size_t index = 0; index < shard->nodes.size(); ++index) {
      EXPECT_LE(++voter_counts[map.FindNode(shard->nodes[index])->rack],
                index < GetMaxBaseVoterCount(map, *shard) ? 1 : 2)
          << shard->id.value;
    }
  }
}

void ExpectVoterCount(const ShardMap& map, size_t voter_count) {
  for (const ShardInfo* shard : map.ListShards()) EXPECT_EQ(shard->nodes.size(), voter_count);
}

TEST(PlacementTest, InitialMapIsBalancedAndNeedsNoMove) {
  for (uint32_t node_count = 3; node_count <= 32; ++node_count) {
    const ShardMap map = *CreateInitialShardMap(CreateLayout(node_count));
    EXPECT_EQ(MeasureImbalance(map, 3), 0) << node_count;
    EXPECT_EQ(MeasureImbalance(map, 1), 0) << node_count;
    EXPECT_EQ(MeasureImbalance(map, std::min(node_count, 5U)), 0) << node_count;
    EXPECT_TRUE(PlanReplicaMoves(map, CreateConditions(map)) == map) << node_count;
  }
}

TEST(PlacementTest, LargePoolUsesDistinctRacksAndCoversAllPrefixes) {
  PoolLayout layout = CreateLayout(24, 4);
  layout.metadata_shard_count = 256;
  layout.chunk_shard_count = 1024;
  const ShardMap map = *CreateInitialShardMap(layout);
  ExpectDistinctRacks(map);
  EXPECT_LE(MeasureImbalance(map, 3), 1);
  EXPECT_LE(MeasureImbalance(map, 1), 1);
  uint32_t range_end = 0;
  for (const ShardInfo& shard : map.chunk_shards) {
    EXPECT_EQ(shard.range_begin, std::exchange(range_end, shard.range_end));
  }
  EXPECT_EQ(range_end, kHashPrefixCount);
}

TEST(PlacementTest, OnlyUnreplicatedChunkShardsHaveUnderFiveVoters) {
  for (const auto& [replica_count, base_count] :
       {std::pair{1, 1}, {2, 3}, {3, 3}, {4, 4}, {5, 5}}) {
    const ShardMap map = *CreateInitialShardMap(CreateLayout(6, 0, replica_count));
    const ShardInfo& shard = map.chunk_shards.front();
    EXPECT_EQ(shard.nodes.size(), replica_count == 1 ? 1 : 5);
    EXPECT_EQ(GetBaseVoters(map, shard).size(), base_count);
    EXPECT_EQ(GetHolderNodes(map, shard).size(), replica_count);
    EXPECT_EQ(map.metadata_shards.front().nodes.size(), 5);
  }
}

TEST(PlacementTest, ExtraVotersNeverMakeAShardDependOnOneRack) {
  // Each letter is the rack of one node.
  const std::map<std::string, size_t> voter_counts = {
      {"abc", 3},   {"abcd", 4},  {"aabc", 3},    {"aaaa", 3},   {"aabbc", 5},   {"aaaaa", 5},
      {"aaabb", 5}, {"aaabc", 3}, {"aaaabcd", 5}, {"aabbcc", 5}, {"aaaabbbc", 5}};
  for (const auto& [racks, voter_count] : voter_counts) {
    SCOPED_TRACE(racks);
    PoolLayout layout = CreateLayout(racks.size());
    for (NodeInfo& node : layout.nodes) node.rack = racks[node.id.value - 1];
    const ShardMap map = *CreateInitialShardMap(layout);
    ExpectVoterCount(map, voter_count);
    EXPECT_EQ(CountRackDependentShards(map), 0);
    EXPECT_TRUE(PlanReplicaMoves(map, CreateConditions(map)) == map);
  }
}

ShardMap CreateMapWithThreeVoters(const PoolLayout& layout) {
  ShardMap map = *CreateInitialShardMap(layout);
  for (const std::span<ShardInfo> shards : GetShardsByKind(map)) {
    for (ShardInfo& shard : shards) shard.nodes.resize(3);
  }
  return map;
}

TEST(PlacementTest, GroupsDoNotGrowWhileOnlyOneRackHasFreeSpace) {
  ShardMap map = CreateMapWithThreeVoters(CreateLayout(9, 3));
  PlacementConditions conditions = CreateConditions(map);
  for (const NodeInfo& node : map.nodes) {
    if (node.rack != "rack0") conditions.low_first_disk_nodes.insert(node.id);
  }
  map = PlanReplicaMoves(map, conditions);
  EXPECT_EQ(CountRackDependentShards(map), 0);
  RunMoves(map);
  ExpectVoterCount(map, 5);
}

TEST(PlacementTest, GroupsOfThreeVotersGrowAndKeepTheirHolders) {
  for (const uint32_t replica_count : {2, 3}) {
    const ShardMap old_map = CreateMapWithThreeVoters(CreateLayout(12, 3, replica_count));
    ShardMap map = old_map;
    RunMoves(map);
    ExpectVoterCount(map, 5);
    ExpectDistinctRacks(map);
    for (const ShardInfo& shard : map.chunk_shards) {
      EXPECT_EQ(GetHolderNodes(map, shard), GetHolderNodes(map, *old_map.FindShard(shard.id)));
    }
  }
}

TEST(PlacementTest, PoolThatGrowsNodeByNodeEndsLikeANewOne) {
  for (uint32_t rack_count = 0; rack_count <= 4; ++rack_count) {
    ShardMap map = *CreateInitialShardMap(CreateLayout(3, rack_count));
    for (uint32_t node_count = 4; node_count <= 12; ++node_count) {
      SCOPED_TRACE(fmt::format("{} nodes, {} racks", node_count, rack_count));
      map.nodes.push_back(CreateNode(node_count, rack_count));
      RunMoves(map);
      const ShardMap new_map = *CreateInitialShardMap(CreateLayout(node_count, rack_count));
      ExpectVoterCount(map, new_map.control_shard.nodes.size());
      EXPECT_EQ(CountRackDependentShards(map), 0);
    }
    EXPECT_LE(MeasureImbalance(map, 3), 1);
  }
}

TEST(PlacementTest, DeadNodeOfFiveLeavesAllGroupsAndRejoinsThem) {
  ShardMap map = *CreateInitialShardMap(CreateLayout(5));
  map = PlanReplicaMoves(map, CreateConditions(map, {NodeId{2}}));
  ExpectVoterCount(map, 4);
  for (const ShardInfo* shard : map.ListShards())
    EXPECT_THAT(shard->leaving_nodes, ElementsAre(NodeId{2}));
  RunMoves(map);
  ExpectVoterCount(map, 5);
  EXPECT_EQ(MeasureImbalance(map, 3), 0);
}

ShardMap CreateCodedMap(uint32_t node_count, uint32_t rack_count) {
  PoolLayout layout = CreateLayout(node_count, rack_count);
  layout.erasure_code = ErasureCode{4, 2};
  return *CreateInitialShardMap(layout);
}

TEST(PlacementTest, CodedShardsHaveSixHoldersAndAtMostTwoInARack) {
  for (const auto& [node_count, rack_count] : {std::pair{6, 3}, {12, 3}, {13, 4}, {7, 0}}) {
    const ShardMap map = CreateCodedMap(node_count, rack_count);
    EXPECT_TRUE(ValidateNextShardMap(map, map).ok());
    EXPECT_LE(MeasureImbalance(map, 6), 1);
    EXPECT_TRUE(PlanReplicaMoves(map, CreateConditions(map)) == map);
    for (const ShardInfo& shard : map.chunk_shards) {
      EXPECT_EQ(GetHolderNodes(map, shard).size(), 6);
      std::map<std::string, int> holder_counts;
      for (const NodeId node : shard.nodes)
        EXPECT_LE(++holder_counts[map.FindNode(node)->rack], rack_count == 0 ? 6 : 2);
    }
  }
}

TEST(PlacementTest, SubstituteTakesThePositionOfADeadNodeUntilItReturns) {
  const NodeId dead_node{2};
  const ShardMap initial = CreateCodedMap(12, 3);
  const ShardMap replaced = PlanReplicaMoves(initial, CreateConditions(initial, {dead_node}));
  const ShardMap restored = PlanReplicaMoves(replaced, CreateConditions(replaced));
  for (const ShardInfo& shard : initial.chunk_shards) {
    const ShardInfo& replaced_shard = *replaced.FindShard(shard.id);
    std::vector<NodeId> expected_positions = *shard.positions;
    std::ranges::replace(expected_positions, dead_node, replaced_shard.substitute_node);
    EXPECT_EQ(*replaced_shard.positions, expected_positions);
    EXPECT_EQ(restored.FindShard(shard.id)->positions, shard.positions);
  }
}

TEST(PlacementTest, EveryNodeLeadsAMetadataShardAfterThePlannedGrowth) {
  PoolLayout layout = CreateLayout(3, 3);
  layout.growth_factor = 10;
  ShardMap map = *CreateInitialShardMap(layout);
  while (map.nodes.size() < 30) map.nodes.push_back(CreateNode(map.nodes.size() + 1, 3));
  RunMoves(map);
  std::set<NodeId> leaders;
  for (const ShardInfo& shard : map.metadata_shards) leaders.insert(shard.nodes.front());
  EXPECT_EQ(leaders.size(), 30);
}

TEST(PlacementTest, RefusesInvalidLayouts) {
  EXPECT_THAT(CreateInitialShardMap(CreateLayout(2)).status().message(),
              HasSubstr("3 replicas need at least 3 nodes"));
  EXPECT_THAT(CreateInitialShardMap(CreateLayout(6, 0, 6)).status().message(),
              HasSubstr("from 1 to 5"));
  PoolLayout layout = CreateLayout(3);
  layout.nodes[2].address = layout.nodes[0].address;
  EXPECT_EQ(CreateInitialShardMap(layout).status().code(), ErrorCode::kAlreadyExists);
}

TEST(PlacementTest, DeadNodeIsReplacedAndRestoredIfItReturns) {
  const NodeId dead_node{2};
  const ShardMap initial = *CreateInitialShardMap(CreateLayout(9, 3));
  const ShardMap replaced = PlanReplicaMoves(initial, CreateConditions(initial, {dead_node}));
  const ShardMap restored = PlanReplicaMoves(replaced, CreateConditions(replaced));
  ExpectDistinctRacks(replaced);
  for (const ShardInfo* shard : initial.ListShards()) {
    EXPECT_THAT(replaced.FindShard(shard->id)->nodes, Not(Contains(dead_node)));
    EXPECT_THAT(GetHolderNodes(restored, *restored.FindShard(shard->id)),
                UnorderedElementsAreArray(GetHolderNodes(initial, *shard)));
    if (shard->HasReplicaOn(dead_node)) {
      EXPECT_THAT(replaced.FindShard(shard->id)->leaving_nodes, ElementsAre(dead_node));
    }
  }
}

TEST(PlacementTest, NothingMovesForBriefSilenceOrWithoutLeaders) {
  const ShardMap map = *CreateInitialShardMap(CreateLayout(6));
  PlacementConditions conditions = CreateConditions(map);
  conditions.live_nodes.erase(NodeId{1});
  EXPECT_TRUE(PlanReplicaMoves(map, conditions) == map);
  conditions.dead_nodes.insert(NodeId{1});
  conditions.available_shards.clear();
  EXPECT_TRUE(PlanReplicaMoves(map, conditions) == map);
}

TEST(PlacementTest, NodesWithALowFirstDiskReceiveNoReplica) {
  const ShardMap map = *CreateInitialShardMap(CreateLayout(6));
  PlacementConditions conditions = CreateConditions(map, {NodeId{1}});
  conditions.low_first_disk_nodes = conditions.live_nodes;
  const ShardMap next_map = PlanReplicaMoves(map, conditions);
  for (const ShardInfo* shard : map.ListShards()) {
    const ShardInfo& next_shard = *next_map.FindShard(shard->id);
    EXPECT_THAT(next_shard.nodes, testing::IsSubsetOf(shard->nodes));
    EXPECT_EQ(GetHolderNodes(map, next_shard), GetHolderNodes(map, *shard));
  }
}

TEST(PlacementTest, AddedNodeReceivesItsShareWithFewOtherMoves) {
  PoolLayout layout = CreateLayout(24, 8);
  layout.chunk_shard_count = 1024;
  ShardMap map = *CreateInitialShardMap(layout);
  map.nodes.push_back(CreateNode(25, 8));
  const uint64_t share = 5 * map.ListShards().size() / map.nodes.size();
  EXPECT_LE(RunMoves(map), share + (share / 10));
  EXPECT_LE(MeasureImbalance(map, 3), 1);
  EXPECT_LE(MeasureImbalance(map, 1), 1);
  ExpectDistinctRacks(map);
}

TEST(PlacementTest, AllShardsGainVotersDuringABlockedMove) {
  for (const uint32_t node_count : {3, 5}) {
    ShardMap map = *CreateInitialShardMap(CreateLayout(2, 0, /*replica_count=*/2));
    for (uint32_t id = 3; id <= node_count; ++id) map.nodes.push_back(CreateNode(id, 0));
    const ShardId blocked_id = map.chunk_shards[0].id;
    map.chunk_shards[0].leaving_nodes = {std::exchange(map.chunk_shards[0].nodes[0], NodeId{3})};
    for (int round = 0; round < 20; ++round) {
      PlacementConditions conditions = CreateConditions(map);
      conditions.blocked_move_count = CountMovingShards(map);
      map = PlanReplicaMoves(map, conditions);
      for (const std::span<ShardInfo> shards : GetShardsByKind(map)) {
        for (ShardInfo& shard : shards) {
          for (const NodeId node : shard.leaving_nodes)
            EXPECT_THAT(shard.nodes, Not(Contains(node)));
          if (shard.id != blocked_id) shard.leaving_nodes.clear();
        }
      }
    }
    ExpectVoterCount(map, node_count);
  }
}

TEST(PlacementTest, ShardsDependOnOneRackOnlyWhileAMoveCanEndThat) {
  for (uint32_t replica_count = 1; replica_count <= kMaxReplicaCount; ++replica_count) {
    for (uint32_t rack_count = 0; rack_count <= 6; ++rack_count) {
      SCOPED_TRACE(fmt::format("{} replicas, {} racks", replica_count, rack_count));
      ShardMap map = *CreateInitialShardMap(CreateLayout(13, rack_count, replica_count));
      EXPECT_EQ(CountRackDependentShards(map), 0);

      // Nodes 1, 1 + rack_count and 1 + 2 * rack_count share a rack.
      const uint32_t stride = std::max(rack_count, 1U);
      map.metadata_shards.front().nodes = {NodeId{1}, NodeId{1 + stride}, NodeId{1 + (2 * stride)}};
      EXPECT_EQ(CountRackDependentShards(map) > 0, rack_count > 1);
      RunMoves(map);
      EXPECT_EQ(CountRackDependentShards(map), 0);
    }
  }
}

}  // namespace
}  // namespace hivefs
