#include <gmock/gmock.h>

#include "admin/maintenance.h"
#include "admin/pool_status.h"
#include "audit/pool_audit.h"
#include "control/control_state.h"
#include "simulation/cluster/simulated_cluster.h"
#include "simulation/simulation_test.h"

namespace hivefs {
namespace {

class ControlShardTest : public SeededSimulationTest {
 protected:
  void StartCluster(const SimulatedClusterOptions& options) {
    cluster_ = std::make_unique<SimulatedCluster>(simulator_, options);
    TakeValue(Await(WaitUntilAvailable(cluster_->router(), kNoDeadline)));
  }

  template <typename Request>
  typename Request::Reply CallControl(const Request& request) {
    return TakeValue(Await(cluster_->router().Call(kControlShard, request)));
  }

  GcProgress GetGcProgress() { return CallControl(GetControlStatusRequest{}).gc; }
  NodeReports GetReports() { return Await(CollectNodeReports(cluster_->router())).reports; }
  SimulatedNode& GetNode(NodeId id) { return cluster_->nodes()[id.value - 1]; }
  void WaitUntilSettled() {
    TakeValue(Await(SettlePool(cluster_->router(), false, [](auto&) {})));
  }

  void WriteFile() {
    for (char& byte : content_) byte = static_cast<char>(random_.Generate());
    TakeValue(Await(cluster_->hosts().front().RunApplication(
        [&](SimulatedMount& mount) { return mount.WriteFile("/file", content_); })));
    ExpectFileOnNewHost();
  }

  void ExpectFileOnNewHost() {
    const auto read_file = [&](SimulatedMount& mount) -> Task<Status> {
      const std::string content = HIVEFS_CO_TRY(co_await mount.ReadFile("/file"));
      EXPECT_TRUE(content == content_);
      co_return Status();
    };
    EXPECT_OK(Await(cluster_->StartNewHost().RunApplication(read_file)));
  }

  using DiskImages = std::map<NodeId, SimulatedDiskImage>;

  DiskImages CopyDisks() {
    DiskImages images;
    for (SimulatedNode& node : cluster_->nodes())
      images[node.GetInfo().id] = node.process().disk().TakeSnapshot();
    return images;
  }

  void RestartFromImages(const DiskImages& images) {
    for (const auto& [node, image] : images) GetNode(node).process().Kill();
    for (const auto& [node, image] : images) {
      GetNode(node).process().disk().RestoreSnapshot(image);
      GetNode(node).Start();
    }
  }

