#include <gtest/gtest.h>

#include "unit/raft/core_cluster.h"

namespace hivefs {
namespace {

// The replica that one of three initial voters opens after it has lost its store.
RaftCoreCluster::DiskImage MakeDamagedInitialDisk(uint32_t node) {
  RaftCoreCluster::DiskImage disk = RaftCoreCluster(3, 3).CopyDisk(node);
  disk.state.hard_state.disk_condition = RaftDiskCondition::kDamaged;
  return disk;
}

// Nodes 1 to 3 vote and node 1 leads. Nodes 4 and 5 can join.
class RaftRestartRuleTest : public testing::Test {
 protected:
  RaftRestartRuleTest() { cluster_.RunFor(1s); }

  // Commits an entry on nodes 1 and 2 only, stops node 1 and gives node 2 `disk`.
  void ExpectStallUntilLastCopyReturns(RaftCoreCluster::DiskImage disk) {
    cluster_.IsolateNode(3);
    const uint64_t index = cluster_.ProposeCommand(1);
    cluster_.DrainEvents();
    ASSERT_EQ(cluster_.GetCommittedIndex(), index);
    cluster_.CrashNode(1);
    cluster_.RestartWithDisk(2, std::move(disk));
    cluster_.HealLinks();
    EXPECT_FALSE(WaitForLeader());
    EXPECT_EQ(cluster_.GetCore(2).GetStatus().awaited_nodes, MakeNodeIds({1}));
    cluster_.StartNode(1);
    EXPECT_TRUE(cluster_.RunUntil([&] { return cluster_.HasApplied(2, index); }));
  }

  bool WaitForLeader() {
    return cluster_.RunUntil([&] { return cluster_.FindLeader() != 0; });
  }

  RaftCoreCluster cluster_{5, 3};
};

TEST_F(RaftRestartRuleTest, H17RestoredDiskWaitsForAllVoters) {
  ExpectStallUntilLastCopyReturns(cluster_.CopyDisk(2));
}

TEST_F(RaftRestartRuleTest, EmptyDiskWaitsForAllVoters) {
  ExpectStallUntilLastCopyReturns(RaftCoreCluster::MakeEmptyDisk());
}

// The recovery has adopted the term as already voted in, and that is not yet written.
TEST(RaftCloneTest, ChildKeepsTheUnwrittenVoteOfItsParent) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    RaftCoreCluster cluster(3, 3, seed);
    const RaftCoreCluster::DiskImage backup = cluster.CopyDisk(2);
    cluster.RunFor(1s);
    cluster.SetDiskStalled(2, true);
    cluster.RestartWithDisk(2, backup);
    cluster.RunFor(1s);
    cluster.CloneReplica(2, /*split_count=*/1);
    const RaftParentState state = cluster.GetCore(2).GetParentState().value_or(RaftParentState());
    EXPECT_EQ(state.term, cluster.GetCore(1).term());
    EXPECT_TRUE(state.vote);
  }
}

TEST_F(RaftRestartRuleTest, H17LeaderSyncsBeforeItResponds) {
  const RaftCoreCluster::DiskImage backup = cluster_.CopyDisk(2);
  cluster_.SetDiskStalled(1, true);
  cluster_.ProposeCommand(1);
  cluster_.DrainEvents();
  cluster_.RestartWithDisk(2, backup);
  cluster_.RunFor(5s);
  EXPECT_EQ(cluster_.GetCore(2).GetStatus().awaited_nodes, MakeNodeIds({1}));
  cluster_.SetDiskStalled(1, false);
  cluster_.DrainEvents();
  EXPECT_FALSE(cluster_.GetCore(2).IsAwaitingPeers());
}

TEST_F(RaftRestartRuleTest, LeaderForgetsAcknowledgementsOfPreviousProcess) {
  const RaftCoreCluster::DiskImage backup = cluster_.CopyDisk(2);
  cluster_.CutLink(1, 3);
  const uint64_t index = cluster_.ProposeCommand(1);
  cluster_.DeliverQueuedMessages();
  cluster_.SyncNextWrite(2);
  const RaftMessage acknowledgement = cluster_.messages().back();
  cluster_.DeliverQueuedMessages();
  cluster_.RestartWithDisk(2, backup);
  cluster_.DeliverQueuedMessages();
  cluster_.DeliverMessage(acknowledgement);
  cluster_.SyncNextWrite(1);
  EXPECT_LT(cluster_.GetCommittedIndex(), index);
}

