// Two of three voters have lost their disks, and the operator accepts that loss, perhaps
// repeatedly.

#include <gtest/gtest.h>

#include "unit/raft/core_cluster.h"

namespace hivefs {
namespace {

class RaftConfirmDiskTest : public testing::Test {
 protected:
  static constexpr uint32_t kSurvivor = 3;

  RaftConfirmDiskTest() {
    for (const uint32_t node : {1, 2, 3})
      cluster_.SetPlacement(node, {.assigned_nodes = MakeNodeIds({1, 2, 3})});
    cluster_.RunFor(1s);
    committed_index_ = cluster_.ProposeCommand(1);
    cluster_.DrainEvents();
  }

  void DamageDisks(uint32_t split_count = 0) {
    for (const uint32_t node : {1, 2}) {
      const RaftMembership membership{kRaftBootstrapPosition, MakeNodeIds({1, 2, 3})};
      cluster_.RestartWithDisk(
          node, {.state = {.hard_state = {.term = kRaftBootstrapPosition.term,
                                          .disk_condition = RaftDiskCondition::kDamaged},
                           .log = RaftEntryLog(kRaftBootstrapPosition)},
                 .applied = {kRaftBootstrapPosition, membership},
                 .split_count = split_count});
    }
    cluster_.RunFor(2s);
  }

  // Returns the number of replicas that have changed.
  int ConfirmDisks(const RaftPeerPresences& peers = {}) {
    int count = 0;
    for (const uint32_t node : {1, 2}) {
      count += cluster_.GetCore(node).ConfirmDisk(peers) ? 1 : 0;
      cluster_.ProcessOutput(node);
    }
    return count;
  }

  // The survivor's heartbeats arrive, and its other messages do not.
  void RunWithoutSurvivorMessages(Duration duration, const std::function<void()>& after_tick) {
    for (; duration > 0s; duration -= kRaftTickInterval) {
      cluster_.RunTick();
      while (cluster_.SyncNextWrite(1) || cluster_.SyncNextWrite(2) ||
             !cluster_.messages().empty()) {
        for (RaftMessage& message : std::exchange(cluster_.messages(), {})) {
          if (message.header.sender.value != kSurvivor) cluster_.DeliverMessage(std::move(message));
        }
      }
      after_tick();
    }
  }

  void ExpectSurvivingLog() {
    EXPECT_TRUE(cluster_.RunUntil([&] {
      return cluster_.HasApplied(1, committed_index_) && cluster_.HasApplied(2, committed_index_);
    }));
    EXPECT_FALSE(cluster_.GetCore(kSurvivor).has_forked());
  }

  RaftCoreCluster cluster_{3, 3};
  uint64_t committed_index_ = 0;
};

TEST_F(RaftConfirmDiskTest, RepetitionKeepsTheVoteFloorWhileTheSurvivorsResponseIsLate) {
  DamageDisks();
  ASSERT_EQ(ConfirmDisks(), 2);
  RunWithoutSurvivorMessages(10s, [&] {
    EXPECT_EQ(ConfirmDisks(), 0);
    EXPECT_FALSE(cluster_.GetCore(1).GetStatus().has_lost_majority);
  });
  ExpectSurvivingLog();
}

TEST_F(RaftConfirmDiskTest, RepetitionCountsNoFurtherLossWhileTheElectionIsDelayed) {
  DamageDisks();
  cluster_.GetCore(kSurvivor).StopAppending();  // It responds, and does not campaign.
  ASSERT_EQ(ConfirmDisks(), 2);
  const uint64_t term = cluster_.GetCore(1).term();
  for (int count = 0; count < 20; ++count) {
    cluster_.RunFor(500ms);
    EXPECT_FALSE(cluster_.GetCore(1).GetStatus().has_lost_majority);
    EXPECT_EQ(ConfirmDisks(), 0);
  }
  EXPECT_EQ(cluster_.GetCore(1).term(), term);
}

TEST_F(RaftConfirmDiskTest, WaitsForASurvivorThatHasMissedASplit) {
  DamageDisks(/*split_count=*/1);
  EXPECT_EQ(ConfirmDisks(), 0);
  EXPECT_EQ(cluster_.GetCore(1).ListAwaitedLiveNodes({}), MakeNodeIds({kSurvivor}));
  cluster_.CloneReplica(kSurvivor, 1);
  cluster_.RunFor(1s);
  EXPECT_EQ(ConfirmDisks(), 2);
  ExpectSurvivingLog();
}

TEST_F(RaftConfirmDiskTest, WaitsForARunningSurvivorThatSendsNoHeartbeats) {
  cluster_.IsolateNode(kSurvivor);
  DamageDisks();
  EXPECT_EQ(ConfirmDisks({.nodes = {{{kSurvivor}, RaftPeerPresence::kRunning}}}), 0);
  // The map assigns the shard to it, so it will open a replica.
  EXPECT_EQ(ConfirmDisks({.nodes = {{{kSurvivor}, RaftPeerPresence::kRunningWithoutReplica}}}), 0);
}

TEST_F(RaftConfirmDiskTest, DoesNotWaitForAFormerVoterWithoutAReplica) {
  cluster_.AllowForks();
  for (const uint32_t node : {1, 2})
    cluster_.SetPlacement(node, {.assigned_nodes = MakeNodeIds({1, 2})});
  DamageDisks(/*split_count=*/1);
  EXPECT_EQ(ConfirmDisks({.nodes = {{{kSurvivor}, RaftPeerPresence::kRunningWithoutReplica}}}), 2);
}

TEST_F(RaftConfirmDiskTest, FailureOfTheSurvivorNeedsAnotherConfirmation) {
  cluster_.AllowForks();
  DamageDisks();
  cluster_.GetCore(kSurvivor).StopAppending();
  ASSERT_EQ(ConfirmDisks(), 2);
  cluster_.RunFor(3s);
  cluster_.CrashNode(kSurvivor);
  cluster_.RunFor(3s);
  ASSERT_EQ(cluster_.FindLeader(), 0U);
  EXPECT_TRUE(cluster_.GetCore(1).GetStatus().has_lost_majority);
  EXPECT_EQ(ConfirmDisks(), 2);
  EXPECT_TRUE(cluster_.RunUntil([&] { return cluster_.FindLeader() != 0; }));
}

}  // namespace
}  // namespace hivefs
