#include <gtest/gtest.h>

#include "raft/membership_plan.h"
#include "unit/raft/core_cluster.h"

namespace hivefs {
namespace {

class RaftCoreTest : public testing::Test {
 protected:
  RaftCoreTest() { cluster_.RunFor(1s); }

  RaftCoreCluster cluster_{4, 3};
};

TEST(RaftCoreStartTest, ElectsPreferredLeaderAtOnce) {
  RaftCoreCluster cluster(3, 3);
  ASSERT_TRUE(cluster.RunUntil([&] { return cluster.FindLeader() != 0; }, 200ms));
  EXPECT_EQ(cluster.FindLeader(), 1U);
}

TEST(RaftCoreStartTest, SoleVoterCommitsAlone) {
  RaftCoreCluster cluster(1, 1);
  cluster.DrainEvents();
  const uint64_t index = cluster.ProposeCommand(1);
  EXPECT_LT(cluster.GetCommittedIndex(), index);
  cluster.DrainEvents();
  EXPECT_TRUE(cluster.HasApplied(1, index));
}

TEST_F(RaftCoreTest, IdleGroupSendsNothingEvenWithDeadFollower) {
  cluster_.CrashNode(3);
  cluster_.ProposeCommand(1);
  cluster_.RunFor(2s);
  const uint64_t message_count = cluster_.counters().message_count;
  cluster_.RunFor(60s);
  EXPECT_EQ(cluster_.counters().message_count, message_count);
  EXPECT_TRUE(cluster_.GetCore(1).IsQuiescent());
  EXPECT_TRUE(cluster_.GetCore(2).IsQuiescent());
}

TEST_F(RaftCoreTest, CommitsOnlyAfterMajorityHasSynced) {
  cluster_.SetDiskStalled(1, true);
  cluster_.SetDiskStalled(2, true);
  const uint64_t index = cluster_.ProposeCommand(1);
  cluster_.RunFor(10s);
  EXPECT_LT(cluster_.GetCommittedIndex(), index);
  // The leader has sent the entry before its own sync, and the slow disks caused no election.
  cluster_.SetDiskStalled(2, false);
  cluster_.DrainEvents();
  EXPECT_EQ(cluster_.GetCore(1).commit_index(), index);
  EXPECT_EQ(cluster_.FindLeader(), 1U);
}

TEST_F(RaftCoreTest, CountsNoReplicasForEntryOfEarlierTerm) {
  cluster_.CutLink(2, 1);
  cluster_.CutLink(3, 1);
  const uint64_t index = cluster_.ProposeCommand(1);
  cluster_.DrainEvents();
  cluster_.CrashNode(1);
  for (int tick = 0; tick < 100 && cluster_.FindLeader() != 2; ++tick) {
    cluster_.RunTick();
    cluster_.DeliverQueuedMessages();
    cluster_.SyncNextWrite(2);
    cluster_.SyncNextWrite(3);
  }
  ASSERT_EQ(cluster_.FindLeader(), 2U);
  RaftMessageHeader header = cluster_.messages().back().header;
  std::swap(header.sender, header.receiver);
  cluster_.DeliverMessage({.header = header, .body = RaftAppendAccepted{.match_index = index}});
  EXPECT_LT(cluster_.GetCommittedIndex(), index);
}

TEST_F(RaftCoreTest, IsolatedFollowerDoesNotDisturbLeader) {
  const uint64_t term = cluster_.GetCore(1).term();
  cluster_.CutLink(1, 3);
  cluster_.RunFor(20s);
  cluster_.HealLinks();
  cluster_.RunFor(1s);
  EXPECT_EQ(cluster_.GetCore(3).leader(), NodeId{1});
  EXPECT_EQ(cluster_.GetCore(3).term(), term);
}

TEST_F(RaftCoreTest, IsolatedLeaderConfirmsNoReadAndStepsDown) {
  cluster_.IsolateNode(1);
  cluster_.StartRead(1);
  cluster_.RunFor(2s);
  EXPECT_EQ(cluster_.counters().completed_read_count, 0U);
  EXPECT_FALSE(cluster_.GetCore(1).IsLeader());
  EXPECT_EQ(cluster_.FindLeader(), 2U);
}

TEST_F(RaftCoreTest, LeaderThatReceivesNothingIsReplaced) {
  cluster_.CutLink(2, 1);
  cluster_.CutLink(3, 1);
  EXPECT_TRUE(cluster_.RunUntil([&] { return cluster_.FindLeader() > 1; }, 3s));
}

TEST_F(RaftCoreTest, FollowersReplaceACongestedLeaderOnce) {
  const uint64_t term = cluster_.GetCore(1).term();
  cluster_.SetCongestedNode(1);
  EXPECT_TRUE(cluster_.RunUntil([&] { return cluster_.FindLeader() > 1; }, 200ms));
  cluster_.RunFor(10s);
  EXPECT_EQ(cluster_.GetCore(1).term(), term + 1);
  EXPECT_FALSE(cluster_.GetCore(cluster_.FindLeader()).StartLeadershipTransfer({1}).ok());
}

TEST_F(RaftCoreTest, ElectsALeaderAcrossARoundTripOfHalfASecond) {
  cluster_.CrashNode(1);
  for (int count = 0; count < 80 && cluster_.FindLeader() == 0; ++count) {
    auto delayed_messages = std::exchange(cluster_.messages(), {});
    for (Duration delay{}; delay < 250ms; delay += kRaftTickInterval) cluster_.RunTick();
    for (RaftMessage& message : delayed_messages) cluster_.DeliverMessage(std::move(message));
    while (cluster_.SyncNextWrite(2) || cluster_.SyncNextWrite(3)) continue;
  }
  EXPECT_NE(cluster_.FindLeader(), 0);
}

TEST_F(RaftCoreTest, LeaderThatIsReplacedRepeatedlyStepsDownAsPromptlyEachTime) {
  for (int count = 0; count < 4; ++count) {
    cluster_.IsolateNode(1);
    cluster_.RunFor(2s);
    ASSERT_FALSE(cluster_.GetCore(1).IsLeader()) << count;
    cluster_.HealLinks();
    cluster_.RunFor(2s);
    ASSERT_TRUE(cluster_.GetCore(cluster_.FindLeader()).StartLeadershipTransfer(NodeId{1}).ok());
    ASSERT_TRUE(cluster_.RunUntil([&] { return cluster_.FindLeader() == 1; }));
    cluster_.RunFor(1s);
  }
}

TEST_F(RaftCoreTest, OnlyASlowLeaderTransfersToAPeerThatSeemsCongested) {
  cluster_.SetCongestedNode(2);
  EXPECT_FALSE(cluster_.GetCore(1).StartLeadershipTransfer(NodeId{2}).ok());
  cluster_.SetSlowNode(1);
  EXPECT_TRUE(cluster_.GetCore(1).StartLeadershipTransfer(NodeId{2}).ok());
}

TEST_F(RaftCoreTest, CongestedLeaderStaysIfNoMajorityExistsWithoutIt) {
  cluster_.CrashNode(3);
  cluster_.SetCongestedNode(1);
  cluster_.RunFor(10s);
  ASSERT_EQ(cluster_.FindLeader(), 1U);
  const uint64_t index = cluster_.ProposeCommand(1);
  cluster_.RunFor(1s);
  EXPECT_TRUE(cluster_.HasApplied(2, index));
  cluster_.SetCongestedNode(0);
  cluster_.RunFor(1s);
  EXPECT_TRUE(cluster_.GetCore(2).IsQuiescent());
}

TEST_F(RaftCoreTest, ConcurrentReadsShareRounds) {
  const uint64_t message_count = cluster_.counters().message_count;
  for (int read = 0; read < 100; ++read) cluster_.StartRead(1);
  cluster_.DrainEvents();
  EXPECT_EQ(cluster_.counters().completed_read_count, 100U);
  EXPECT_LE(cluster_.counters().message_count - message_count, 8U);
}

TEST_F(RaftCoreTest, ReadAsksFastestFollowerAndFallsBackAtNextTick) {
  cluster_.StartRead(1);
  cluster_.DrainEvents();
  cluster_.StartRead(1);
  ASSERT_EQ(cluster_.messages().size(), 1U);
  cluster_.CrashNode(cluster_.messages().front().header.receiver.value);
  cluster_.RunFor(kRaftTickInterval);
  EXPECT_EQ(cluster_.counters().completed_read_count, 2U);
}

TEST_F(RaftCoreTest, NewLeaderReloadsAttachmentOfUncommittedEntry) {
  cluster_.CutLink(1, 3);
  cluster_.CutLink(2, 1);
  const uint64_t index = cluster_.ProposeCommand(1, /*has_attachment=*/true);
  cluster_.DrainEvents();
  EXPECT_TRUE(cluster_.GetCore(2).log().GetEntry(index).attachment.empty());
  cluster_.CrashNode(1);
  ASSERT_TRUE(cluster_.RunUntil([&] { return cluster_.HasApplied(3, index); }));
  EXPECT_EQ(cluster_.counters().loaded_attachment_count, 1U);
}

TEST_F(RaftCoreTest, DeadFollowerHoldsNoAttachment) {
  cluster_.CrashNode(3);
  const uint64_t index = cluster_.ProposeCommand(1, /*has_attachment=*/true);
  EXPECT_FALSE(cluster_.GetCore(1).log().GetEntry(index).attachment.empty());
  cluster_.DrainEvents();
  EXPECT_TRUE(cluster_.GetCore(1).log().GetEntry(index).attachment.empty());
}

TEST_F(RaftCoreTest, TransferCompletesPendingProposals) {
  const uint64_t index = cluster_.ProposeCommand(1);
  ASSERT_TRUE(cluster_.GetCore(1).StartLeadershipTransfer({3}).ok());
  EXPECT_EQ(cluster_.GetCore(1).CheckProposalsAllowed().code(), ErrorCode::kUnavailable);
  cluster_.DrainEvents();
  EXPECT_EQ(cluster_.FindLeader(), 3U);
  EXPECT_TRUE(cluster_.HasApplied(3, index));
}

TEST_F(RaftCoreTest, LeadershipLeavesStalledDiskUntilItHasCaughtUp) {
  cluster_.SetDiskStalled(1, true);
  cluster_.ProposeCommand(1);
  ASSERT_TRUE(cluster_.RunUntil([&] { return cluster_.FindLeader() == 2; }, 2500ms));
  cluster_.RunFor(1s);
  EXPECT_EQ(cluster_.GetCore(2).StartLeadershipTransfer({1}).code(), ErrorCode::kUnavailable);
  cluster_.SetDiskStalled(1, false);
  cluster_.RunFor(1s);
  EXPECT_TRUE(cluster_.GetCore(2).StartLeadershipTransfer({1}).ok());
}

TEST_F(RaftCoreTest, ReplacesDeadVoter) {
  cluster_.CrashNode(3);
  ASSERT_TRUE(cluster_.ChangeVoters({1, 2, 4}));
  cluster_.CrashNode(1);
  ASSERT_TRUE(cluster_.RunUntil([&] { return cluster_.FindLeader() != 0; }));
  const uint64_t index = cluster_.ProposeCommand(cluster_.FindLeader());
  EXPECT_TRUE(cluster_.RunUntil([&] { return cluster_.HasApplied(4, index); }));
}

TEST_F(RaftCoreTest, KeepsLiveVoterUntilSuccessorIsReady) {
  cluster_.CrashNode(4);
  EXPECT_FALSE(cluster_.ChangeVoters({2, 3, 4}));
  EXPECT_EQ(cluster_.GetCore(1).membership().voters, MakeNodeIds({1, 2, 3}));
  cluster_.StartNode(4);
  EXPECT_TRUE(cluster_.ChangeVoters({2, 3, 4}));
  EXPECT_EQ(cluster_.FindLeader(), 2U);
}

TEST(RaftCoreMembershipTest, MovesSoleVoter) {
  RaftCoreCluster cluster(2, 1);
  EXPECT_TRUE(cluster.ChangeVoters({2}));
  EXPECT_EQ(cluster.FindLeader(), 2U);
}

TEST(RaftCoreMembershipTest, RejectsInvalidMembers) {
  EXPECT_FALSE(ValidateRaftMembers({}).ok());
  EXPECT_FALSE(ValidateRaftMembers({.voters = MakeNodeIds({0})}).ok());
  EXPECT_FALSE(ValidateRaftMembers({MakeNodeIds({1, 2}), MakeNodeIds({2})}).ok());
  EXPECT_TRUE(ValidateRaftMembers({MakeNodeIds({1, 2}), MakeNodeIds({3})}).ok());
}

TEST_F(RaftCoreTest, IgnoresMalformedMembershipEntry) {
  const RaftCore& follower = cluster_.GetCore(2);
  const RaftPosition last = follower.log().GetLastPosition();
  const RaftEntry entry{
      .term = last.term, .type = RaftEntryType::kMembership, .command = Buffer::CopyFrom("\xff")};
  cluster_.DeliverMessage({.header = {.sender = {1}, .receiver = {2}, .term = last.term},
                           .body = RaftAppendRequest{.previous = last, .entries = {entry}}});
  EXPECT_EQ(follower.log().GetLastPosition(), last);
}

}  // namespace
}  // namespace hivefs
