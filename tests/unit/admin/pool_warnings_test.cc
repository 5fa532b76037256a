#include "admin/pool_warnings.h"

#include <gmock/gmock.h>

#include "control/pool_layout.h"

namespace hivefs {
namespace {

using testing::HasSubstr;
using testing::Not;

// Starts with the status of a healthy pool of four nodes.
class PoolWarningsTest : public testing::Test {
 protected:
  PoolWarningsTest() {
    PoolLayout layout{.pool = PoolId{1}};
    for (uint32_t id = 1; id <= 4; ++id) {
      layout.nodes.push_back({NodeId{id}, fmt::format("n{}", id), fmt::format("n{}:7400", id)});
    }
    status_.map = *CreateInitialShardMap(layout);
    status_.control.emplace();
    for (const ShardInfo* shard : status_.map.ListShards()) {
      for (const NodeId node : shard->nodes) {
        NodeReport& report = status_.reports[node];
        report.node = node;
        report.replicas.push_back({.shard = shard->id, .voters = shard->nodes});
        report.chunks.capacity_bytes = report.chunks.available_bytes = kGiB;
        report.chunks.shards.push_back({.shard = shard->id, .is_complete = true});
      }
    }
    EXPECT_EQ(FormatWarnings(ListPoolWarnings(status_)), "");
  }

  void StopNode(uint32_t id) {
    status_.reports.erase(NodeId{id});
    status_.node_errors[NodeId{id}] = "connection refused";
  }
  NodeReport& GetReport(uint32_t id) { return status_.reports.at(NodeId{id}); }
  // Returns an empty warning if there is none with `code`.
  PoolWarning FindWarning(std::string_view code) const {
    const std::vector<PoolWarning> warnings = ListPoolWarnings(status_);
    const auto warning = std::ranges::find(warnings, code, &PoolWarning::code);
    return warning == warnings.end() ? PoolWarning{} : *warning;
  }

