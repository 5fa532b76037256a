// Restored disks that could give a group two histories, and groups whose voters have no log left.

#include <gtest/gtest.h>

#include "raft/recovery/history.h"
#include "unit/raft/core_cluster.h"

namespace hivefs {
namespace {

template <uint32_t kVoterCount>
class RaftForkTest : public testing::Test {
 protected:
  RaftForkTest() { cluster_.RunFor(1s); }

  bool WaitForLeader() {
    return cluster_.RunUntil([&] { return cluster_.FindLeader() != 0; }, 5s);
  }

  uint64_t CommitEntries(uint32_t leader, int count) {
    while (count-- > 0) cluster_.ProposeCommand(leader);
    cluster_.RunFor(1s);
    return cluster_.GetCore(leader).commit_index();
  }

  void AssignNodes(std::initializer_list<uint32_t> nodes) {
    for (const uint32_t node : nodes)
      cluster_.SetPlacement(node, {.assigned_nodes = MakeNodeIds(nodes)});
  }

  // Nodes 1 to 4 return to their state before some entries, while node 5 is isolated.
  void RestoreFourDisks(bool is_known_restored) {
    std::map<uint32_t, RaftCoreCluster::DiskImage> backups;
    for (uint32_t node = 1; node <= 4; ++node) backups[node] = cluster_.CopyDisk(node);
    CommitEntries(1, 3);
    cluster_.IsolateNode(5);
    for (auto& [node, backup] : backups) {
      backup.is_known_restored = is_known_restored;
      cluster_.RestartWithDisk(node, backup);
    }
  }

  // Node 1 leads one term twice: before the group grows, and alone after its restore.
  void ForkFirstNode() {
    const RaftCoreCluster::DiskImage backup = cluster_.CopyDisk(1);
    cluster_.RestartNode(1);
    ASSERT_TRUE(cluster_.ChangeVoters({1, 2, 3}));
    CommitEntries(1, 10);
    cluster_.AllowForks();
    cluster_.IsolateNode(1);
    cluster_.RestartWithDisk(1, backup);
    cluster_.RunFor(3s);
    CommitEntries(1, 2);
  }

