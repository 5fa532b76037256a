// Pools in which more disks have lost state than replication covers.

#include <gmock/gmock.h>

#include <ranges>

#include "admin/maintenance.h"
#include "admin/pool_status.h"
#include "audit/pool_audit.h"
#include "protocol/shard_admin.h"
#include "protocol/shard_split.h"
#include "simulation/cluster/simulated_cluster.h"
#include "simulation/simulation_test.h"
#include "unit/pool/snapshot_fixture.h"

namespace hivefs {
namespace {

class DataLossTest : public SeededSimulationTest {
 protected:
  using DiskImages = std::map<NodeId, SimulatedDiskImage>;

  void StartCluster(SimulatedClusterOptions options) {
    options.host_count = 0;
    options.node.control = {
        .gc_interval = 1000h, .dead_node_timeout = 1000h, .shard_split_bytes = 0};
    cluster_ = std::make_unique<SimulatedCluster>(simulator_, options);
    TakeValue(Await(WaitUntilAvailable(cluster_->router(), kNoDeadline)));
    map_ = *cluster_->router().GetShardMap();
  }

  SimulatedNode& GetNode(NodeId id) { return cluster_->nodes()[id.value - 1]; }

  // No host is reused, because a shard may forget its journal.
  void RunOnNewHost(const SimulatedHost::Application& application) {
    SimulatedHost& host = cluster_->StartNewHost();
    ASSERT_OK(Await(host.RunApplication(application)));
    simulator_.RunFor(5s);
    host.process().Kill();
  }

  void WriteFile(const std::string& path, const std::string& content) {
    RunOnNewHost([&](SimulatedMount& mount) { return mount.WriteFile(path, content); });
  }

  void ExpectFile(const std::string& path, const std::string& expected_content) {
    RunOnNewHost([&](SimulatedMount& mount) -> Task<Status> {
      const std::string content = HIVEFS_CO_TRY(co_await mount.ReadFile(path));
      EXPECT_TRUE(content == expected_content) << path;
      co_return Status();
    });
  }

  Status CollectGarbage() {
    return Await(SettlePool(cluster_->router(), false, [](auto&) {})).status();
  }

  void RunEpoch() {
    ASSERT_OK(Await(cluster_->router().Call(kControlShard, StartGcRequest{})));
    simulator_.RunFor(2s);
  }

  void ExpectCleanAudit() {
    const PoolAudit audit =
        TakeValue(Await(AuditPool(cluster_->router(), true, [](const auto&) {})));
    EXPECT_TRUE(audit.findings.IsClean());
    EXPECT_EQ(audit.findings.unsettled_chunks, 0);
  }

  DiskImages CopyDisks(const std::vector<NodeId>& nodes) {
    DiskImages images;
    for (const NodeId node : nodes) images[node] = GetNode(node).process().disk().TakeSnapshot();
    return images;
  }

  void RestoreFirstDisks(const DiskImages& images) {
    for (const auto& [node, backup] : images) {
      SimulatedProcess& process = GetNode(node).process();
      process.Kill();
      SimulatedDiskImage image = process.disk().TakeSnapshot();
      image.ReplaceDirectory("/data", backup);
      process.disk().RestoreSnapshot(image);
      GetNode(node).Start();
    }
    simulator_.RunFor(5s);
  }

  void AcceptDataLoss(NodeId node) {
    ASSERT_OK(Await(cluster_->router().GetEndpoint().Call(
        GetNode(node).GetInfo().address, {}, ConfirmDiskRequest{.accept_data_loss = true})));
  }

  // Restores all disks of `shard` to their state of `epoch_count` epochs ago.
  void LoseEpochs(const ShardInfo& shard, int epoch_count) {
    WriteFile("/old", old_content_);
    RunEpoch();
    const DiskImages backups = CopyDisks(shard.nodes);
    for (int count = 0; count < epoch_count; ++count) RunEpoch();
    RestoreFirstDisks(backups);
    WriteFile("/new", new_content_);
    EXPECT_THAT(CollectGarbage().message(), testing::HasSubstr("--accept-data-loss"));
  }

