#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/raft/core_cluster.h"

namespace hivefs {
namespace {

// Nodes 1 to kVoterCount vote and node 1 leads. The nodes up to 6 can join.
template <uint32_t kVoterCount>
class RaftQuorumTest : public testing::Test {
 protected:
  RaftQuorumTest() { cluster_.RunFor(1s); }

  bool WaitForLeader() {
    return cluster_.RunUntil([&] { return cluster_.FindLeader() != 0; }, 5s);
  }

  bool CommitEntry() {
    if (!WaitForLeader()) return false;
    const uint64_t index = cluster_.ProposeCommand(cluster_.FindLeader(), /*has_attachment=*/true);
    return cluster_.RunUntil([&] { return cluster_.GetCommittedIndex() >= index; }, 5s);
  }

  void RestartVotersExcept(uint32_t absent_node) {
    cluster_.CrashNode(absent_node);
    for (uint32_t node = 1; node <= kVoterCount; ++node) {
      if (node != absent_node) cluster_.RestartNode(node);
    }
  }

  void StartTransfer(uint32_t target) {
    ASSERT_EQ(cluster_.GetCore(1).StartLeadershipTransfer({target}).message(), "");
    cluster_.ProcessOutput(1);
  }

  uint64_t ProposeVoters(std::initializer_list<uint32_t> voters) {
    cluster_.GetCore(1).ProposeMembership(MakeNodeIds(voters), {});
    cluster_.ProcessOutput(1);
    return cluster_.GetCore(1).log().GetLastIndex();
  }

  void DeliverAndSyncOnce() {
    cluster_.DeliverQueuedMessages();
    for (uint32_t node = 1; node <= kVoterCount; ++node) cluster_.SyncNextWrite(node);
  }

  // Candidate 2 gets the votes of nodes 1 to 3. `node` votes during its recovery, and ends that
  // before the last vote arrives.
  void ExpectVoteToKeepItsEligibility(uint32_t node) {
    cluster_.CrashNode(5);
    cluster_.RestartNode(node);
    cluster_.RunFor(1s);
    cluster_.CutLink(2, 4);
    cluster_.SetDiskStalled(3, true);
    StartTransfer(2);
    cluster_.DrainEvents();
    ASSERT_TRUE(cluster_.GetCore(node).ConfirmDisk());
    cluster_.SetDiskStalled(3, false);
    cluster_.DrainEvents();
    EXPECT_EQ(cluster_.GetCore(2).GetStatus().role, RaftRole::kCandidate);
  }