  // Returns as soon as `node` reports a replica with elections that the other nodes have not had.
  void ForkReplicas(NodeId node) {
    const DiskImages backups = CopyDisks();
    RestartFromImages(backups);
    simulator_.RunFor(10s);
    const DiskImages abandoned_images = {{node, CopyDisks().at(node)}};
    RestartFromImages(backups);
    simulator_.RunFor(10s);
    GetNode(node).process().Kill();
    simulator_.RunFor(3s);  // The node misses polls.
    RestartFromImages(abandoned_images);
    const auto has_forked = [&] {
      const Result<NodeReport> report = Await(cluster_->router().GetEndpoint().Call(
          GetNode(node).GetInfo().address, {}, GetNodeReportRequest{}));
      return report.ok() && std::ranges::any_of(report->replicas, &RaftReplicaStatus::has_forked);
    };
    for (int attempt = 0; !has_forked(); ++attempt) {
      ASSERT_LT(attempt, 10'000);
      simulator_.RunFor(1ms);
    }
  }

  std::string content_ = std::string(kMiB, '\0');
  std::unique_ptr<SimulatedCluster> cluster_;
};

TEST_P(ControlShardTest, EpochsRunOnlyWhileThereIsWork) {
  StartCluster({.host_count = 1});
  simulator_.RunFor(3min);
  EXPECT_EQ(GetGcProgress().started_epoch, 0);
  WriteFile();
  simulator_.RunFor(3min);
  EXPECT_EQ(GetGcProgress().finished_epoch, 1);
}

TEST_P(ControlShardTest, NodesIgnoreAnInconsistentShardMap) {
  StartCluster({.host_count = 1});
  const uint64_t version = CallControl(CheckPlacementRequest{}).map.version;
  std::vector<ShardMap> maps(3, *cluster_->router().GetShardMap());
  maps[0].chunk_shards.pop_back();
  maps[1].nodes.pop_back();
  maps[2].control_shard.nodes.clear();
  for (ShardMap& map : maps) {
    map.version = 100;
    const SyncNodeRequest request{.map_version = map.version, .map = map};
    EXPECT_OK(Await(cluster_->router().GetEndpoint().Call(map.nodes[0].address, {}, request)));
    simulator_.RunFor(2s);
    EXPECT_EQ(CallControl(CheckPlacementRequest{}).map.version, version);
  }
  WriteFile();
}

TEST_P(ControlShardTest, HoldDelaysTheNextEpochUntilItExpires) {
  StartCluster({.host_count = 0});
  const HoldGcRequest hold{.holder_id = 1, .duration_ms = 10'000};
  EXPECT_EQ(CallControl(hold).epoch, 1);
  CallControl(StartGcRequest{});
  simulator_.RunFor(8s);
  EXPECT_EQ(CallControl(hold).epoch, 1);
  simulator_.RunFor(8s);
  EXPECT_EQ(GetGcProgress().started_epoch, 1);
  simulator_.RunFor(8s);
  EXPECT_EQ(GetGcProgress().finished_epoch, 2);
}

TEST_P(ControlShardTest, UnavailableShardDelaysTheEpochAndANewLeaderFinishesIt) {
  StartCluster({.node_count = 4,
                .rack_count = 3,
                .host_count = 0,
                .replica_count = 1,
                .chunk_shard_count = 4});
  SimulatedNode& sole_voter = GetNode(NodeId{4});
  ASSERT_FALSE(cluster_->router().GetShardMap()->control_shard.HasReplicaOn(NodeId{4}));
  sole_voter.process().Pause();
  CallControl(StartGcRequest{});
  simulator_.RunFor(20s);
  SimulatedNode& leader = GetNode(FindLeaderReport(GetReports(), kControlShard)->node);
  leader.process().Kill();
  simulator_.RunFor(5s);
  EXPECT_EQ(GetGcProgress().started_epoch, 1);
  EXPECT_EQ(GetGcProgress().finished_epoch, 0);
  sole_voter.process().Resume();
  leader.Start();
  simulator_.RunFor(10s);
  EXPECT_EQ(GetGcProgress().finished_epoch, 1);
}

TEST_P(ControlShardTest, NoEpochStartsRightAfterANodeHasReportedAFork) {
  StartCluster({.host_count = 0});
  ASSERT_NO_FATAL_FAILURE(ForkReplicas(NodeId{3}));
  const HoldGcRequest hold{.holder_id = 1, .duration_ms = 1000};
  EXPECT_THAT(Await(cluster_->router().Call(kControlShard, hold)).status().message(),
              testing::HasSubstr("two histories"));
}

TEST_P(ControlShardTest, NewLeaderRunsNoEpochDuringAFork) {
  StartCluster({.node_count = 5, .host_count = 0});
  ASSERT_NO_FATAL_FAILURE(ForkReplicas(NodeId{5}));
  simulator_.RunFor(5s);
  const uint64_t finished_epoch = GetGcProgress().finished_epoch;
  // The first poll of the next leader waits for this node.
  GetNode(FindLeaderReport(GetReports(), kControlShard)->node).process().Pause();
  CallControl(StartGcRequest{});
  simulator_.RunFor(20s);
  EXPECT_EQ(GetGcProgress().started_epoch, finished_epoch);
}

TEST_P(ControlShardTest, MovedSoleCopiesSurviveAPowerCutRightAfterTheRemoval) {
  StartCluster({.node_count = 4, .host_count = 1, .replica_count = 1, .chunk_shard_count = 1});
  WriteFile();
  const NodeId holder = cluster_->router().GetShardMap()->chunk_shards.front().nodes.front();
  CallControl(RemoveNodeRequest{holder});
  ASSERT_OK(Await(WaitForNodeRemoval(cluster_->router(), holder, [](auto&) {})));
  for (SimulatedNode& node : cluster_->nodes()) {
    node.process().CutPower();
    if (node.GetInfo().id != holder) node.Start();
  }
  ExpectFileOnNewHost();
}

TEST_P(ControlShardTest, WipedNodeDoesNotFoundAShardThatHasMovedAway) {
  StartCluster({.node_count = 4, .host_count = 0, .replica_count = 1, .chunk_shard_count = 1});
  const ShardInfo shard = cluster_->router().GetShardMap()->chunk_shards.front();
  SimulatedNode& former_voter = GetNode(shard.nodes.front());
  CallControl(RemoveNodeRequest{shard.nodes.front()});
  WaitUntilSettled();
  for (SimulatedNode& node : cluster_->nodes()) node.process().Kill();
  former_voter.process().disk().RestoreSnapshot({});
  former_voter.Start();
  simulator_.RunFor(10s);
  const auto reply = Await(cluster_->router().GetEndpoint().Call(former_voter.GetInfo().address,
                                                                 shard.id, LookupChunksRequest{}));
  EXPECT_EQ(reply.status().code(), ErrorCode::kNotLeader);
}

TEST_P(ControlShardTest, NoReplicaMovesToANodeThatHasNotAppliedTheCurrentMap) {
  StartCluster({.node_count = 4, .rack_count = 3, .host_count = 0});
  const ShardInfo shard = cluster_->router().GetShardMap()->control_shard;
  const NodeId target{4};
  ASSERT_FALSE(shard.HasReplicaOn(target));
  // A node that cannot save a map keeps acting on its previous one, which may remove the replica.
  SimulatedDiskOptions& disk = GetNode(target).process().disk().options();
  disk.inject_error = [](SimulatedFileOperation /*operation*/, const std::string& path) {
    return path.ends_with("pool.map.tmp") ? EIO : 0;
  };
  CallControl(RemoveNodeRequest{shard.nodes.back()});
  simulator_.RunFor(10s);
  EXPECT_FALSE(CallControl(CheckPlacementRequest{}).map.control_shard.HasReplicaOn(target));
  disk.inject_error = nullptr;
  EXPECT_OK(Await(WaitForNodeRemoval(cluster_->router(), shard.nodes.back(), [](auto&) {})));
}

TEST_P(ControlShardTest, SoleReplicaRecountsItsReferencesAfterARestoreOrAWipe) {
  StartCluster({.host_count = 1, .replica_count = 1, .chunk_shard_count = 1});
  SimulatedNode& holder = GetNode(cluster_->router().GetShardMap()->chunk_shards[0].nodes[0]);
  const auto write_file = [&](const std::string& path, const std::string& content) {
    TakeValue(Await(cluster_->hosts().front().RunApplication(
        [&](SimulatedMount& mount) { return mount.WriteFile(path, content); })));
    simulator_.RunFor(3s);
  };
  const auto audit = [&] {
    WaitUntilSettled();
    return TakeValue(Await(AuditPool(cluster_->router(), true, [](const auto&) {}))).findings;
  };
  const auto replace_disk = [&](const SimulatedDiskImage& image) {
    holder.process().Kill();
    holder.process().disk().RestoreSnapshot(image);
    holder.Start();
    simulator_.RunFor(5s);
  };
  WriteFile();
  write_file("/deleted", random_.GenerateBytes(kMiB));
  WaitUntilSettled();
  holder.process().Kill();
  const SimulatedDiskImage snapshot = holder.process().disk().TakeSnapshot();
  holder.Start();
  write_file("/copy", content_);
  write_file("/deleted", "");
  const uint64_t chunk_count = audit().chunk_count;

  replace_disk(snapshot);
  EXPECT_TRUE(audit().IsClean());
  EXPECT_EQ(audit().chunk_count, chunk_count);
  ExpectFileOnNewHost();

  replace_disk({});
  const auto confirm_disk = [&](bool accept_data_loss) {
    return Await(cluster_->router().GetEndpoint().Call(holder.GetInfo().address, {},
                                                       ConfirmDiskRequest{accept_data_loss}));
  };
  EXPECT_EQ(confirm_disk(false).status().code(), ErrorCode::kFailedPrecondition);
  ASSERT_OK(confirm_disk(true));
  EXPECT_FALSE(audit().IsClean());
  write_file("/copy", content_);
  EXPECT_TRUE(audit().IsClean());
  ExpectFileOnNewHost();
}

TEST_P(ControlShardTest, MapChangesContinueFromACachedMapAfterAllVotersLostTheirDisks) {
  StartCluster({.node_count = 4, .rack_count = 3, .host_count = 0});
  const ShardMap map = CallControl(RevokeCredentialsRequest{"first", {1}});
  simulator_.RunFor(2s);
  for (const NodeId voter : map.control_shard.nodes) {
    GetNode(voter).process().Kill();
    GetNode(voter).process().disk().Wipe();
    GetNode(voter).Start();
  }
  simulator_.RunFor(30s);
  for (const NodeId voter : map.control_shard.nodes) {
    ASSERT_OK(Await(cluster_->router().GetEndpoint().Call(
        map.FindNode(voter)->address, {}, ConfirmDiskRequest{.accept_data_loss = true})));
  }
  EXPECT_EQ(CallControl(RevokeCredentialsRequest{"second", {1}}).revocation_times.size(), 2);
}

TEST_P(ControlShardTest, RevocationsSurviveMapChangesAndHaveALimitForNewHosts) {
  StartCluster({.node_count = 4, .host_count = 0});
  ShardMap map = *cluster_->router().GetShardMap();
  map.version = 100;
  while (map.revocation_times.size() + 1 < kMaxRevokedNameCount)
    map.revocation_times[fmt::format("departed-{}", map.revocation_times.size())] = {1};
  ASSERT_OK(Await(cluster_->router().GetEndpoint().Call(map.nodes[0].address, {},
                                                        SyncNodeRequest{map.version, map})));
  simulator_.RunFor(2s);
  CallControl(RevokeCredentialsRequest{"last", {2}});
  const auto refusal =
      Await(cluster_->router().Call(kControlShard, RevokeCredentialsRequest{"excess", {1}}));
  EXPECT_EQ(refusal.status().code(), ErrorCode::kFailedPrecondition);
  CallControl(RevokeCredentialsRequest{"last", {3}});
  CallControl(RevokeCredentialsRequest{"last", {1}});
  CallControl(RevokeCredentialsRequest{"admin/departed", {1}});
  CallControl(RemoveNodeRequest{map.nodes.back().id});
  WaitUntilSettled();
  map.revocation_times.insert({{"last", {3}}, {"admin/departed", {1}}});
  EXPECT_TRUE(CallControl(CheckPlacementRequest{}).map.revocation_times == map.revocation_times);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ControlShardTest, testing::Range<uint64_t>(0, 5));

}  // namespace
}  // namespace hivefs