TEST_F(RaftRestartRuleTest, RecoveredReplicaSupportsNoCandidateBehindReportedPosition) {
  const RaftCoreCluster::DiskImage backup = cluster_.CopyDisk(2);
  cluster_.CutLink(1, 3);
  cluster_.ProposeCommand(1);
  cluster_.DrainEvents();
  cluster_.RestartWithDisk(2, backup);
  cluster_.DeliverQueuedMessages();
  cluster_.DeliverQueuedMessages();
  ASSERT_FALSE(cluster_.GetCore(2).GetStatus().is_recovering);
  cluster_.CrashNode(1);
  EXPECT_FALSE(WaitForLeader());
  EXPECT_EQ(cluster_.GetCore(2).GetStatus().awaited_nodes, MakeNodeIds({1}));
}

TEST_F(RaftRestartRuleTest, RecoveringReplicaCatchesUpButCountsInNoQuorum) {
  cluster_.CrashNode(3);
  cluster_.RestartNode(2);
  const uint64_t index = cluster_.ProposeCommand(1);
  cluster_.StartRead(1);
  cluster_.RunFor(5s);
  EXPECT_EQ(cluster_.GetCore(2).durable_index(), index);
  EXPECT_LT(cluster_.GetCommittedIndex(), index);
  EXPECT_EQ(cluster_.counters().completed_read_count, 0U);
}

TEST_F(RaftRestartRuleTest, RestoredReplicaDoesNotReviveDeposedLeader) {
  const RaftCoreCluster::DiskImage backup = cluster_.CopyDisk(3);
  cluster_.IsolateNode(1);
  ASSERT_TRUE(cluster_.RunUntil([&] { return cluster_.FindLeader() == 2; }));
  ASSERT_TRUE(cluster_.GetCore(1).IsLeader());
  cluster_.HealLinks();
  cluster_.CutLink(2, 1);
  cluster_.RestartWithDisk(3, backup);
  cluster_.DeliverQueuedMessages();
  std::erase_if(cluster_.messages(), [](const RaftMessage& message) {
    return !std::holds_alternative<RaftRecoveryResponse>(message.body);
  });
  cluster_.DeliverQueuedMessages();
  cluster_.StartRead(1);
  cluster_.DrainEvents();
  EXPECT_EQ(cluster_.counters().completed_read_count, 0U);
}

TEST_F(RaftRestartRuleTest, PromotedVoterCountsOnlyOnceItHoldsItsPromotion) {
  ASSERT_TRUE(cluster_.ChangeMembers({MakeNodeIds({1, 2}), MakeNodeIds({4})}));
  cluster_.IsolateNode(2);
  const uint64_t index = cluster_.ProposeCommand(1);
  cluster_.DeliverQueuedMessages();
  cluster_.CutLink(1, 4);
  cluster_.GetCore(1).ProposeMembership(MakeNodeIds({1, 2, 4}), {});
  cluster_.DrainEvents();
  EXPECT_EQ(cluster_.GetCore(4).durable_index(), index);
  EXPECT_LT(cluster_.GetCommittedIndex(), index);
}

TEST_F(RaftRestartRuleTest, H18RestoredDiskAsksVotersOfNewestMembership) {
  const RaftCoreCluster::DiskImage backup = cluster_.CopyDisk(1);
  ASSERT_TRUE(cluster_.ChangeVoters({1, 4, 5}));
  cluster_.IsolateNode(5);
  const uint64_t index = cluster_.ProposeCommand(1);
  cluster_.DrainEvents();
  cluster_.CrashNode(4);
  cluster_.RestartWithDisk(1, backup);
  cluster_.HealLinks();
  EXPECT_FALSE(WaitForLeader());
  EXPECT_EQ(cluster_.GetCore(1).GetStatus().awaited_nodes, MakeNodeIds({4}));
  cluster_.StartNode(4);
  EXPECT_TRUE(cluster_.RunUntil([&] { return cluster_.HasApplied(1, index); }));
}

