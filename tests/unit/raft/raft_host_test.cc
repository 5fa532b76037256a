#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "protocol/shard_split.h"
#include "raft/rpc.h"
#include "raft/store_keys.h"
#include "simulation/simulation_test.h"
#include "unit/raft/core_cluster.h"
#include "unit/raft/counter_service.h"
#include "unit/raft/raft_cluster.h"

namespace hivefs {
namespace {

constexpr ShardId kShard{1};

class RaftHostTest : public SimulationTest {
 protected:
  void StartCluster(const RaftTestClusterOptions& options = {}) {
    cluster_ = std::make_unique<RaftTestCluster>(
        simulator_, options, [this](SimulatedProcess& process, Replica& replica) {
          return std::make_unique<CounterService>(process, replica, history_);
        });
    simulator_.RunFor(1s);
  }

  bool WaitForIncrements(uint64_t count, Duration timeout = 10s) {
    const uint64_t expected_value = shard_.confirmed_value + count;
    return simulator_.RunUntil([&] { return shard_.confirmed_value >= expected_value; }, timeout);
  }

  void ExpectCatchUp(uint32_t node) {
    const uint64_t index = shard_.checksums_by_index.rbegin()->first;
    simulator_.RunFor(2s);
    EXPECT_GT(cluster_->GetStatus(node).applied_index, index);
  }

  // Commits on node 1 and `current_node`, then stops the latter and restores node 1.
  void ExpectStallAfterRestore(const SimulatedDiskImage& backup, uint32_t current_node,
                               uint32_t lagging_node) {
    GetProcess(lagging_node).Pause();
    ASSERT_TRUE(WaitForIncrements(300));
    GetProcess(current_node).CutPower();
    GetProcess(1).CutPower();
    GetDisk(1).RestoreSnapshot(backup);
    cluster_->StartNode(1);
    GetProcess(lagging_node).Resume();
    EXPECT_FALSE(WaitForIncrements(1));
    EXPECT_EQ(cluster_->GetStatus(1).awaited_nodes, MakeNodeIds({current_node}));
    cluster_->StartNode(current_node);
    EXPECT_TRUE(WaitForIncrements(10));
  }

  Result<uint64_t> ConfirmDisk(uint32_t node, bool accept_data_loss = false) {
    const auto confirm_disk = [&](RaftHost& host) {
      return host.ConfirmDisk(accept_data_loss, {});
    };
    return HIVEFS_TRY(cluster_->CallHost(node, confirm_disk)).replica_count;
  }

  Status OpenGroup(uint32_t node, ShardId shard) {
    return cluster_->CallHost(node, [&](RaftHost& host) {
      return host.OpenGroup(shard, {}, cluster_->MakeFactory(node));
    });
  }

  Status ChangeVoters(uint32_t leader, const std::vector<NodeId>& voters) {
    return cluster_->CallHost(leader, [&](RaftHost& host) {
      return host.ChangeMembership(kShard, voters, {}, GetTime() + 5s);
    });
  }

  void FailSyncs(uint32_t node, std::string_view directory, int error_number) {
    GetDisk(node).options().inject_error = [=](SimulatedFileOperation operation,
                                               const std::string& path) {
      return operation == SimulatedFileOperation::kSync && path.starts_with(directory)
                 ? error_number
                 : 0;
    };
  }

  SimulatedProcess& GetProcess(uint32_t node) { return cluster_->GetProcess(node); }
  SimulatedDisk& GetDisk(uint32_t node) { return GetProcess(node).disk(); }
  RaftHostStatistics GetStatistics(uint32_t node) {
    return cluster_->FindHost(node)->GetStatistics();
  }

