#include "control/racks.h"

#include <gtest/gtest.h>

#include "control/placement.h"
#include "protocol/chunk_admin.h"
#include "unit/control/placement_fixture.h"

namespace hivefs {
namespace {

// Each letter of `racks` is the rack of one node.
ShardMap CreateRackedMap(std::string_view racks, uint32_t replica_count,
                         std::optional<ErasureCode> code = {}) {
  PoolLayout layout = CreateLayout(racks.size(), 0, replica_count);
  for (NodeInfo& node : layout.nodes) node.rack = racks[node.id.value - 1];
  layout.erasure_code = code;
  layout.chunk_shard_count = 32;
  return *CreateInitialShardMap(layout);
}

uint64_t CountReportedShards(const ShardMap& map) {
  return CountRackDependentShards(map) + CountShardsWithTooFewRacks(map);
}

// Removes each rack in turn, and counts the shards that then lack votes or chunks.
uint64_t CountShardsLostWithARack(const ShardMap& map) {
  return std::ranges::count_if(map.ListShards(), [&](const ShardInfo* shard) {
    return std::ranges::any_of(map.nodes, [&](const NodeInfo& lost) {
      const auto is_up = [&](NodeId node) { return map.FindNode(node)->rack != lost.rack; };
      const size_t voter_count = std::ranges::count_if(shard->nodes, is_up);
      const size_t holder_count = std::ranges::count_if(GetHolderNodes(map, *shard), is_up);
      return 2 * voter_count <= shard->nodes.size() ||
             (map.IsChunkShard(shard->id) && holder_count < GetDataHolderCount(map));
    });
  });
}

// Counts among the maps of all moves that follow `map`.
uint64_t CountRackDependentMaps(ShardMap map) {
  uint64_t map_count = 0;
  for (ShardMap previous_map; previous_map != map;) {
    previous_map = std::exchange(map, PlanReplicaMoves(map, CreateConditions(map)));
    map_count += CountShardsLostWithARack(map) != 0 ? 1 : 0;
    for (const std::span<ShardInfo> shards : GetShardsByKind(map)) {
      for (ShardInfo& shard : shards) shard.leaving_nodes.clear();
    }
  }
  return map_count;
}

TEST(RacksTest, EachShardThatARackWouldCostIsReportedAfterAnyNodeHasDied) {
  const std::vector<ShardMap> maps{CreateRackedMap("aabbc", 2),
                                   CreateRackedMap("aabbcc", 2),
                                   CreateRackedMap("aabbc", 3),
                                   CreateRackedMap("aaabbc", 4),
                                   CreateRackedMap("aabc", 3, ErasureCode{2, 1}),
                                   CreateRackedMap("aabcde", 3, ErasureCode{4, 1}),
                                   CreateRackedMap("aaabbcc", 3, ErasureCode{4, 2}),
                                   CreateRackedMap("aaabbccdd", 3, ErasureCode{6, 2}),
                                   CreateRackedMap("aaaabbbcccdd", 3, ErasureCode{8, 3})};
  for (const ShardMap& map : maps) {
    EXPECT_EQ(CountReportedShards(map), 0);
    for (const NodeInfo& node : map.nodes) {
      const ShardMap next_map = PredictPlacement(map, CreateConditions(map, {node.id}));
      EXPECT_EQ(CountReportedShards(next_map), CountShardsLostWithARack(next_map))
          << map.nodes.size() << " nodes without " << node.name;
    }
  }
}

TEST(RacksTest, TwoCopiesInOneRackAreReportedAlthoughTheVotersSurviveIt) {
  ShardMap map = CreateRackedMap("aabbc", 2);
  for (ShardInfo& shard : map.chunk_shards) shard.nodes = {{1}, {2}, {3}, {4}, {5}};
  EXPECT_GT(CountRackDependentShards(map), 0);
  EXPECT_EQ(CountRackDependentShards(map), CountShardsLostWithARack(map));
  RunMoves(map);
  EXPECT_EQ(CountShardsLostWithARack(map), 0);
}

TEST(RacksTest, TheSuccessorOfADeadNodeKeepsTwoCopiesInSeparateRacks) {
  const ShardMap map = CreateRackedMap("aabbc", 2);
  const ShardMap next_map = PlanReplicaMoves(map, CreateConditions(map, {NodeId{5}}));
  for (const ShardInfo& shard : next_map.chunk_shards)
    EXPECT_TRUE(HoldersSurviveRackLoss(next_map, shard)) << shard.id.value;
}

TEST(RacksTest, NoMapOfARemovalDependsOnOneRackIfTheFirstAndTheLastDoNot) {
  for (const std::string_view racks : {"aabbc", "aabbcc", "aaabbcc", "aabcd", "abcde", "aaabbc"}) {
    for (const uint32_t replica_count : {2, 3}) {
      for (size_t index = 0; index < racks.size(); ++index) {
        ShardMap map = CreateRackedMap(racks, replica_count);
        map.nodes[index].is_removing = true;
        const ShardMap last_map = PredictPlacement(map, CreateConditions(map));
        if (CountShardsLostWithARack(last_map) != 0) continue;
        EXPECT_EQ(CountRackDependentMaps(map), 0) << racks << " without index " << index;
      }
    }
  }
}

TEST(RacksTest, NoMapOfARebalancingDependsOnOneRack) {
  for (const std::string_view racks : {"abca", "abcab", "abcabc"}) {
    for (const char rack : {'a', 'b', 'c'}) {
      ShardMap map = CreateRackedMap(racks, 3);
      map.nodes.push_back(CreateNode(racks.size() + 1, 0));
      map.nodes.back().rack = rack;
      EXPECT_EQ(CountRackDependentMaps(map), 0) << racks << " with another node in " << rack;
      RunMoves(map);
      SetCapacities(map, {1, 2});
      EXPECT_EQ(CountRackDependentMaps(map), 0) << racks << rack << " with capacities";
      RunMoves(map);
      for (size_t index = 0; index < map.nodes.size(); ++index) {
        const ShardMap outage = PredictPlacement(map, CreateConditions(map, {map.nodes[index].id}));
        if (CountShardsLostWithARack(outage) != 0) continue;
        EXPECT_EQ(CountRackDependentMaps(outage), 0) << racks << rack << " after index " << index;
      }
    }
  }
}

}  // namespace
}  // namespace hivefs