TEST_F(RaftRestartRuleTest, AsksLearnerThatTwoVotersMayHavePromoted) {
  const RaftCoreCluster::DiskImage backup = cluster_.CopyDisk(1);
  cluster_.GetCore(1).ProposeMembership(MakeNodeIds({1, 2}), MakeNodeIds({4}));
  cluster_.ProcessOutput(1);
  cluster_.RunFor(1s);
  const RaftCoreCluster::DiskImage disk_before_promotion = cluster_.CopyDisk(2);
  ASSERT_TRUE(cluster_.ChangeVoters({1, 2, 4}));
  cluster_.CrashNode(4);
  cluster_.RestartWithDisk(1, backup);
  // A leader of release 0.3.0 commits the promotion without node 2.
  cluster_.RestartWithDisk(2, disk_before_promotion);
  cluster_.HealLinks();
  EXPECT_FALSE(WaitForLeader());
  EXPECT_EQ(cluster_.GetCore(1).GetStatus().awaited_nodes, MakeNodeIds({4}));
}

TEST_F(RaftRestartRuleTest, OneOfTwoVotersCommitsNoChangeWithoutTheOther) {
  for (const auto& voters : {MakeNodeIds({1, 2, 4}), MakeNodeIds({1})}) {
    ASSERT_TRUE(cluster_.ChangeMembers({MakeNodeIds({1, 2}), MakeNodeIds({4})}));
    cluster_.RunFor(1s);
    const uint64_t index = cluster_.GetCommittedIndex();
    cluster_.IsolateNode(2);
    EXPECT_FALSE(cluster_.ChangeMembers({.voters = voters}));
    EXPECT_EQ(cluster_.GetCommittedIndex(), index);
    cluster_.HealLinks();
  }
}

TEST_F(RaftRestartRuleTest, EmptiedAndRestoredVoterCountLoss) {
  RaftCoreCluster::DiskImage backup = cluster_.CopyDisk(2);
  backup.is_known_restored = true;
  cluster_.IsolateNode(3);
  cluster_.ProposeCommand(1);
  cluster_.RunFor(1s);
  cluster_.AllowForks();
  cluster_.RestartWithDisk(1, RaftCoreCluster::MakeEmptyDisk());
  cluster_.RestartWithDisk(2, backup);
  cluster_.HealLinks();
  ASSERT_TRUE(WaitForLeader());
  EXPECT_GE(cluster_.GetCore(cluster_.FindLeader()).term(), kRaftTermsPerDataLoss);
}

TEST_F(RaftRestartRuleTest, RemovedReplicasDoNotReviveOutdatedMembership) {
  const RaftCoreCluster::DiskImage backup = cluster_.CopyDisk(1);
  ASSERT_TRUE(cluster_.ChangeVoters({1, 4, 5}));
  for (const uint32_t node : {4, 5}) cluster_.CrashNode(node);
  for (const uint32_t node : {2, 3}) cluster_.RecreateReplica(node);
  cluster_.RestartWithDisk(1, backup);
  EXPECT_FALSE(WaitForLeader());
}

TEST_F(RaftRestartRuleTest, FinalMembershipNeedsNoRemovedVoterAfterPowerLoss) {
  const RaftMemberSets target{.voters = MakeNodeIds({1, 2})};
  for (int step = 0; !AdvanceRaftMembership(cluster_.GetCore(1), target); ++step) {
    ASSERT_LT(step, 100);
    cluster_.RunTick();
    cluster_.SyncNextWrite(1);
    cluster_.SyncNextWrite(2);
    cluster_.DeliverQueuedMessages();
  }
  for (const uint32_t node : {1, 2, 3}) cluster_.CrashNode(node);
  for (const uint32_t node : {1, 2}) {
    // The store loses its unflushed batches, which hold the applied membership.
    RaftCoreCluster::DiskImage disk = cluster_.CopyDisk(node);
    disk.applied = {kRaftBootstrapPosition, {kRaftBootstrapPosition, MakeNodeIds({1, 2, 3})}};
    cluster_.RestartWithDisk(node, disk);
  }
  EXPECT_TRUE(WaitForLeader());
}

TEST_F(RaftRestartRuleTest, MajorityOfEmptyDisksWaitsForOperatorThenKeepsSurvivingLog) {
  const uint64_t index = cluster_.ProposeCommand(1);
  cluster_.DrainEvents();
  for (const uint32_t node : {1, 2})
    cluster_.RestartWithDisk(node, RaftCoreCluster::MakeEmptyDisk());
  EXPECT_FALSE(WaitForLeader());
  for (const uint32_t node : {1, 2}) {
    EXPECT_TRUE(cluster_.GetCore(node).GetStatus().has_lost_majority);
    EXPECT_TRUE(cluster_.GetCore(node).ConfirmDisk());
  }
  EXPECT_TRUE(cluster_.RunUntil([&] { return cluster_.HasApplied(1, index); }));
}