  void CheckRecoveryFromLostEpochs(const ShardInfo& shard, int epoch_count) {
    LoseEpochs(shard, epoch_count);
    AcceptDataLoss(shard.nodes.front());
    GetNode(shard.nodes.front()).process().CutPower();
    GetNode(shard.nodes.front()).Start();
    simulator_.RunFor(10s);
    ASSERT_OK(CollectGarbage());
    ExpectCleanAudit();
    ExpectFile("/old", old_content_);
    ExpectFile("/new", new_content_);
    RunOnNewHost([](SimulatedMount& mount) { return mount.RemoveChildren("/"); });
    ASSERT_OK(CollectGarbage());
    EXPECT_EQ(Await(CollectPoolStatus(cluster_->router())).totals.chunk_count, 0);
  }

  const std::string old_content_ = random_.GenerateBytes(256 * kKiB);
  const std::string new_content_ = random_.GenerateBytes(256 * kKiB);
  std::unique_ptr<SimulatedCluster> cluster_;
  ShardMap map_;
};

TEST_P(DataLossTest, GcResumesAfterAMetadataShardHasLostEpochs) {
  StartCluster({.node_count = 6, .metadata_shard_count = 1, .chunk_shard_count = 4});
  CheckRecoveryFromLostEpochs(map_.metadata_shards.front(), 1 + static_cast<int>(GetParam()));
}

TEST_P(DataLossTest, GcResumesAfterTheControlGroupHasLostEpochs) {
  StartCluster({.node_count = 6, .metadata_shard_count = 3, .chunk_shard_count = 4});
  CheckRecoveryFromLostEpochs(map_.control_shard, 1 + static_cast<int>(GetParam()));
}

TEST_P(DataLossTest, AuditRightAfterAnAcceptedLossWaitsForTheRecount) {
  StartCluster({.node_count = 6, .metadata_shard_count = 1, .chunk_shard_count = 4});
  const ShardInfo& shard = map_.metadata_shards.front();
  LoseEpochs(shard, 2);
  GetNode(shard.nodes.back()).process().Pause();  // It delays the recount.
  AcceptDataLoss(shard.nodes.front());
  // An audit begins with this request.
  const HoldGcRequest hold{.holder_id = 1, .duration_ms = 1000};
  ASSERT_OK(Await(cluster_->router().Call(kControlShard, hold)));
}

TEST_P(DataLossTest, UnfinishedRecountFreesNoContainer) {
  StartCluster({.node_count = 5, .replica_count = 1, .chunk_shard_count = 2});
  const std::string content = random_.GenerateBytes(2 * kMiB);
  WriteFile("/file", content);
  RunEpoch();
  const ShardInfo& shard = map_.chunk_shards.front();
  SimulatedNode& holder = GetNode(shard.nodes.front());
  holder.process().Kill();
  ASSERT_OK(Await(holder.process().disk().OpenFile("/data/store.damaged", {.create = true})));
  holder.Start();
  simulator_.RunFor(10s);
  // No epoch can be sealed without this node, so the requested recount receives no counts.
  SimulatedNode& other_holder = GetNode(map_.chunk_shards.back().nodes.front());
  other_holder.process().Kill();
  AcceptDataLoss(shard.nodes.front());
  ASSERT_FALSE(
      Await(cluster_->router().Call(shard.id, CollectChunksRequest{10}, GetTime() + 10s)).ok());
  simulator_.RunFor(10s);
  const auto statistics =
      Await(cluster_->router().Call(shard.id, GetChunkShardStatisticsRequest{}));
  ASSERT_EQ(statistics->swept_epoch, 9);
  other_holder.Start();
  simulator_.RunFor(20s);
  ASSERT_OK(CollectGarbage());
  ExpectFile("/file", content);
}

// The node is cut off and never restarts, so it had no unverified container before the loss.
TEST_P(DataLossTest, RunningNodeKeepsItsChunksWhenItsIndexYieldsToAnAcceptedLoss) {
  StartCluster({.node_count = 6, .metadata_shard_count = 1, .chunk_shard_count = 4});
  const std::string content = random_.GenerateBytes(2 * kMiB);
  WriteFile("/file", content);
  ASSERT_OK(CollectGarbage());
  const auto shard = std::ranges::find_if(map_.chunk_shards, [&](const ShardInfo& info) {
    // The metadata must survive.
    return !std::ranges::is_permutation(info.nodes, map_.metadata_shards.front().nodes);
  });
  ASSERT_NE(shard, map_.chunk_shards.end());
  const std::vector<NodeId>& voters = shard->nodes;
  simulator_.fabric().Isolate(GetNode(voters.front()).name());
  for (const NodeId node : voters | std::views::drop(1)) {
    GetNode(node).process().Kill();
    GetNode(node).process().disk().Wipe();
    GetNode(node).Start();
  }
  simulator_.RunFor(10s);
  for (const NodeId node : voters | std::views::drop(1)) AcceptDataLoss(node);
  simulator_.RunFor(20s);
  simulator_.fabric().HealAll();
  simulator_.RunFor(60s);
  ASSERT_OK(CollectGarbage());
  ExpectFile("/file", content);
  ExpectCleanAudit();
}

TEST_P(DataLossTest, ChildrenAdoptTheRecordsOfTheirParentAfterTheStoreIsLost) {
  StartCluster({.replica_count = 1, .chunk_shard_count = 1});
  WriteFile("/old", old_content_ + new_content_);
  const ShardInfo& shard = map_.chunk_shards.front();
  for (const ShardId id : {shard.id, GetChildShards(shard.id).back()})
    ASSERT_OK(Await(cluster_->router().Call(kControlShard, SplitShardRequest{id})));
  const std::string content = random_.GenerateBytes(kMiB);
  WriteFile("/new", content);
  RunEpoch();
  SimulatedNode& holder = GetNode(shard.nodes.front());
  holder.process().Kill();
  ASSERT_OK(Await(holder.process().disk().OpenFile("/data/store.damaged", {.create = true})));
  holder.Start();
  simulator_.RunFor(10s);
  AcceptDataLoss(shard.nodes.front());
  simulator_.RunFor(20s);
  ASSERT_OK(CollectGarbage());
  ExpectFile("/old", old_content_ + new_content_);
  ExpectFile("/new", content);
  ExpectCleanAudit();
}

TEST_P(DataLossTest, RestoredFirstDiskDoesNotCostTheSoleCopiesOnTheSecond) {
  SimulatedClusterOptions options{.replica_count = 1, .chunk_shard_count = 1};
  options.node.data_directories.emplace_back("/second-disk");
  StartCluster(options);
  const NodeId holder = map_.chunk_shards.front().nodes.front();
  // Directs all containers to the second disk.
  SimulatedDiskOptions& disk = GetNode(holder).process().disk().options();
  disk.inject_error = [](SimulatedFileOperation /*operation*/, const std::string& path) {
    return path.starts_with("/data/containers/") ? EIO : 0;
  };
  simulator_.RunFor(10s);
  const DiskImages backups = CopyDisks({holder});
  WriteFile("/new", new_content_);
  RunEpoch();
  disk.inject_error = nullptr;
  RestoreFirstDisks(backups);
  ASSERT_OK(CollectGarbage());
  ExpectFile("/new", new_content_);
  ExpectCleanAudit();
}

class SnapshotLossTest : public DataLossTest {
 protected:
  SnapshotLossTest() {
    StartCluster({.node_count = 9, .metadata_shard_count = 6, .chunk_shard_count = 4});
    // The restore of this shard's nodes leaves a majority of the control group, and vice versa.
    shard_ = *std::ranges::min_element(map_.metadata_shards, {}, [&](const ShardInfo& shard) {
      return std::ranges::count_if(shard.nodes,
                                   std::bind_front(&ShardInfo::HasReplicaOn, &map_.control_shard));
    });
    RunOnNewHost([&](SimulatedMount& mount) -> Task<Status> {
      for (int index = 0; !file_ || map_.GetMetadataShard(file_).id != shard_.id; ++index) {
        HIVEFS_CO_TRY(co_await mount.MakeDirectory(fmt::format("/{}", index)));
        path_ = fmt::format("/{}/file", index);
        HIVEFS_CO_TRY(co_await mount.WriteFile(path_, ""));
        file_ = HIVEFS_CO_TRY(co_await mount.ResolvePath(path_)).inode;
      }
      co_return co_await mount.WriteFile(path_, old_content_);
    });
  }

