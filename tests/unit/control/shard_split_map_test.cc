#include <gmock/gmock.h>

#include <random>

#include "protocol/shard_map_validation.h"
#include "protocol/shard_split.h"
#include "unit/control/placement_fixture.h"

namespace hivefs {
namespace {

ShardMap CreateMap(uint32_t replica_count = 3) {
  PoolLayout layout = CreateLayout(5, 0, replica_count);
  layout.chunk_shard_count = 3;  // The ranges have odd sizes.
  return *CreateInitialShardMap(layout);
}

ShardMap SplitRandomShards(ShardMap map, uint32_t seed, int split_count) {
  std::mt19937 random(seed);
  for (int index = 0; index < split_count; ++index) {
    const ShardInfo& shard = map.chunk_shards[random() % map.chunk_shards.size()];
    if (CanSplitShard(shard)) SplitUntilShardExists(map, GetChildShards(shard.id)[0]);
  }
  return map;
}

TEST(ShardSplitMapTest, ChildrenReplaceTheirParentOnItsNodes) {
  ShardMap map = CreateMap();
  const ShardInfo parent = map.chunk_shards[1];
  const auto [lower, upper] = GetChildShards(parent.id);
  ASSERT_TRUE(SplitUntilShardExists(map, upper));
  EXPECT_FALSE(SplitUntilShardExists(map, lower));
  EXPECT_FALSE(SplitUntilShardExists(map, parent.id));

  ASSERT_EQ(map.chunk_shards.size(), 4);
  EXPECT_EQ(map.FindShard(parent.id), nullptr);
  EXPECT_EQ(map.FindShard(lower), &map.chunk_shards[1]);
  EXPECT_EQ(map.FindShard(upper), &map.chunk_shards[2]);
  EXPECT_EQ(map.chunk_shards[2].nodes, parent.nodes);
  EXPECT_EQ(lower.value, (1U << 31) + (parent.id.value << 16) + 2);
  EXPECT_EQ(GetParentShard(upper), parent.id);
  EXPECT_EQ(GetParentShard(parent.id), ShardId{});
  EXPECT_TRUE(IsShardSplit(map, parent.id));
  EXPECT_FALSE(IsShardSplit(map, lower));
  EXPECT_TRUE(map.IsChunkShard(parent.id));
  EXPECT_FALSE(map.IsChunkShard(map.metadata_shards.back().id));
  EXPECT_FALSE(IsAncestorShard(lower, upper));
  EXPECT_FALSE(IsAncestorShard(lower, lower));
}

TEST(ShardSplitMapTest, AnIdHasOneRangeAndTheSameHoldersInEveryMap) {
  const ShardMap original = CreateMap(/*replica_count=*/2);
  const ShardMap first = SplitRandomShards(original, 1, 200);
  const ShardMap second = SplitRandomShards(original, 2, 200);
  for (const ShardInfo& shard : first.chunk_shards) {
    EXPECT_EQ(first.FindShard(shard.id), &shard);
    for (const ShardMap* map : {&original, &first, &second})
      EXPECT_EQ(FindPrefixRange(*map, shard.id), (PrefixRange{shard.range_begin, shard.range_end}));
    EXPECT_EQ(GetHolderNodes(first, shard),
              GetHolderNodes(original, *original.FindShard(GetOriginalShard(shard.id))));
  }
}

TEST(ShardSplitMapTest, MapsWithDifferentSplitsAreValidAndMerge) {
  const ShardMap first = SplitRandomShards(CreateMap(), 1, 50);
  const ShardMap second = SplitRandomShards(CreateMap(), 2, 50);
  EXPECT_TRUE(ValidateNextShardMap(first, second).ok());
  ShardMap merged = first;
  EXPECT_TRUE(AddMissingSplits(second, merged));
  EXPECT_FALSE(AddMissingSplits(first, merged));
  EXPECT_TRUE(ValidateNextShardMap(CreateMap(), merged).ok());
  ShardMap reverse = second;
  AddMissingSplits(first, reverse);
  EXPECT_EQ(merged, reverse);
}

TEST(ShardSplitMapTest, RefusesRangesAndIdsThatNoSplitYields) {
  const ShardMap map = SplitRandomShards(CreateMap(), 1, 10);
  const auto is_valid = [&](const std::function<void(std::vector<ShardInfo>&)>& modify) {
    ShardMap next = map;
    modify(next.chunk_shards);
    return ValidateNextShardMap(map, next).ok();
  };
  EXPECT_FALSE(is_valid([](auto& shards) { shards[1].range_begin = ++shards[0].range_end; }));
  EXPECT_FALSE(is_valid([](auto& shards) { std::swap(shards[0].id, shards[1].id); }));
  EXPECT_FALSE(is_valid([](auto& shards) { shards.pop_back(); }));
  EXPECT_FALSE(is_valid([](auto& shards) { shards[0].id = {1U << 31}; }));
  EXPECT_FALSE(is_valid([](auto& shards) { shards[0].id = {999}; }));
}

TEST(ShardSplitMapTest, SplitsEndAtOnePrefix) {
  ShardMap map = CreateMap();
  while (CanSplitShard(map.chunk_shards[0]))
    ASSERT_TRUE(SplitUntilShardExists(map, GetChildShards(map.chunk_shards[0].id)[0]));
  EXPECT_EQ(map.chunk_shards[0].range_end, 1);
  EXPECT_FALSE(SplitUntilShardExists(map, GetChildShards(map.chunk_shards[0].id)[0]));
  EXPECT_TRUE(ValidateNextShardMap(CreateMap(), map).ok());
}

}  // namespace
}  // namespace hivefs