TEST_F(RaftRestartRuleTest, ConfirmDiskEndsStallWithoutQuorum) {
  cluster_.CrashNode(1);
  cluster_.RestartNode(2);
  EXPECT_FALSE(WaitForLeader());
  EXPECT_TRUE(cluster_.GetCore(2).ConfirmDisk());
  EXPECT_TRUE(WaitForLeader());
}

TEST_F(RaftRestartRuleTest, RepeatedConfirmDiskKeepsSurvivingLog) {
  const uint64_t index = cluster_.ProposeCommand(1);
  cluster_.DrainEvents();
  for (const uint32_t node : {1, 2}) cluster_.RestartWithDisk(node, MakeDamagedInitialDisk(node));
  EXPECT_FALSE(WaitForLeader());
  for (const uint32_t node : {1, 2}) {
    EXPECT_TRUE(cluster_.GetCore(node).ConfirmDisk());
    EXPECT_FALSE(cluster_.GetCore(node).ConfirmDisk());
  }
  EXPECT_TRUE(cluster_.RunUntil([&] { return cluster_.HasApplied(1, index); }));
  EXPECT_EQ(cluster_.FindLeader(), 3U);
}

TEST(RaftRestartRuleSizeTest, ConfirmDiskKeepsVoteFloorOfRecoveredInitialVoters) {
  RaftCoreCluster cluster(6, 3);
  cluster.RunFor(1s);
  ASSERT_TRUE(cluster.ChangeVoters({1, 3, 4, 5, 6}));
  cluster.RunFor(1s);
  const uint64_t index = cluster.GetCommittedIndex();
  // Nodes 4 to 6 respond to the initial voters, but cannot elect a leader.
  for (const uint32_t sender : {4, 5, 6}) {
    for (const uint32_t receiver : {4, 5, 6}) cluster.CutLink(sender, receiver);
    cluster.RestartNode(sender);
  }
  for (const uint32_t node : {1, 2, 3}) {
    cluster.SetPlacement(node, {.assigned_nodes = MakeNodeIds({1, 3, 4, 5, 6})});
    cluster.RestartWithDisk(node, MakeDamagedInitialDisk(node));
  }
  cluster.RunFor(500ms);
  for (const uint32_t node : {1, 3}) {
    ASSERT_FALSE(cluster.GetCore(node).GetStatus().is_recovering);
    EXPECT_FALSE(cluster.GetCore(node).ConfirmDisk());
  }
  cluster.RunFor(10s);
  ASSERT_EQ(cluster.FindLeader(), 0U);
  cluster.HealLinks();
  EXPECT_TRUE(cluster.RunUntil([&] { return cluster.HasApplied(1, index); }));
}

TEST(RaftRestartRuleSizeTest, RemovalOfSilentVoterEndsRecovery) {
  RaftCoreCluster cluster(5, 5);
  cluster.RunFor(1s);
  cluster.CrashNode(5);
  cluster.RestartNode(4);
  cluster.RunFor(5s);
  EXPECT_TRUE(cluster.GetCore(4).IsAwaitingPeers());
  ASSERT_TRUE(cluster.ChangeVoters({1, 2, 3, 4}));
  EXPECT_TRUE(cluster.RunUntil([&] { return !cluster.GetCore(4).IsAwaitingPeers(); }, 1s));
}

TEST(RaftRestartRuleSizeTest, SoleVoterRecoversWhileRemovedReplicaRejoins) {
  RaftCoreCluster cluster(2, 1);
  ASSERT_TRUE(cluster.ChangeVoters({2}));
  cluster.RecreateReplica(1);
  cluster.IsolateNode(1);
  ASSERT_TRUE(cluster.ChangeMembers({MakeNodeIds({2}), MakeNodeIds({1})}));
  cluster.RestartNode(2);
  cluster.HealLinks();
  EXPECT_TRUE(cluster.ChangeVoters({1}));
}

TEST(RaftRestartRuleSizeTest, RemovedReplicaDoesNotElectVoterThatMissedItsOwnRemoval) {
  RaftCoreCluster cluster(3, 2);
  cluster.RunFor(1s);
  ASSERT_TRUE(cluster.ChangeVoters({1}));
  ASSERT_TRUE(cluster.GetCore(2).membership().HasVoter({2}));
  cluster.IsolateNode(2);
  ASSERT_TRUE(cluster.ChangeVoters({3}));
  cluster.RecreateReplica(1);
  cluster.HealLinks();
  cluster.RunFor(10s);
  EXPECT_EQ(cluster.FindLeader(), 3U);
  EXPECT_FALSE(cluster.GetCore(2).IsLeader());
}