  CounterHistory history_;
  CounterHistory::Shard& shard_ = history_.shards[kShard];
  std::unique_ptr<RaftTestCluster> cluster_;
};

TEST_F(RaftHostTest, ReplicasStopAtAnUndecodableEntryAndResumeAfterAnUpgrade) {
  StartCluster();
  ASSERT_TRUE(WaitForIncrements(10));
  const uint32_t leader = cluster_->GetStatus(1).leader.value;
  const std::vector<uint32_t> followers = {(leader % 3) + 1, ((leader + 1) % 3) + 1};
  history_.outdated_processes.insert(GetProcess(followers[0]).name());
  EXPECT_TRUE(WaitForIncrements(10));
  history_.outdated_processes.insert(GetProcess(followers[1]).name());
  simulator_.RunFor(10s);
  for (const uint32_t node : followers) {
    EXPECT_TRUE(cluster_->GetStatus(node).has_undecodable_entry);
    GetProcess(node).CutPower();
    history_.outdated_processes.erase(GetProcess(node).name());
    cluster_->StartNode(node);
  }
  EXPECT_TRUE(WaitForIncrements(10));
  for (const uint32_t node : followers) ExpectCatchUp(node);
}

TEST_F(RaftHostTest, GroupServesOnceAMajorityIsUpgradedPastAnUndecodableEntry) {
  StartCluster();
  ASSERT_TRUE(WaitForIncrements(10));
  for (const uint32_t node : {1, 2, 3}) history_.outdated_processes.insert(GetProcess(node).name());
  simulator_.RunFor(5s);
  // The first leader is the last to be upgraded.
  for (const uint32_t node : {3, 2, 1}) {
    GetProcess(node).Kill();
    history_.outdated_processes.erase(GetProcess(node).name());
    cluster_->StartNode(node);
    EXPECT_EQ(WaitForIncrements(100), node != 3) << "after node " << node;
    EXPECT_FALSE(cluster_->GetStatus(node).is_recovering) << "node " << node;
  }
  ExpectCatchUp(1);
}

// A vote needs a write to the log, so the stopped replica's writer must keep running.
TEST_F(RaftHostTest, AReplicaStillVotesAfterAnUndecodableEntry) {
  StartCluster();
  ASSERT_TRUE(WaitForIncrements(10));
  const uint32_t leader = cluster_->GetStatus(1).leader.value;
  const uint32_t stopped_node = (leader % 3) + 1;
  const uint32_t candidate = (stopped_node % 3) + 1;
  history_.outdated_processes.insert(GetProcess(stopped_node).name());
  ASSERT_TRUE(WaitForIncrements(10));
  simulator_.RunFor(2s);
  ASSERT_TRUE(cluster_->GetStatus(stopped_node).has_undecodable_entry);
  GetProcess(leader).Kill();
  const TimePoint deadline = GetTime() + 10s;
  while (cluster_->GetStatus(candidate).leader.value != candidate && GetTime() < deadline) {
    simulator_.RunFor(10ms);
  }
  EXPECT_EQ(cluster_->GetStatus(candidate).leader.value, candidate);
}

TEST_F(RaftHostTest, AReturningPeerEndsTheLongerTimeoutOfASolePeer) {
  StartCluster();
  ASSERT_TRUE(WaitForIncrements(10));
  const uint32_t leader = cluster_->GetStatus(1).leader.value;
  const uint32_t follower_id = (leader % 3) + 1;
  SimulatedProcess& follower = GetProcess(follower_id);
  follower.Pause();
  simulator_.RunFor(3s);
  // The other follower learns of heartbeats that it has missed, so only a timeout ends its wait.
  simulator_.fabric().BlockRelays();
  simulator_.fabric().Partition({GetProcess(leader).name()},
                                {GetProcess((follower_id % 3) + 1).name()});
  follower.Resume();
  simulator_.RunFor(600ms);
  GetProcess(leader).Pause();
  simulator_.RunFor(3s);
  EXPECT_THAT(cluster_->GetStatus(follower_id).leader.value,
              testing::AllOf(testing::Ne(0), testing::Ne(leader)));
  EXPECT_TRUE(WaitForIncrements(10));
}

TEST_F(RaftHostTest, ElectsPreferredLeaders) {
  StartCluster({.node_count = 5, .shard_count = 20});
  for (uint32_t shard = 1; shard <= 20; ++shard) {
    EXPECT_EQ(history_.shards[{shard}].leader_name, GetProcess(1 + ((shard - 1) % 5)).name());
  }
}

TEST_F(RaftHostTest, GroupsShareSyncs) {
  history_.request_interval = 10ms;
  StartCluster({.shard_count = 50});
  EXPECT_LT(GetStatistics(1).log_sync_count * 3, GetStatistics(1).applied_entry_count);
}

TEST_F(RaftHostTest, IdleGroupsCauseNoEvents) {
  history_.is_load_enabled = false;
  history_.request_interval = 1000h;
  StartCluster({.shard_count = 1300});
  simulator_.RunFor(2s);
  const uint64_t event_count = simulator_.scheduler().event_count();
  simulator_.RunFor(1s);
  EXPECT_LT(simulator_.scheduler().event_count() - event_count, 1300U);
  EXPECT_EQ(GetStatistics(1).election_count, 434U);
}

TEST_F(RaftHostTest, ReplacesKilledLeader) {
  StartCluster();
  GetProcess(1).Kill();
  EXPECT_TRUE(WaitForIncrements(1, 600ms));
  cluster_->StartNode(1);
  ExpectCatchUp(1);
}

TEST_F(RaftHostTest, ReplacesPausedLeader) {
  StartCluster();
  GetProcess(1).Pause();
  EXPECT_TRUE(WaitForIncrements(1, 1200ms));
  GetProcess(1).Resume();
  ExpectCatchUp(1);
}

TEST_F(RaftHostTest, StalledConnectionsOfRunningLeaderCauseElectionOnlyIfTheyLast) {
  StartCluster({.node_count = 4});
  const uint64_t term = cluster_->GetStatus(1).term;
  const auto stall_connections = [this] {
    simulator_.fabric().BlockRelays();
    for (const uint32_t node : {2, 3}) {
      simulator_.fabric().BlockLink(GetProcess(1).name(), GetProcess(node).name());
    }
  };
  stall_connections();
  simulator_.RunFor(2s);
  simulator_.fabric().HealAll();
  EXPECT_TRUE(WaitForIncrements(10));
  EXPECT_EQ(cluster_->GetStatus(2).term, term);
  stall_connections();
  simulator_.RunFor(2600ms);
  EXPECT_GT(cluster_->GetStatus(2).term, term);
}

TEST_F(RaftHostTest, WitnessesDoNotDelayReplacementOfPausedLeader) {
  StartCluster({.node_count = 8});
  GetProcess(1).Pause();
  EXPECT_TRUE(WaitForIncrements(1, 1200ms));
}

TEST_F(RaftHostTest, ThreeVotersWithSlowDisksElectALeader) {
  StartCluster({.node_count = 4, .voter_count = 4});
  for (const uint32_t node : {2, 3, 4})
    GetDisk(node).options().sync_latency = {.minimum = 1s, .maximum = 3s};
  GetProcess(1).Kill();
  simulator_.RunFor(1s);
  EXPECT_TRUE(WaitForIncrements(1, 2min));
}

// Node N leads shard N, and is linked to nodes N - 2 to N + 2.
class RaftLargePoolTest : public RaftHostTest {
 protected:
  static constexpr uint32_t kNodeCount = 64;

