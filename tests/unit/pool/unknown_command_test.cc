#include "admin/pool_status.h"
#include "raft/rpc.h"
#include "unit/chunk_store/chunk_pool_fixture.h"

namespace hivefs {
namespace {

class UnknownCommandTest : public ChunkPoolTest {
 protected:
  UnknownCommandTest() { StartPool(); }

  RaftReplicaStatus GetReplicaStatus(NodeId node, ShardId shard) {
    return *Await(CollectPoolStatus(*router_)).reports.at(node).FindReplica(shard);
  }

  // Acts as an upgraded leader, which commits a command that the first node cannot decode.
  void ExpectReplicaStopsBeforeUnknownCommand(ShardId shard) {
    const NodeInfo& node = map_.nodes[0];
    simulator_.RunFor(5s);
    for (const size_t index : {1, 2}) nodes_[index]->Kill();
    const RaftReplicaStatus before = GetReplicaStatus(node.id, shard);
    const uint64_t term = before.term + 1;
    const RaftAppendRequest append{.previous = {.term = before.term, .index = before.last_index},
                                   .entries = {{.term = term, .command = Buffer::CopyFrom("\x7f")}},
                                   .commit_index = before.last_index + 1};
    endpoint_->Send(node.address, shard,
                    RaftControlRequest{{{map_.nodes[1].id, node.id, term}, append}});
    simulator_.RunFor(5s);

    ASSERT_EQ(nodes_[0]->exit_count(), 0);
    const RaftReplicaStatus after = GetReplicaStatus(node.id, shard);
    EXPECT_TRUE(after.has_undecodable_entry);
    EXPECT_EQ(after.applied_index, before.last_index);
  }
};

TEST_F(UnknownCommandTest, StopsAMetadataReplicaButNotItsNode) {
  ExpectReplicaStopsBeforeUnknownCommand(map_.metadata_shards[0].id);
}

TEST_F(UnknownCommandTest, StopsAChunkReplicaButNotItsNode) {
  ExpectReplicaStopsBeforeUnknownCommand(GetShard());
}

TEST_F(UnknownCommandTest, StopsAControlReplicaButNotItsNode) {
  ExpectReplicaStopsBeforeUnknownCommand(kControlShard);
}

}  // namespace
}  // namespace hivefs