// The group moves from node 1 to node 2.
class RaftRestartRuleMoveTest : public testing::Test {
 protected:
  RaftRestartRuleMoveTest() {
    cluster_.RunFor(1s);
    EXPECT_TRUE(cluster_.ChangeMembers({MakeNodeIds({1}), MakeNodeIds({2})}));
    cluster_.RunFor(1s);
  }

  void RestartWithEmptyDisk(RaftPlacement placement) {
    cluster_.SetPlacement(2, std::move(placement));
    cluster_.RestartWithDisk(2, RaftCoreCluster::MakeEmptyDisk());
  }

  // As a leader of release 0.3.0 does it.
  void MoveWithoutAnnouncement() {
    ASSERT_TRUE(cluster_.ChangeVoters({1, 2}));
    ASSERT_TRUE(cluster_.GetCore(1).StartLeadershipTransfer({2}).ok());
    cluster_.ProcessOutput(1);
    cluster_.RunFor(1s);
    cluster_.GetCore(2).ProposeMembership(MakeNodeIds({2}), {});
    cluster_.ProcessOutput(2);
    cluster_.RunFor(1s);
  }

  bool WaitForCommit() {
    const uint64_t index = cluster_.GetCommittedIndex();
    return cluster_.RunUntil([&] { return cluster_.GetCommittedIndex() > index; });
  }

  RaftCoreCluster cluster_{3, 1};
};

TEST_F(RaftRestartRuleMoveTest, EmptiedSuccessorDoesNotElectFormerVoter) {
  ASSERT_TRUE(cluster_.ChangeVoters({2}));
  const RaftCoreCluster::DiskImage original_disk = cluster_.CopyDisk(2);
  // The map may precede the move, list the former voter again, or list it as leaving after growth.
  for (const auto& nodes : {MakeNodeIds({1}), MakeNodeIds({2, 1}), MakeNodeIds({2, 3, 1})}) {
    RestartWithEmptyDisk({.assigned_nodes = nodes});
    EXPECT_FALSE(WaitForCommit());
    EXPECT_TRUE(cluster_.GetCore(2).GetStatus().has_lost_majority);
  }
  cluster_.RestartWithDisk(2, original_disk);
  EXPECT_TRUE(WaitForCommit());
}

TEST_F(RaftRestartRuleMoveTest, RestoredSuccessorAwaitsVoterThatItHasPromotedSince) {
  const RaftCoreCluster::DiskImage backup = cluster_.CopyDisk(2);
  ASSERT_TRUE(cluster_.ChangeVoters({2}));
  ASSERT_TRUE(cluster_.ChangeVoters({2, 3}));
  cluster_.CrashNode(3);
  for (const RaftPlacement& placement : {RaftPlacement{.assigned_nodes = MakeNodeIds({1, 2}),
                                                       .unverified_nodes = MakeNodeIds({1}),
                                                       .must_verify_map = false},
                                         RaftPlacement{.assigned_nodes = MakeNodeIds({2, 3, 1})}}) {
    cluster_.SetPlacement(2, placement);
    cluster_.RestartWithDisk(2, backup);
    EXPECT_FALSE(WaitForCommit());
  }
  cluster_.StartNode(3);
  EXPECT_TRUE(WaitForCommit());
}

TEST_F(RaftRestartRuleMoveTest, EmptiedSuccessorOfUnannouncedMoveDoesNotElectFormerVoter) {
  MoveWithoutAnnouncement();
  const RaftCoreCluster::DiskImage original_disk = cluster_.CopyDisk(2);
  for (RaftPlacement placement :
       {RaftPlacement{.assigned_nodes = MakeNodeIds({2, 1}), .has_sole_voter = true},
        RaftPlacement{.assigned_nodes = MakeNodeIds({2, 3})}}) {
    placement.may_omit_announcements = true;
    RestartWithEmptyDisk(placement);
    EXPECT_FALSE(WaitForCommit());
    EXPECT_EQ(cluster_.FindLeader(), 0U);
    EXPECT_TRUE(cluster_.GetCore(2).GetStatus().has_lost_majority);
  }
  cluster_.RestartWithDisk(2, original_disk);
  EXPECT_TRUE(WaitForCommit());
  EXPECT_EQ(cluster_.FindLeader(), 2U);
}