  RaftCoreCluster cluster_{6, kVoterCount};
};

using RaftThreeVoterTest = RaftQuorumTest<3>;
using RaftFourVoterTest = RaftQuorumTest<4>;
using RaftFiveVoterTest = RaftQuorumTest<5>;

TEST_F(RaftFiveVoterTest, FourRecoveringVotersServeAndReplaceTheAbsentOne) {
  RestartVotersExcept(1);
  ASSERT_TRUE(CommitEntry());
  cluster_.StartRead(cluster_.FindLeader());
  cluster_.DrainEvents();
  EXPECT_EQ(cluster_.counters().completed_read_count, 1U);
  ASSERT_TRUE(cluster_.ChangeVoters({2, 3, 4, 5, 6}));
  for (const uint32_t node : {4, 5}) cluster_.CrashNode(node);
  EXPECT_TRUE(CommitEntry());
}

TEST_F(RaftFiveVoterTest, LeaderStaysWhenItsRecoveryEnds) {
  RestartVotersExcept(5);
  ASSERT_TRUE(CommitEntry());
  const RaftCore& leader = cluster_.GetCore(cluster_.FindLeader());
  const uint64_t term = leader.term();
  cluster_.StartNode(5);
  cluster_.RunFor(5s);
  EXPECT_TRUE(leader.IsLeader() && leader.IsQuiescent());
  EXPECT_EQ(leader.term(), term);
}

TEST_F(RaftFiveVoterTest, MajorityWithARestoredDiskNeedsAFourthVoter) {
  const RaftCoreCluster::DiskImage backup = cluster_.CopyDisk(3);
  for (const uint32_t node : {4, 5}) cluster_.IsolateNode(node);
  ASSERT_TRUE(CommitEntry());
  for (const uint32_t node : {1, 2}) cluster_.CrashNode(node);
  cluster_.RestartWithDisk(3, backup);
  cluster_.HealLinks();
  EXPECT_FALSE(WaitForLeader());
  cluster_.StartNode(2);
  EXPECT_TRUE(CommitEntry());
}

TEST_F(RaftFiveVoterTest, ThreeRecoveringVotersNeitherCommitNorReadNorKeepALeader) {
  RestartVotersExcept(5);
  ASSERT_TRUE(CommitEntry());
  cluster_.CrashNode(4);
  cluster_.StartRead(cluster_.FindLeader());
  EXPECT_FALSE(CommitEntry());
  EXPECT_EQ(cluster_.counters().completed_read_count, 0U);
  EXPECT_EQ(cluster_.FindLeader(), 0U);
}

TEST_F(RaftFiveVoterTest, DamagedDiskCountsInNoEnlargedQuorum) {
  RaftCoreCluster::DiskImage disk = cluster_.CopyDisk(4);
  disk.state.hard_state.disk_condition = RaftDiskCondition::kDamaged;
  RestartVotersExcept(5);
  cluster_.RestartWithDisk(4, disk);
  EXPECT_FALSE(WaitForLeader());
}

TEST_F(RaftFiveVoterTest, OwnVoteKeepsItsEligibility) { ExpectVoteToKeepItsEligibility(2); }

TEST_F(RaftFiveVoterTest, UnsyncedVoteKeepsItsEligibility) { ExpectVoteToKeepItsEligibility(3); }

TEST_F(RaftThreeVoterTest, LateResponseDoesNotRaiseTheEligibilityOfAnAcknowledgement) {
  cluster_.CrashNode(3);
  cluster_.ProposeCommand(1);
  DeliverAndSyncOnce();
  const RaftMessage late_response = cluster_.messages().back();
  cluster_.DrainEvents();
  cluster_.RestartNode(2);
  const uint64_t index = cluster_.ProposeCommand(1);
  for (int tick = 0; tick < 5; ++tick) cluster_.RunTick();  // A probe carries the leader's history.
  while (!cluster_.messages().empty()) {
    std::erase_if(cluster_.messages(), [](const RaftMessage& message) {
      return std::holds_alternative<RaftRecoveryRequest>(message.body);
    });
    DeliverAndSyncOnce();
  }
  ASSERT_EQ(cluster_.GetCore(2).durable_index(), index);
  cluster_.DeliverMessage(late_response);
  EXPECT_LT(cluster_.GetCommittedIndex(), index);
}

TEST_F(RaftFiveVoterTest, RestoredLeaderDoesNotWinItsTermAgain) {
  const RaftCoreCluster::DiskImage backup = cluster_.CopyDisk(2);
  cluster_.CrashNode(5);
  StartTransfer(2);
  const RaftMessage campaign_request = cluster_.messages().back();
  for (int step = 0; !cluster_.GetCore(2).IsLeader(); ++step) {
    ASSERT_LT(step, 10);
    DeliverAndSyncOnce();
  }
  cluster_.messages().clear();
  cluster_.RestartWithDisk(2, backup);
  cluster_.DeliverMessage(campaign_request);
  cluster_.DrainEvents();
  EXPECT_EQ(cluster_.GetCore(2).GetStatus().role, RaftRole::kCandidate);
}

TEST_F(RaftFiveVoterTest, RecoveryWritesTheVoteThatTheDiskMayHaveLost) {
  RaftCoreCluster::DiskImage disk = cluster_.CopyDisk(2);
  disk.state.hard_state.vote = {};
  cluster_.RestartWithDisk(2, disk);
  cluster_.DrainEvents();
  EXPECT_TRUE(cluster_.CopyDisk(2).state.hard_state.vote);
}

TEST_F(RaftFiveVoterTest, FourVotersContinueIfTheOnlyOneAtTheirVoteFloorFails) {
  cluster_.ProposeCommand(1);
  cluster_.SyncNextWrite(1);
  cluster_.messages().clear();
  for (uint32_t node = 1; node <= 5; ++node) cluster_.RestartNode(node);
  cluster_.DeliverQueuedMessages();
  cluster_.DeliverQueuedMessages();
  ASSERT_EQ(cluster_.GetCore(2).GetStatus().is_recovering, false);
  ASSERT_TRUE(cluster_.GetCore(2).IsAwaitingPeers());
  cluster_.CrashNode(1);
  EXPECT_TRUE(CommitEntry());
}

TEST_F(RaftFiveVoterTest, FourRestoredDisksElectNoLeaderWhileTheFifthVoterResponds) {
  std::map<uint32_t, RaftCoreCluster::DiskImage> backups;
  for (uint32_t node = 1; node <= 4; ++node) backups[node] = cluster_.CopyDisk(node);
  ASSERT_TRUE(CommitEntry());
  for (const auto& [node, backup] : backups) cluster_.RestartWithDisk(node, backup);
  ASSERT_TRUE(WaitForLeader());
  EXPECT_EQ(cluster_.FindLeader(), 5U);
}

TEST_F(RaftFiveVoterTest, CandidateThatRecoversBehindItsVoteFloorEndsItsCampaign) {
  StartTransfer(2);
  const RaftMessage campaign_request = cluster_.messages().back();
  cluster_.CrashNode(2);
  cluster_.RunFor(2s);
  ASSERT_TRUE(CommitEntry());
  cluster_.StartNode(2);
  cluster_.DeliverMessage(campaign_request);
  cluster_.DeliverQueuedMessages();
  cluster_.DeliverQueuedMessages();
  const RaftReplicaStatus status = cluster_.GetCore(2).GetStatus();
  ASSERT_TRUE(status.role == RaftRole::kCandidate && !status.is_recovering);
  for (const uint32_t node : {1, 3, 4, 5}) cluster_.CutLink(2, node);
  cluster_.RunFor(5s);
  EXPECT_EQ(cluster_.GetCore(2).GetStatus().role, RaftRole::kFollower);
}

TEST_F(RaftFiveVoterTest, LeadershipMovesToARecoveringVoter) {
  RestartVotersExcept(5);
  ASSERT_TRUE(CommitEntry());
  const RaftReplicaStatus status = cluster_.GetCore(1).GetStatus();
  StartTransfer(SelectRaftSuccessor(status, status.voters).value);
  cluster_.DrainEvents();
  EXPECT_EQ(cluster_.FindLeader(), 2U);
}

TEST_F(RaftFourVoterTest, UncommittedChangeNeedsAQuorumOfBothMemberships) {
  for (const uint32_t node : {3, 4}) cluster_.IsolateNode(node);
  const uint64_t index = ProposeVoters({1, 2, 3});
  const uint64_t term = cluster_.GetCore(1).term();
  cluster_.RunFor(10s);
  EXPECT_LT(cluster_.GetCommittedIndex(), index);
  EXPECT_EQ(cluster_.FindLeader(), 0U);
  EXPECT_EQ(cluster_.GetCore(1).term(), term);
}

TEST_F(RaftFourVoterTest, RemovedVoterHelpsToCommitItsRemovalButDoesNotCampaign) {
  cluster_.CrashNode(3);
  const uint64_t index = ProposeVoters({1, 2, 3});
  cluster_.DrainEvents();
  EXPECT_EQ(cluster_.GetCommittedIndex(), index);
  cluster_.RunFor(5s);
  EXPECT_EQ(cluster_.GetCore(4).GetStatus().role, RaftRole::kFollower);
}

TEST_F(RaftFourVoterTest, RemovedVoterNeverHasTheLongestLog) {
  for (const uint32_t node : {2, 3}) cluster_.CutLink(1, node);
  ProposeVoters({1, 2, 3});
  cluster_.DrainEvents();
  cluster_.CrashNode(1);
  EXPECT_TRUE(CommitEntry());
}

TEST_F(RaftThreeVoterTest, DemotedVoterOfTwoNeverHasTheLongestLog) {
  ASSERT_TRUE(cluster_.ChangeVoters({1, 2}));
  cluster_.SetDiskStalled(1, true);
  cluster_.GetCore(1).ProposeMembership(MakeNodeIds({1}), MakeNodeIds({2}));
  cluster_.ProcessOutput(1);
  cluster_.DrainEvents();
  cluster_.RestartNode(1);
  cluster_.SetDiskStalled(1, false);
  EXPECT_TRUE(CommitEntry());
}

// The recovery of node 1 would not ask node 4 if no other node held its promotion.
TEST_F(RaftThreeVoterTest, RestoredVoterDoesNotVoteAgainInTheTermOfAPromotedLearner) {
  ASSERT_TRUE(
      cluster_.ChangeMembers({.voters = MakeNodeIds({1, 2, 3}), .learners = MakeNodeIds({4})}));
  const RaftCoreCluster::DiskImage backup = cluster_.CopyDisk(1);
  for (const uint32_t node : {2, 3}) cluster_.CutLink(1, node);
  ProposeVoters({1, 2, 3, 4});
  cluster_.DrainEvents();
  const auto start_campaign = [&, term = cluster_.GetCore(1).term()](uint32_t node) {
    cluster_.DeliverMessage({.header = {.sender = {1}, .receiver = {node}, .term = term},
                             .body = RaftCampaignRequest{}});
    cluster_.SyncNextWrite(node);
  };
  start_campaign(4);
  const std::deque<RaftMessage> delayed_requests = cluster_.messages();
  for (const uint32_t node : {2, 3}) cluster_.CutLink(4, node);
  cluster_.DrainEvents();

  cluster_.HealLinks();
  cluster_.RestartWithDisk(1, backup);
  cluster_.DeliverQueuedMessages();
  cluster_.DeliverQueuedMessages();
  ASSERT_FALSE(cluster_.GetCore(1).IsAwaitingPeers());
  cluster_.messages().clear();
  cluster_.CutLink(2, 3);
  cluster_.CutLink(2, 4);
  start_campaign(2);
  cluster_.DrainEvents();
  ASSERT_TRUE(cluster_.GetCore(2).IsLeader());

  cluster_.messages() = delayed_requests;
  DeliverAndSyncOnce();
  cluster_.DeliverQueuedMessages();
  EXPECT_FALSE(cluster_.GetCore(4).IsLeader());
}

TEST_F(RaftThreeVoterTest, GrowthToFiveVotersWaitsForBothLearners) {
  cluster_.IsolateNode(5);
  EXPECT_FALSE(cluster_.ChangeVoters({1, 2, 3, 4, 5}));
  EXPECT_EQ(cluster_.GetCore(1).membership().voters, MakeNodeIds({1, 2, 3}));
  cluster_.HealLinks();
  EXPECT_TRUE(cluster_.ChangeVoters({1, 2, 3, 4, 5}));
}

TEST_F(RaftFiveVoterTest, IndexOnlyVotersReceiveAttachmentsOnlyWhileTheCommitNeedsThem) {
  const auto commit_attachment = [&] {
    EXPECT_TRUE(CommitEntry());
    cluster_.RunFor(1s);
    return cluster_.ListAttachmentHolders(cluster_.GetCore(1).log().GetLastPosition());
  };
  cluster_.SetIndexOnlyVoters(MakeNodeIds({4, 5}));
  EXPECT_EQ(commit_attachment(), MakeNodeIds({1, 2, 3}));
  EXPECT_TRUE(cluster_.HasApplied(5, cluster_.GetCommittedIndex()));
  cluster_.CrashNode(3);
  EXPECT_THAT(commit_attachment(), testing::AnyOf(MakeNodeIds({1, 2, 4}), MakeNodeIds({1, 2, 5})));
  cluster_.StartNode(3);
  cluster_.RunFor(1s);
  EXPECT_EQ(commit_attachment(), MakeNodeIds({1, 2, 3}));
  cluster_.SetDiskStalled(2, true);
  EXPECT_EQ(commit_attachment(), MakeNodeIds({1, 3, 4, 5}));
}

TEST_F(RaftFiveVoterTest, OneIndexOnlyVoterTakesTheAttachmentsOfALateVoter) {
  const auto commit_attachment = [&] {
    const uint64_t index = cluster_.ProposeCommand(1, /*has_attachment=*/true);
    cluster_.RunFor(1s);
    for (uint32_t node = 1; node <= 5; ++node)
      EXPECT_TRUE(!cluster_.IsRunning(node) || cluster_.HasApplied(node, index)) << node;
    return cluster_.ListAttachmentHolders(cluster_.GetCore(1).log().GetLastPosition());
  };
  cluster_.SetIndexOnlyVoters(MakeNodeIds({4, 5}));
  cluster_.SetLateNodes(MakeNodeIds({2, 4}));
  cluster_.RunFor(1s);
  EXPECT_EQ(commit_attachment(), MakeNodeIds({1, 3, 5}));
  cluster_.CrashNode(5);
  cluster_.RunFor(2s);
  EXPECT_EQ(commit_attachment(), MakeNodeIds({1, 2, 3}));
  cluster_.StartNode(5);
  cluster_.SetLateNodes({});
  cluster_.RunFor(2s);
  EXPECT_EQ(commit_attachment(), MakeNodeIds({1, 2, 3}));
}

TEST_F(RaftFiveVoterTest, DefersMessagesThatNoCommitNeeds) {
  constexpr uint64_t kEntryCount = 40;
  constexpr Duration kDuration = kEntryCount * kRaftTickInterval;
  cluster_.SetIndexOnlyVoters(MakeNodeIds({4, 5}));
  cluster_.RunFor(1s);
  const uint64_t initial_count = cluster_.counters().message_count;
  for (uint64_t count = 0; count < kEntryCount; ++count) {
    const uint64_t index = cluster_.ProposeCommand(1, /*has_attachment=*/true);
    cluster_.DrainEvents();
    ASSERT_TRUE(cluster_.HasApplied(1, index));
    cluster_.RunFor(kRaftTickInterval);
  }
  cluster_.RunFor(RaftDeferral::kInterval);
  // An entry takes a request and a response for two followers, and an interval for the other two.
  // The first and the last entry are announced to all four.
  EXPECT_LE(cluster_.counters().message_count - initial_count,
            (4 * kEntryCount) + (4 * (1 + (kDuration / RaftDeferral::kInterval))) + 16);
  for (uint32_t node = 2; node <= 5; ++node)
    EXPECT_TRUE(cluster_.HasApplied(node, cluster_.GetCommittedIndex())) << node;
  EXPECT_TRUE(cluster_.GetCore(1).IsQuiescent());
}

TEST_F(RaftFiveVoterTest, EndOfABurstEndsTheDeferral) {
  cluster_.SetIndexOnlyVoters(MakeNodeIds({4, 5}));
  // The bursts end at different phases of the interval.
  for (int burst = 0; burst < 4; ++burst) {
    cluster_.RunFor(2s);
    uint64_t index = 0;
    for (int count = 0; count < 20; ++count) index = cluster_.ProposeCommand(1, true);
    cluster_.DrainEvents();
    EXPECT_FALSE(cluster_.HasApplied(5, index));
    cluster_.RunFor(2 * kRaftTickInterval);
    for (uint32_t node = 2; node <= 5; ++node) EXPECT_TRUE(cluster_.HasApplied(node, index));
  }
}

TEST_F(RaftFiveVoterTest, ReadBarrierAndEntryLimitEndTheDeferral) {
  cluster_.SetIndexOnlyVoters(MakeNodeIds({4, 5}));
  cluster_.RunFor(1s);
  uint64_t index = cluster_.ProposeCommand(1, /*has_attachment=*/true);
  cluster_.DrainEvents();
  EXPECT_TRUE(cluster_.HasApplied(5, index));  // The group was idle.
  index = cluster_.ProposeCommand(1, /*has_attachment=*/true);
  cluster_.DrainEvents();
  EXPECT_FALSE(cluster_.HasApplied(5, index));
  cluster_.StartRead(1);
  cluster_.DrainEvents();
  EXPECT_TRUE(cluster_.HasApplied(5, index));
  for (uint64_t count = 0; count < RaftDeferral::kMaxEntryCount; ++count) {
    EXPECT_EQ(cluster_.GetCore(5).log().GetLastIndex(), index - count);
    index = cluster_.ProposeCommand(1, /*has_attachment=*/true);
    cluster_.DrainEvents();
  }
  EXPECT_TRUE(cluster_.HasApplied(5, index));
}

}  // namespace
}  // namespace hivefs
