// The control leader adds the splits of a history that its own map has not followed.

#include <gmock/gmock.h>

#include "control/node_requests.h"
#include "protocol/shard_split.h"
#include "unit/chunk_store/chunk_pool_fixture.h"

namespace hivefs {
namespace {

// The parameter says whether the node with the other history stores the split shard.
class SplitAdoptionTest : public ChunkPoolTest, public testing::WithParamInterface<bool> {};

TEST_P(SplitAdoptionTest, ASplitThatOnlyOneNodeKnowsReachesAll) {
  StartPool({.node_count = 7});
  const TestChunks chunks = MakeChunks(40);
  ReferenceAndStore(chunks);
  const auto node = std::ranges::find_if(map_.nodes, [&](const NodeInfo& info) {
    return map_.chunk_shards.front().HasReplicaOn(info.id) == GetParam();
  });
  const size_t index = node - map_.nodes.begin();
  ShardMap abandoned_map =
      TakeValue(Await(router_->Call(kControlShard, CheckPlacementRequest{}))).map;
  ++abandoned_map.version;
  ASSERT_TRUE(
      SplitUntilShardExists(abandoned_map, GetChildShards(GetChildShards(GetShard())[0])[0]));

  for (const SimulatedProcess* peer : nodes_) {
    if (peer == nodes_[index]) continue;
    simulator_.fabric().BlockLink(peer->name(), nodes_[index]->name());
    simulator_.fabric().BlockLink(nodes_[index]->name(), peer->name());
  }
  ASSERT_OK(CallNode(index, {}, SyncNodeRequest{abandoned_map.version, abandoned_map}));
  simulator_.RunFor(1s);
  nodes_[index]->Kill();
  simulator_.fabric().HealAll();
  for (const char* name : {"first", "second"}) {
    const ShardMap map =
        TakeValue(Await(router_->Call(kControlShard, RevokeCredentialsRequest{name})));
    ASSERT_EQ(map.chunk_shards.size(), 1);
  }

  StartNode(index);
  simulator_.RunFor(15s);
  const CheckPlacementReply placement =
      TakeValue(Await(router_->Call(kControlShard, CheckPlacementRequest{})));
  EXPECT_EQ(GetSplitDigest(placement.map), GetSplitDigest(abandoned_map));
  for (size_t peer = 0; peer < nodes_.size(); ++peer)
    EXPECT_EQ(TakeValue(CallNode(peer, {}, GetShardMapRequest{})), placement.map);
  ExpectReadable(chunks);
}

INSTANTIATE_TEST_SUITE_P(StoresShard, SplitAdoptionTest, testing::Bool());

}  // namespace
}  // namespace hivefs