// The former voter's disk is the same as if it had failed before its removal.
TEST_F(RaftRestartRuleMoveTest, AnUnannouncedMoveIsExpectedToElectFormerVoter) {
  MoveWithoutAnnouncement();
  cluster_.AllowForks();
  RestartWithEmptyDisk({.assigned_nodes = MakeNodeIds({1, 2}), .may_omit_announcements = true});
  EXPECT_TRUE(cluster_.RunUntil([&] { return cluster_.FindLeader() == 1; }));
}

TEST_F(RaftRestartRuleMoveTest, EmptiedSuccessorAwaitsNewerMapOfFormerVoter) {
  MoveWithoutAnnouncement();
  RestartWithEmptyDisk({.assigned_nodes = MakeNodeIds({1, 2}),
                        .unverified_nodes = MakeNodeIds({1}),
                        .may_omit_announcements = true,
                        .must_verify_map = false});
  EXPECT_FALSE(WaitForCommit());
  EXPECT_EQ(cluster_.FindLeader(), 0U);
}

TEST_F(RaftRestartRuleMoveTest, RestoredSuccessorCountsLoss) {
  RaftCoreCluster::DiskImage backup = cluster_.CopyDisk(2);
  backup.is_known_restored = true;
  ASSERT_TRUE(cluster_.ChangeVoters({2}));
  cluster_.AllowForks();
  cluster_.SetPlacement(2, {.assigned_nodes = MakeNodeIds({1, 2})});
  cluster_.RestartWithDisk(2, backup);
  ASSERT_TRUE(cluster_.RunUntil([&] { return cluster_.FindLeader() == 1; }));
  EXPECT_GE(cluster_.GetCore(1).term(), kRaftTermsPerDataLoss);
}

TEST_F(RaftRestartRuleMoveTest, RestoredSuccessorOfUnannouncedMoveCountsLoss) {
  RaftCoreCluster::DiskImage backup = cluster_.CopyDisk(2);
  backup.is_known_restored = true;
  MoveWithoutAnnouncement();
  cluster_.AllowForks();
  cluster_.SetPlacement(
      2,
      {.assigned_nodes = MakeNodeIds({2}), .has_sole_voter = true, .may_omit_announcements = true});
  cluster_.RestartWithDisk(2, backup);
  ASSERT_TRUE(cluster_.RunUntil([&] { return cluster_.FindLeader() == 1; }));
  EXPECT_GE(cluster_.GetCore(1).term(), kRaftTermsPerDataLoss);
}

TEST_F(RaftRestartRuleMoveTest, SuccessorThatIsEmptiedDuringItsPromotionRecovers) {
  cluster_.CrashNode(2);
  cluster_.GetCore(1).ProposeMembership(MakeNodeIds({1, 2}), {});
  cluster_.ProcessOutput(1);
  cluster_.RunFor(5s);
  RestartWithEmptyDisk({.assigned_nodes = MakeNodeIds({2, 1}),
                        .has_sole_voter = true,
                        .may_omit_announcements = true});
  EXPECT_TRUE(cluster_.ChangeVoters({2}));
}

TEST_F(RaftRestartRuleMoveTest, EmptiedLeaderOfTwoAssignedVotersRecovers) {
  ASSERT_TRUE(cluster_.ChangeVoters({2}));
  ASSERT_TRUE(cluster_.ChangeVoters({1, 2}));
  RestartWithEmptyDisk({.assigned_nodes = MakeNodeIds({1, 2}),
                        .unverified_nodes = MakeNodeIds({3}),
                        .may_omit_announcements = true,
                        .must_verify_map = false});
  EXPECT_TRUE(WaitForCommit());
}

TEST(RaftRestartRuleSizeTest, SoleVoterWithDamagedLogWaitsForOperator) {
  RaftCoreCluster cluster(1, 1);
  cluster.DrainEvents();
  RaftCoreCluster::DiskImage disk = cluster.CopyDisk(1);
  disk.state.hard_state.disk_condition = RaftDiskCondition::kDamaged;
  cluster.RestartWithDisk(1, disk);
  cluster.RunFor(5s);
  EXPECT_EQ(cluster.FindLeader(), 0U);
  EXPECT_TRUE(cluster.GetCore(1).ConfirmDisk());
  cluster.RunFor(1s);
  EXPECT_EQ(cluster.FindLeader(), 1U);
}

}  // namespace
}  // namespace hivefs