  void StartLargeCluster() {
    history_.request_interval = 1s;
    StartCluster({.node_count = kNodeCount, .shard_count = kNodeCount, .opens_all_shards = false});
    simulator_.RunFor(15s);
  }

  // Replaces the process of `node` with one that knows no other node, and returns the number of
  // heartbeats that it receives in `duration`.
  uint64_t CountHeartbeats(uint32_t node, Duration duration) {
    uint64_t count = 0;
    SimulatedProcess& process = GetProcess(node);
    process.Kill();
    simulator_.Run(process.Submit([&]() -> Task<> {
      RpcEndpoint& endpoint = process.Own(RpcEndpoint::Create(process));
      process.Own(endpoint.Serve<RaftNodeHeartbeatRequest>(
          ShardId{}, [&](const Identity&, const RaftNodeHeartbeatRequest&) {
            ++count;
            return MakeReadyFuture(Result<EmptyReply>(EmptyReply{}));
          }));
      HIVEFS_CHECK(endpoint.Listen(process.name() + ":1").ok());
      co_return;
    }));
    simulator_.RunFor(duration);
    process.Kill();
    return count;
  }
};

TEST_F(RaftLargePoolTest, HeartbeatsGoToLinkedNodesAndFewOthers) {
  StartLargeCluster();
  // Four linked nodes and about two others send in each of 25 intervals.
  EXPECT_THAT(CountHeartbeats(30, 5s), testing::AllOf(testing::Ge(90), testing::Le(200)));
}

TEST_F(RaftLargePoolTest, ReplacesPausedLeadersOfNewLinks) {
  StartLargeCluster();
  ASSERT_OK(simulator_.Run(GetProcess(40).Submit(
      [&] { return cluster_->OpenGroup(40, *cluster_->FindHost(40), kShard); })));
  ASSERT_OK(ChangeVoters(1, MakeNodeIds({1, 2, 40})));
  simulator_.RunFor(15s);
  // Nodes 2 and 40 have no link before the election.
  GetProcess(1).Pause();
  simulator_.RunFor(1200ms);
  const RaftReplicaStatus status = cluster_->GetStatus(40);
  EXPECT_THAT(status.leader.value, testing::AnyOf(2, 40));
  GetProcess(1).Resume();
  simulator_.RunFor(30s);
  EXPECT_EQ(cluster_->GetStatus(1).term, status.term);
  GetProcess(status.leader.value).Pause();
  simulator_.RunFor(1200ms);
  EXPECT_THAT(cluster_->GetStatus(1).leader.value, testing::AnyOf(1, 42 - status.leader.value));
}

TEST_F(RaftLargePoolTest, RestoredNodeWithoutLinksHearsALaterNodeWithinASecond) {
  StartCluster({.node_count = kNodeCount, .shard_count = 0});
  simulator_.RunFor(15s);
  EXPECT_GT(CountHeartbeats(30, 1s), 0);
  // The oldest node hears from every other one.
  EXPECT_GE(CountHeartbeats(1, 1s), 3 * (kNodeCount - 2));
}

TEST_F(RaftHostTest, SlowDisksAndPauseOfAllNodesCauseNoElection) {
  StartCluster();
  const uint64_t term = cluster_->GetStatus(1).term;
  for (const uint32_t node : {1, 2, 3}) GetProcess(node).Pause();
  simulator_.RunFor(5s);
  for (const uint32_t node : {1, 2, 3}) {
    GetProcess(node).Resume();
    GetDisk(node).options().sync_latency = {.minimum = 1s, .maximum = 3s};
  }
  EXPECT_TRUE(WaitForIncrements(10, 2min));
  EXPECT_EQ(cluster_->GetStatus(1).term, term);
  // An election also succeeds on such disks.
  GetProcess(1).Kill();
  EXPECT_TRUE(WaitForIncrements(1, 2min));
}

TEST_F(RaftHostTest, RollingRestartFailsNoProposal) {
  StartCluster({.shard_count = 3});
  for (const uint32_t node : {1, 2, 3}) {
    cluster_->CallHost(node, [](RaftHost& host) { return host.TransferAllLeaderships(); });
    cluster_->CallHost(node, [](RaftHost& host) { return host.Stop(); });
    GetProcess(node).Kill();
    EXPECT_TRUE(WaitForIncrements(1, 100ms));
    cluster_->StartNode(node);
    ExpectCatchUp(node);
  }
  for (const auto& [id, shard] : history_.shards) EXPECT_EQ(shard.unknown_outcome_count, 0U);
}

TEST_F(RaftHostTest, LogStaysBoundedAndLaggingFollowerGetsSnapshot) {
  StartCluster();
  GetProcess(3).CutPower();
  ASSERT_TRUE(WaitForIncrements(1000, 1min));
  const RaftHostOptions options = RaftTestClusterOptions().host;
  EXPECT_GT(GetStatistics(1).log_written_bytes, 10 * options.checkpoint_bytes);
  EXPECT_LE(GetStatistics(1).log_disk_bytes, 2 * options.checkpoint_bytes);
  cluster_->StartNode(3);
  ExpectCatchUp(3);
  EXPECT_EQ(GetStatistics(3).installed_snapshot_count, 1U);
  EXPECT_OK(cluster_->CallHost(1, [](RaftHost& host) { return host.CompactLog(); }));
  EXPECT_LE(GetStatistics(1).log_disk_bytes, 3 * options.segment_bytes);
}

TEST_F(RaftHostTest, SnapshotResumesAfterConnectionResets) {
  RaftTestClusterOptions options;
  options.host.snapshot_page_bytes = 1;
  StartCluster(options);
  GetProcess(3).Kill();
  ASSERT_TRUE(WaitForIncrements(200));
  // The 51 pages need 2 s, so only a resumed transfer can finish.
  simulator_.fabric().latency() = {.minimum = 20ms, .maximum = 20ms};
  cluster_->StartNode(3);
  for (int reset = 0; reset < 8; ++reset) {
    simulator_.RunFor(1300ms);
    simulator_.fabric().ResetConnections(GetProcess(3).name());
  }
  EXPECT_EQ(GetStatistics(3).installed_snapshot_count, 1U);
}

TEST_F(RaftHostTest, ShortSnapshotIsWithheldAlthoughTheDigestRequestIsInterrupted) {
  StartCluster();
  GetProcess(3).Kill();
  ASSERT_TRUE(WaitForIncrements(200));
  history_.is_load_enabled = false;
  simulator_.RunFor(1s);
  GetDisk(1).options().is_scan_short = [](std::string_view) { return true; };
  const uint64_t marker_index = cluster_->GetStatus(1).last_index + 1;
  simulator_.fabric().latency() = {.minimum = 20ms, .maximum = 20ms};
  cluster_->StartNode(3);
  for (int step = 0; cluster_->GetStatus(1).applied_index < marker_index; ++step) {
    ASSERT_LT(step, 1000);
    simulator_.RunFor(5ms);
  }
  simulator_.RunFor(5ms);
  simulator_.fabric().ResetConnections(GetProcess(2).name());
  simulator_.RunFor(5s);
  EXPECT_EQ(GetStatistics(3).installed_snapshot_count, 0U);
  EXPECT_TRUE(cluster_->GetStatus(1).has_diverged);
}

TEST_F(RaftHostTest, FollowerCatchesUpAlthoughTheLogOutgrowsItsLimitDuringTheSnapshot) {
  RaftTestClusterOptions options;
  options.host.snapshot_page_bytes = 1;
  options.host.retained_entry_bytes = options.host.max_group_entry_bytes = 2 * kKiB;
  StartCluster(options);
  GetProcess(3).Kill();
  ASSERT_TRUE(WaitForIncrements(200));
  // The 51 pages need 2 s, in which the log grows by about 5 KiB.
  simulator_.fabric().latency() = {.minimum = 20ms, .maximum = 20ms};
  cluster_->StartNode(3);
  simulator_.RunFor(15s);
  EXPECT_EQ(GetStatistics(3).installed_snapshot_count, 1U);
  ExpectCatchUp(3);
}

TEST_F(RaftHostTest, LogWorksOnFullDisk) {
  history_.is_load_enabled = false;
  StartCluster();
  for (const uint32_t node : {1, 2, 3}) {
    GetDisk(node).options().stores_take_space = false;  // Only the log cannot grow.
    GetDisk(node).options().capacity_bytes = GetDisk(node).GetUsedBytes();
  }
  history_.is_load_enabled = true;
  EXPECT_TRUE(WaitForIncrements(300));
  EXPECT_EQ(GetStatistics(1).log_disk_bytes, 2 * RaftTestClusterOptions().host.segment_bytes);
}

TEST_F(RaftHostTest, FailedLogSyncEndsProcess) {
  StartCluster();
  FailSyncs(1, RaftTestCluster::kLogDirectory, EIO);
  EXPECT_TRUE(WaitForIncrements(10));
  EXPECT_THAT(GetProcess(1).exit_error().message(), testing::HasSubstr("Raft log"));
}

TEST_F(RaftHostTest, EntryCommitsOnlyWithMajorityOfAttachments) {
  StartCluster();
  FailSyncs(3, CounterService::kAttachmentDirectory, ENOSPC);
  ExpectCatchUp(3);
  EXPECT_GT(GetStatistics(3).omitted_attachment_count, 0U);
  FailSyncs(2, CounterService::kAttachmentDirectory, ENOSPC);
  EXPECT_FALSE(WaitForIncrements(20));
  GetDisk(2).options().inject_error = nullptr;
  EXPECT_TRUE(WaitForIncrements(20));
}

// A known issue: the log outgrows `catch_up_entry_bytes` during each snapshot.
// The log grows by many times its memory during a snapshot.
class RaftLongSnapshotTest : public RaftHostTest {
 protected:
  RaftLongSnapshotTest() {
    RaftTestClusterOptions options;
    options.host.retained_entry_bytes = 2 * kKiB;
    options.host.max_group_entry_bytes = options.host.catch_up_entry_bytes = 2 * kKiB;
    options.host.snapshot_page_bytes = 1;
    StartCluster(options);
    GetProcess(3).Kill();
    EXPECT_TRUE(WaitForIncrements(300));
    simulator_.fabric().latency() = {.minimum = 20ms, .maximum = 20ms};
    cluster_->StartNode(3);
  }