  PoolStatus status_;
};

TEST_F(PoolWarningsTest, NewNodeDegradesHealthBeforeItsFirstMoveStarts) {
  for (const ShardInfo* shard : status_.map.ListShards()) {
    for (RaftReplicaStatus& replica : status_.reports.at(shard->nodes.front()).replicas) {
      if (replica.shard == shard->id) replica.role = RaftRole::kLeader;
    }
  }
  EXPECT_EQ(FormatWarnings(ListPoolWarnings(status_)), "");
  const NodeInfo& node = status_.map.nodes.emplace_back(NodeInfo{NodeId{5}, "n5", "n5:7400"});
  status_.reports[node.id] = {.node = node.id,
                              .chunks = {.capacity_bytes = kGiB, .available_bytes = kGiB}};
  EXPECT_EQ(FindWarning("move_pending").health, PoolHealth::kDegraded);
}

TEST_F(PoolWarningsTest, RestoredVoterThatAwaitsALostMembershipHasLostItsMajority) {
  const ShardInfo& shard = status_.map.metadata_shards.front();
  const auto find_replica = [&](size_t index) {
    return std::ranges::find(GetReport(shard.nodes[index].value).replicas, shard.id,
                             &RaftReplicaStatus::shard);
  };
  status_.leaderless_shards = {shard.id};
  find_replica(0)->has_restored_disk = true;
  find_replica(0)->awaited_nodes = {shard.nodes[1]};
  find_replica(1)->voters.clear();
  EXPECT_EQ(FindWarning("majority_lost").code, "");  // The nodes have just started.
  for (auto& [node, report] : status_.reports) report.uptime_ms = 60'000;
  EXPECT_THAT(FindWarning("majority_lost").message,
              testing::EndsWith(": " + status_.map.GetNodeName(shard.nodes[0])));
  GetReport(shard.nodes[1].value).replicas.erase(find_replica(1));
  EXPECT_EQ(FindWarning("majority_lost").code, "majority_lost");
  // A partition also makes it await a current voter, or a node that was never one.
  find_replica(0)->awaited_nodes = {shard.nodes[1], shard.nodes[2]};
  EXPECT_EQ(FindWarning("majority_lost").code, "");
  find_replica(0)->awaited_nodes = {shard.nodes[1]};
  std::erase(find_replica(0)->voters, shard.nodes[1]);
  EXPECT_EQ(FindWarning("majority_lost").code, "");
  find_replica(0)->voters.push_back(shard.nodes[1]);
  find_replica(2)->membership_index = 1;
  EXPECT_EQ(FindWarning("majority_lost").code, "");
  find_replica(2)->membership_index = 0;
  StopNode(shard.nodes[2].value);
  EXPECT_EQ(FindWarning("majority_lost").code, "");
}

TEST_F(PoolWarningsTest, RestoredVoterThatAwaitsARemovedNodeHasLostItsMajority) {
  const ShardInfo& shard = status_.map.metadata_shards.front();
  const NodeId removed_node{++status_.map.last_node_id.value};
  RaftReplicaStatus& replica = *std::ranges::find(GetReport(shard.nodes[0].value).replicas,
                                                  shard.id, &RaftReplicaStatus::shard);
  status_.leaderless_shards = {shard.id};
  for (auto& [node, report] : status_.reports) report.uptime_ms = 60'000;
  replica.has_restored_disk = true;
  replica.voters.push_back(removed_node);
  replica.awaited_nodes = {removed_node};
  EXPECT_THAT(FindWarning("majority_lost").message,
              testing::EndsWith(": " + status_.map.GetNodeName(shard.nodes[0])));
  EXPECT_THAT(FindWarning("restart_wait").action, HasSubstr("removed from the pool"));
  --status_.map.last_node_id.value;  // The node has joined after this map, and can be started.
  EXPECT_EQ(FindWarning("majority_lost").code, "");
  EXPECT_THAT(FindWarning("restart_wait").action, testing::StartsWith("Start "));
}

TEST_F(PoolWarningsTest, GcErrorDegradesHealthAndEndsTheAdviceToRunGc) {
  GetReport(1).chunks.available_bytes = kMiB;
  EXPECT_THAT(FindWarning("low_space").action, HasSubstr("hivefs gc"));
  status_.control = ControlStatus{.gc_error = "committed entries are lost"};
  EXPECT_EQ(FindWarning("gc_delayed").health, PoolHealth::kDegraded);
  EXPECT_EQ(FindWarning("low_space").action, "Delete files, or add disks or nodes.");
}

TEST_F(PoolWarningsTest, UndecodableEntryDegradesHealthUntilItsShardHasNoLeader) {
  RaftReplicaStatus& replica = GetReport(2).replicas.front();
  replica.has_undecodable_entry = true;
  EXPECT_EQ(FindWarning("upgrade_required").health, PoolHealth::kDegraded);
  EXPECT_THAT(FindWarning("upgrade_required").message, HasSubstr("n2"));
  status_.leaderless_shards = {replica.shard};
  EXPECT_EQ(FindWarning("upgrade_required").health, PoolHealth::kUnavailable);
}

TEST_F(PoolWarningsTest, ConfirmDiskIsAdvisedOnlyIfARecoveryStopsTheShard) {
  StopNode(1);
  RaftReplicaStatus& replica = GetReport(2).replicas.front();
  replica.is_recovering = true;
  replica.awaited_nodes = {NodeId{1}};
  EXPECT_EQ(FindWarning("enlarged_quorum").health, PoolHealth::kDegraded);
  EXPECT_EQ(FindWarning("restart_wait").code + FindWarning("catching_up").code, "");
  status_.leaderless_shards = {replica.shard};
  EXPECT_EQ(FindWarning("enlarged_quorum").code, "");
  EXPECT_THAT(FindWarning("restart_wait").action, HasSubstr("confirm-disk n2"));
}

// A restored replica may lack few entries, and report that it has all chunks of the others.
TEST_F(PoolWarningsTest, FollowerIsCatchingUpUntilItsLogMatches) {
  RaftReplicaStatus& replica = GetReport(1).replicas.front();
  replica.role = RaftRole::kLeader;
  replica.followers = {{.node = NodeId{2}, .lag_entries = 100, .is_responsive = true}};
  EXPECT_THAT(FindWarning("catching_up").message, HasSubstr("n2"));
  replica.followers.front().is_replicating = true;
  EXPECT_EQ(FindWarning("catching_up").code, "");
}

TEST_F(PoolWarningsTest, ShardThatLacksAVoterOfTheMapDegradesHealth) {
  RaftReplicaStatus& replica = GetReport(1).replicas.front();
  replica.role = RaftRole::kLeader;
  EXPECT_EQ(FindWarning("growing").code, "");
  replica.voters.pop_back();
  EXPECT_EQ(FindWarning("growing").health, PoolHealth::kDegraded);
}

TEST_F(PoolWarningsTest, RemovalIsAdvisedOnlyIfAnotherNodeHasSpace) {
  StopNode(1);
  EXPECT_THAT(FindWarning("node_down").action, HasSubstr("`hivefs node remove n1`"));
  for (auto& [node, report] : status_.reports) report.chunks.available_bytes = kMiB;
  EXPECT_THAT(FindWarning("node_down").action,
              testing::AllOf(HasSubstr("node add"), Not(HasSubstr("node remove"))));
}

}  // namespace
}  // namespace hivefs