  RaftCoreCluster cluster_{5, kVoterCount};
};

using RaftSoleVoterForkTest = RaftForkTest<1>;
using RaftThreeVoterForkTest = RaftForkTest<3>;
using RaftFourVoterForkTest = RaftForkTest<4>;
using RaftFiveVoterForkTest = RaftForkTest<5>;

TEST_F(RaftSoleVoterForkTest, RestoredVoterAsksTheAssignedNodes) {
  const RaftCoreCluster::DiskImage backup = cluster_.CopyDisk(1);
  ASSERT_TRUE(cluster_.ChangeVoters({1, 2, 3}));
  const uint64_t index = CommitEntries(1, 3);
  AssignNodes({1, 2, 3});
  cluster_.IsolateNode(1);
  cluster_.RestartWithDisk(1, backup);
  cluster_.RunFor(5s);
  EXPECT_FALSE(cluster_.GetCore(1).IsLeader());
  cluster_.HealLinks();
  EXPECT_TRUE(cluster_.RunUntil([&] { return cluster_.HasApplied(1, index); }));
}

TEST_F(RaftSoleVoterForkTest, VoterWaitsForANodeThatMayHaveANewerMap) {
  cluster_.SetPlacement(1, {.unverified_nodes = MakeNodeIds({2})});
  cluster_.RestartNode(1);
  EXPECT_FALSE(WaitForLeader());
  cluster_.SetPlacement(1, {});
  EXPECT_TRUE(WaitForLeader());
}

TEST_F(RaftSoleVoterForkTest, ForkedVoterStopsAlthoughItsPositionsMatch) {
  ForkFirstNode();
  const RaftPosition last = cluster_.GetCore(1).log().GetLastPosition();
  ASSERT_TRUE(cluster_.GetCore(2).log().Contains(last));
  cluster_.HealLinks();
  cluster_.RunFor(5s);
  ASSERT_TRUE(cluster_.GetCore(1).has_forked());
  EXPECT_EQ(cluster_.GetCore(1).log().GetLastPosition(), last);

  EXPECT_TRUE(cluster_.GetCore(1).WouldConfirmationLoseData());
  ASSERT_TRUE(cluster_.GetCore(1).ConfirmDisk());
  cluster_.ProcessOutput(1);
  const uint64_t index = CommitEntries(cluster_.FindLeader(), 1);
  EXPECT_TRUE(cluster_.RunUntil([&] { return cluster_.HasApplied(1, index); }));
}

TEST_F(RaftSoleVoterForkTest, ForkedLeaderOfALaterTermStopsNoOtherReplica) {
  ForkFirstNode();
  for (int count = 0; count < 5; ++count) {
    cluster_.RestartNode(1);
    cluster_.RunFor(1s);
  }
  ASSERT_EQ(cluster_.FindLeader(), 1U);
  cluster_.HealLinks();
  cluster_.GetCore(1).ProposeMembership(MakeNodeIds({1}), MakeNodeIds({2, 3}));
  cluster_.ProcessOutput(1);
  cluster_.RunFor(5s);
  EXPECT_TRUE(cluster_.GetCore(1).has_forked());
  EXPECT_FALSE(cluster_.GetCore(2).has_forked() || cluster_.GetCore(3).has_forked());
  EXPECT_GT(cluster_.FindLeader(), 1U);
}

TEST_F(RaftFiveVoterForkTest, FourRecognizedRestoredDisksWaitForTheFifth) {
  RestoreFourDisks(/*is_known_restored=*/true);
  EXPECT_FALSE(WaitForLeader());
  cluster_.HealLinks();
  ASSERT_TRUE(WaitForLeader());
  EXPECT_EQ(cluster_.FindLeader(), 5U);
}

TEST_F(RaftFiveVoterForkTest, OneRecognizedRestoredDiskCountsInAnEnlargedQuorum) {
  RaftCoreCluster::DiskImage backup = cluster_.CopyDisk(1);
  backup.is_known_restored = true;
  CommitEntries(1, 3);
  cluster_.CrashNode(5);
  for (const uint32_t node : {2, 3, 4}) cluster_.RestartNode(node);
  cluster_.RestartWithDisk(1, backup);
  EXPECT_TRUE(WaitForLeader());
}

TEST_F(RaftFiveVoterForkTest, OnlyCurrentReplicaKeepsItsLogAfterFourUnrecognizedRestores) {
  cluster_.AllowForks();
  RestoreFourDisks(/*is_known_restored=*/false);
  const RaftPosition last = cluster_.GetCore(5).log().GetLastPosition();
  ASSERT_TRUE(WaitForLeader());
  const uint32_t leader = cluster_.FindLeader();
  CommitEntries(leader, 10);
  cluster_.TrimLog(leader);
  cluster_.HealLinks();
  cluster_.RunFor(5s);
  EXPECT_TRUE(cluster_.GetCore(5).has_forked());
  EXPECT_EQ(cluster_.GetCore(5).log().GetLastPosition(), last);
}

TEST_F(RaftThreeVoterForkTest, ReplicaThatReturnsAfterAnAcceptedLossIsRebuilt) {
  cluster_.AllowForks();
  RaftCoreCluster::DiskImage damaged_disk = cluster_.CopyDisk(2);
  damaged_disk.state.hard_state.disk_condition = RaftDiskCondition::kDamaged;
  cluster_.IsolateNode(3);
  CommitEntries(1, 3);
  cluster_.CrashNode(1);
  cluster_.RestartWithDisk(2, damaged_disk);
  cluster_.HealLinks();
  cluster_.RunFor(1s);
  ASSERT_TRUE(cluster_.GetCore(2).ConfirmDisk());
  cluster_.ProcessOutput(2);
  ASSERT_TRUE(WaitForLeader());
  const uint64_t index = CommitEntries(cluster_.FindLeader(), 10);
  cluster_.TrimLog(cluster_.FindLeader());
  cluster_.StartNode(1);
  ASSERT_TRUE(cluster_.RunUntil([&] { return cluster_.HasApplied(1, index); }));
  EXPECT_EQ(cluster_.CopyDisk(1).applied.history.value_or(RaftHistory()),
            cluster_.CopyDisk(3).applied.history.value_or(RaftHistory()));
  EXPECT_EQ(cluster_.counters().installed_snapshot_count, 1U);
}

TEST(RaftHistoryTest, CommonPositionPrecedesTheFirstTermThatOneLogLacks) {
  const RaftHistory local{{{2, 2}, 1}, {{3, 10}, 2}, {{4, 12}, 3}};
  const auto find_position = [&](RaftPosition committed, uint64_t leader_term_start_index) {
    return FindRaftCommonPosition(local, committed, {local[0], {{9, leader_term_start_index}, 4}});
  };
  EXPECT_EQ(find_position({4, 13}, 10), (RaftPosition{2, 9}));
  EXPECT_EQ(find_position({4, 13}, 15), (RaftPosition{2, 9}));
  EXPECT_EQ(find_position({4, 13}, 7), (RaftPosition{2, 6}));
  EXPECT_EQ(find_position({2, 5}, 7), (RaftPosition{2, 5}));
  EXPECT_FALSE(FindRaftCommonPosition(local, {4, 13}, {{{2, 2}, 5}, {{9, 10}, 4}}));
}

TEST_F(RaftThreeVoterForkTest, ReplicaThatMissedMoreTermsThanTheHistoryHoldsCatchesUp) {
  cluster_.CrashNode(3);
  for (size_t count = 0; count < 2 * kRaftHistoryTermCount; ++count) {
    const uint32_t leader = cluster_.FindLeader();
    ASSERT_TRUE(cluster_.GetCore(leader).StartLeadershipTransfer({3 - leader}).ok());
    cluster_.RunFor(500ms);
  }
  EXPECT_EQ(cluster_.CopyDisk(1).applied.history->size(), kRaftHistoryTermCount);
  const uint64_t index = cluster_.GetCommittedIndex();
  cluster_.StartNode(3);
  EXPECT_TRUE(cluster_.RunUntil([&] { return cluster_.HasApplied(3, index); }));
}

// Release 0.1.0 committed the removal of node 4 on nodes 1 and 2 alone.
TEST_F(RaftFourVoterForkTest, LogsOfAnEarlierReleaseFormNoEnlargedQuorum) {
  cluster_.AllowForks();
  cluster_.CrashNode(1);
  for (const uint32_t node : {2, 3, 4}) {
    RaftCoreCluster::DiskImage disk = cluster_.CopyDisk(node);
    disk.applied.history.reset();
    cluster_.RestartWithDisk(node, disk);
  }
  EXPECT_FALSE(WaitForLeader());
}

TEST_F(RaftThreeVoterForkTest, MovedGroupWithoutLogsIsFoundedOnceTheLossIsAccepted) {
  ASSERT_TRUE(cluster_.ChangeVoters({4, 5}));
  cluster_.AllowForks();
  for (const uint32_t node : {1, 2, 3}) cluster_.CrashNode(node);
  AssignNodes({4, 5});
  for (const uint32_t node : {4, 5})
    cluster_.RestartWithDisk(node, RaftCoreCluster::MakeEmptyDisk());
  EXPECT_FALSE(WaitForLeader());
  EXPECT_FALSE(cluster_.GetCore(5).ConfirmDisk());
  EXPECT_TRUE(cluster_.GetCore(4).GetStatus().has_lost_majority);
  ASSERT_TRUE(cluster_.GetCore(4).ConfirmDisk());
  EXPECT_TRUE(cluster_.ChangeVoters({4, 5}));
}

TEST_F(RaftSoleVoterForkTest, LearnerContinuesTheGroupIfItsVoterLosesItsDiskDuringAMove) {
  ASSERT_TRUE(cluster_.ChangeMembers({MakeNodeIds({1}), MakeNodeIds({2})}));
  const uint64_t index = CommitEntries(1, 3);
  AssignNodes({2, 1});
  cluster_.RestartWithDisk(1, RaftCoreCluster::MakeEmptyDisk());
  EXPECT_FALSE(WaitForLeader());
  EXPECT_TRUE(cluster_.GetCore(2).WouldConfirmationLoseData());
  ASSERT_TRUE(cluster_.GetCore(2).ConfirmDisk());
  ASSERT_TRUE(cluster_.ChangeVoters({2}));
  EXPECT_GT(cluster_.GetCore(2).commit_index(), index);
}

}  // namespace
}  // namespace hivefs