  bool HasSpillFile() {
    return std::ranges::any_of(GetDisk(1).ListFiles(),
                               [](const std::string& path) { return path.ends_with(".spill"); });
  }
};

TEST_F(RaftLongSnapshotTest, OneSnapshotSufficesUnderLoad) {
  ASSERT_TRUE(simulator_.RunUntil([&] { return HasSpillFile(); }));
  simulator_.RunFor(30s);
  EXPECT_EQ(GetStatistics(3).installed_snapshot_count, 1U);
  ExpectCatchUp(3);
  EXPECT_FALSE(HasSpillFile());
}

TEST_F(RaftLongSnapshotTest, FailedSpillCostsAnotherSnapshot) {
  bool has_failed = false;
  GetDisk(1).options().inject_error = [&](auto operation, const std::string& path) {
    const bool fails = operation == SimulatedFileOperation::kWrite && path.ends_with(".spill");
    return fails && !std::exchange(has_failed, true) ? EIO : 0;
  };
  simulator_.RunFor(30s);
  ExpectCatchUp(3);
  EXPECT_EQ(GetStatistics(3).installed_snapshot_count, 2U);
  GetDisk(1).options().inject_error = nullptr;
}

TEST_F(RaftHostTest, RemovedReplicaRejoins) {
  StartCluster({.node_count = 4});
  EXPECT_EQ(ChangeVoters(2, MakeNodeIds({1, 2, 4})).code(), ErrorCode::kNotLeader);
  EXPECT_EQ(ChangeVoters(1, {}).code(), ErrorCode::kInvalidArgument);
  ASSERT_OK(ChangeVoters(1, MakeNodeIds({1, 2, 4})));
  ASSERT_OK(cluster_->CallHost(3, [](RaftHost& host) { return host.RemoveGroup(kShard); }));
  EXPECT_TRUE(cluster_->FindHost(3)->ListStoredGroups().empty());
  const auto open_group = [&](RaftHost& host) { return cluster_->OpenGroup(3, host, kShard); };
  ASSERT_OK(cluster_->CallHost(3, open_group));
  EXPECT_EQ(cluster_->CallHost(3, open_group).code(), ErrorCode::kAlreadyExists);
  EXPECT_TRUE(cluster_->GetStatus(3).voters.empty());
  ASSERT_OK(ChangeVoters(1, MakeNodeIds({1, 3, 4})));
  ExpectCatchUp(3);
}

TEST_F(RaftHostTest, NodeStoresOneReplicaForEachHash) {
  StartCluster();
  const std::array<ShardId, 2> children = GetChildShards(kShard);
  EXPECT_EQ(OpenGroup(3, children[0]).code(), ErrorCode::kFailedPrecondition);
  cluster_->SplitShards();
  cluster_->CallHost(3, [&](RaftHost& host) { return cluster_->CloneReplicas(3, host); });
  EXPECT_THAT(cluster_->FindHost(3)->ListStoredGroups(), testing::ElementsAreArray(children));
  for (const ShardId child : children)
    ASSERT_OK(cluster_->CallHost(3, [&](RaftHost& host) { return host.RemoveGroup(child); }));
  GetProcess(3).CutPower();
  cluster_->StartNode(3);
  EXPECT_EQ(OpenGroup(3, kShard).code(), ErrorCode::kFailedPrecondition);
}

TEST_F(RaftHostTest, ChildInheritsTheTombstoneOfItsParent) {
  StartCluster({.node_count = 4});
  ASSERT_OK(ChangeVoters(1, MakeNodeIds({1, 2, 4})));
  const uint64_t term = cluster_->GetStatus(3).term;
  ASSERT_OK(cluster_->CallHost(3, [](RaftHost& host) { return host.RemoveGroup(kShard); }));
  const ShardId grandchild = GetChildShards(GetChildShards(kShard)[0])[1];
  ASSERT_OK(OpenGroup(3, grandchild));
  EXPECT_EQ(cluster_->GetStatus(3, grandchild).term, term);
}

TEST_F(RaftHostTest, H17RestoredDiskWaitsForOnlyOtherCurrentNode) {
  StartCluster();
  ExpectStallAfterRestore(GetDisk(1).TakeSnapshot(), /*current_node=*/2, /*lagging_node=*/3);
}

TEST_F(RaftHostTest, H18RestoredDiskWaitsForVoterOfNewerMembership) {
  StartCluster({.node_count = 5});
  const SimulatedDiskImage backup = GetDisk(1).TakeSnapshot();
  ASSERT_OK(ChangeVoters(1, MakeNodeIds({1, 4, 5})));
  ExpectStallAfterRestore(backup, /*current_node=*/4, /*lagging_node=*/5);
}

TEST_F(RaftHostTest, ConfirmDiskAcceptsTornTail) {
  StartCluster();
  GetProcess(3).Kill();
  for (int cut = 0; cut < 20; ++cut) {
    const uint64_t written_bytes = GetDisk(2).counts().written_bytes;
    ASSERT_TRUE(
        simulator_.RunUntil([&] { return GetDisk(2).counts().written_bytes > written_bytes; }));
    GetProcess(2).CutPower();
    cluster_->StartNode(2);
    EXPECT_FALSE(WaitForIncrements(5, 3s));
    EXPECT_EQ(cluster_->GetStatus(2).awaited_nodes, MakeNodeIds({3}));
    EXPECT_EQ(*ConfirmDisk(2), 1U);
    EXPECT_TRUE(WaitForIncrements(5));
  }
  EXPECT_GT(GetDisk(2).counts().losses.torn_block_count, 0U);
}

TEST_F(RaftHostTest, ConfirmDiskRefusesEmptyDisk) {
  StartCluster();
  GetProcess(3).Kill();
  GetProcess(2).Kill();
  GetDisk(2).Wipe();
  cluster_->StartNode(2);
  simulator_.RunFor(3s);
  EXPECT_EQ(ConfirmDisk(2).status().code(), ErrorCode::kFailedPrecondition);
  EXPECT_OK(ConfirmDisk(2, /*accept_data_loss=*/true));
  EXPECT_TRUE(WaitForIncrements(5));
}

TEST_F(RaftHostTest, DamagedLogIsRecognizedAndRecoversFromPeers) {
  StartCluster({.host = {.segment_bytes = kMiB}});
  GetProcess(3).Kill();
  GetProcess(2).Kill();
  for (const std::string& path : GetDisk(2).ListFiles()) {
    if (path.starts_with(RaftTestCluster::kLogDirectory))
      GetDisk(2).FlipBit(path, (10 * kDiskBlockSize) + 40);
  }
  cluster_->StartNode(2);
  EXPECT_EQ(ConfirmDisk(2).status().code(), ErrorCode::kFailedPrecondition);
  cluster_->StartNode(3);
  ExpectCatchUp(2);
}

TEST_F(RaftHostTest, SoleVoterTellsDamageToItsLastFramesFromATornWrite) {
  history_.min_attachment_copy_count = 1;
  StartCluster({.node_count = 1, .voter_count = 1, .host = {.segment_bytes = 16 * kMiB}});
  for (int cut = 0; cut < 20; ++cut) {
    const uint64_t written_bytes = GetDisk(1).counts().written_bytes;
    ASSERT_TRUE(
        simulator_.RunUntil([&] { return GetDisk(1).counts().written_bytes > written_bytes; }));
    GetProcess(1).CutPower();
    cluster_->StartNode(1);
    ASSERT_TRUE(WaitForIncrements(20));
  }
  const uint64_t frame_count = GetStatistics(1).log_sync_count;
  GetProcess(1).Kill();
  for (const std::string& path : GetDisk(1).ListFiles()) {
    if (path.find("segment-") == std::string::npos) continue;
    for (uint64_t frame = frame_count - 3; frame < frame_count; ++frame)
      GetDisk(1).FlipBit(path, (frame * kDiskBlockSize) + 16);
  }
  cluster_->StartNode(1);
  EXPECT_FALSE(WaitForIncrements(1, 3s));
  EXPECT_TRUE(cluster_->GetStatus(1).has_lost_majority);
}

TEST_F(RaftHostTest, RefusesNewerFormat) {
  StartCluster();
  GetProcess(3).Kill();
  {
    const auto store = TakeValue(GetDisk(3).OpenKeyValueStore("/store"));
    store->Write(
        {.values = {{MakeRaftKey(RaftKeyType::kLogAnchor), MakeKey(kRaftFormatVersion + 1)}}});
    ASSERT_OK(Await(store->Flush()));
  }
  const uint64_t written_bytes = GetDisk(3).counts().written_bytes;
  cluster_->StartNode(3);
  simulator_.RunFor(1s);
  EXPECT_EQ(cluster_->GetStartError(3).code(), ErrorCode::kUnsupportedVersion);
  EXPECT_EQ(GetDisk(3).counts().written_bytes, written_bytes);
}

}  // namespace
}  // namespace hivefs