  SnapshotId TakeSnapshot() { return Await(RequestSnapshot(cluster_->router(), "snapshot"))->id; }

  Result<std::string> ReadFromSnapshot(SnapshotId snapshot) {
    Result<std::string> content = std::string();
    RunOnNewHost([&](SimulatedMount& mount) -> Task<Status> {
      content = co_await ReadSnapshotInode(mount, snapshot, file_);
      co_return Status();
    });
    return content;
  }

  void ExpectOldContent(SnapshotId snapshot) {
    const Result<std::string> content = ReadFromSnapshot(snapshot);
    ASSERT_OK(content);
    EXPECT_TRUE(*content == old_content_);
  }

  void RestoreAndRecount(const ShardInfo& shard, const DiskImages& backups) {
    RunEpoch();
    RestoreFirstDisks(backups);
    AcceptDataLoss(shard.nodes.front());
    simulator_.RunFor(10s);
    ASSERT_OK(CollectGarbage());
  }

  // Expects one snapshot in `state` that fsck reports, and that a removal ends that.
  void ExpectRemovableSnapshot(SnapshotId snapshot, std::string_view state) {
    ShardRouter& router = cluster_->router();
    const SnapshotSurvey survey = *Await(SurveySnapshots(router, kRootProject, std::nullopt));
    ASSERT_EQ(survey.snapshots.size(), 1);
    EXPECT_EQ(survey.snapshots.front().GetStateName(), state);
    EXPECT_EQ(Await(AuditPool(router, false, [](const auto&) {}))->snapshots.problems.size(), 1);
    ASSERT_OK(Await(router.Call(kControlShard, RemoveSnapshotRequest{snapshot})));
    ASSERT_OK(CollectGarbage());
    EXPECT_THAT(Await(SurveySnapshots(router, kRootProject, std::nullopt))->snapshots,
                testing::IsEmpty());
    ExpectCleanAudit();
  }

  ShardInfo shard_;
  std::string path_;
  InodeId file_;
};

TEST_P(SnapshotLossTest, RecountKeepsTheChunksThatOnlyASnapshotUses) {
  const SnapshotId snapshot = TakeSnapshot();
  RunOnNewHost([&](SimulatedMount& mount) { return mount.Remove(path_); });
  ASSERT_OK(CollectGarbage());
  RestoreAndRecount(shard_, CopyDisks(shard_.nodes));
  ExpectCleanAudit();
  ExpectOldContent(snapshot);
}

TEST_P(SnapshotLossTest, ShardThatHasLostTheCutGivesEioAndNoLiveRows) {
  const DiskImages backups = CopyDisks(shard_.nodes);
  const SnapshotId snapshot = TakeSnapshot();
  RestoreAndRecount(shard_, backups);
  EXPECT_EQ(ReadFromSnapshot(snapshot).status().ToErrno(), EIO);
  ExpectRemovableSnapshot(snapshot, "damaged");
}

TEST_P(SnapshotLossTest, SnapshotThatTheControlGroupHasLostIsListedAndNotDeleted) {
  const DiskImages backups = CopyDisks(map_.control_shard.nodes);
  const SnapshotId snapshot = TakeSnapshot();
  RunOnNewHost([&](SimulatedMount& mount) { return mount.Remove(path_); });
  RestoreAndRecount(map_.control_shard, backups);
  ExpectOldContent(snapshot);
  ExpectRemovableSnapshot(snapshot, "unknown");
}

INSTANTIATE_TEST_SUITE_P(Seeds, SnapshotLossTest, testing::Range<uint64_t>(0, 1));
INSTANTIATE_TEST_SUITE_P(Seeds, DataLossTest, testing::Range<uint64_t>(0, 3));

}  // namespace
}  // namespace hivefs
