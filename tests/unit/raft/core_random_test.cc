// Random schedules of messages, syncs, crashes, disk restores and membership changes.

#include <gtest/gtest.h>

#include <ranges>

#include "raft/membership_plan.h"
#include "unit/raft/core_cluster.h"
#include "unit/raft/seeds.h"

namespace hivefs {
namespace {

enum class GroupSize : uint8_t {
  kAny,
  kSmall,  // 1 to 3 voters of 3 nodes. Any disks are emptied, or restored and recognized as such.
  kLarge,  // 4 to 6 voters of 7 nodes, with site power cuts after which one node stays down.
};

class RandomSchedule {
 public:
  RandomSchedule(uint64_t seed, GroupSize size)
      : is_large_(size == GroupSize::kLarge),
        is_small_(size == GroupSize::kSmall),
        node_count_(is_large_ ? 7 : 3 + (is_small_ ? 0 : 3 * (seed % 2))),
        cluster_(node_count_, SelectFirstVoterCount(seed), seed),
        fault_interval_(uint64_t{15} << cluster_.DrawBelow(4)) {
    target_.voters = cluster_.GetCore(1).membership().voters;
    if (is_large_ && seed % 2 == 0) cluster_.SetIndexOnlyVoters(MakeNodeIds({4, 5}));
  }

  RaftCoreCluster& cluster() { return cluster_; }
  uint64_t restore_count() const { return restore_count_; }

  bool HasCountedLoss() {
    return std::ranges::any_of(std::views::iota(1U, node_count_ + 1), [this](uint32_t node) {
      return cluster_.IsRunning(node) && cluster_.GetCore(node).term() >= kRaftTermsPerDataLoss;
    });
  }

  bool DiscardRandomAttachment() {
    return cluster_.DiscardNextAttachment(1 + cluster_.DrawBelow(node_count_));
  }

  // Either splits the group again, or lets a random node learn of all splits.
  void AdvanceSplits() {
    if (cluster_.DrawBelow(8 * node_count_) == 0) {
      ++split_count_;
    } else {
      cluster_.CloneReplica(1 + cluster_.DrawBelow(node_count_), split_count_);
    }
  }

  void RunStep() {
    const auto node = static_cast<uint32_t>(1 + cluster_.DrawBelow(node_count_));
    const uint64_t choice = cluster_.DrawBelow(100);
    if (cluster_.DrawBelow(fault_interval_) == 0) {
      InjectFault(node);
      if (is_large_ && choice >= 94) CutSitePower(node);
      if (is_large_) cluster_.SetLateNodes(MakeNodeIds({choice % 2 == 0 ? node : 0}));
      if (has_frequent_removals_) RecreateIfRemoved(node);
      if (has_frequent_removals_ && choice < 15) DrawTarget();
    } else if (choice < 60) {
      // Recovering voters send many more messages.
      for (int count = is_large_ ? 4 : 1; count > 0; --count) DeliverRandomMessage();
    } else if (choice < 85) {
      cluster_.SyncNextWrite(node);
    } else if (choice < 91) {
      cluster_.RunTick();
    } else if (!cluster_.IsRunning(node)) {
      if (node != absent_node_) cluster_.StartNode(node);
    } else if (cluster_.GetCore(node).CheckProposalsAllowed().ok()) {
      ActAsLeader(node);
    }
  }

  // Returns false if the group need not commit, because it has under four voters or one of them
  // knows of a loss of its state.
  bool ExpectProgressWithoutOneNode() {
    absent_node_ = 1 + cluster_.DrawBelow(node_count_);
    cluster_.CrashNode(absent_node_);
    HealFaults();
    cluster_.RunFor(10s);
    const RaftCore* newest = nullptr;
    for (uint32_t node = 1; node <= node_count_; ++node) {
      if (node == absent_node_) continue;
      const RaftCore& core = cluster_.GetCore(node);
      if (newest == nullptr || core.log().GetLastPosition() > newest->log().GetLastPosition())
        newest = &core;
    }
    const auto& [committed, latest] = newest->memberships();
    if (std::min(committed.voters.size(), latest.voters.size()) < 4) return false;
    for (const NodeId voter : ListRaftQuorumVoters(newest->memberships())) {
      if (voter.value != absent_node_ &&
          cluster_.GetCore(voter.value).disk_condition() != RaftDiskCondition::kIntact) {
        return false;
      }
    }
    const uint32_t leader = cluster_.FindLeader();
    const uint64_t index = leader == 0 ? UINT64_MAX : cluster_.ProposeCommand(leader);
    cluster_.DrainEvents();
    EXPECT_GE(cluster_.GetCommittedIndex(), index) << DescribeNodes();
    return true;
  }

  // Without faults, the group must reach the target membership and commit a new entry everywhere.
  bool HealAndConverge() {
    absent_node_ = 0;
    HealFaults();
    cluster_.RunFor(3s);
    if (restore_count_ > 0) ConfirmDisksOfALostMajority();
    if (!cluster_.ChangeMembers(target_)) return false;
    const uint64_t index = cluster_.ProposeCommand(cluster_.FindLeader());
    return cluster_.RunUntil([&] {
      return std::ranges::all_of(target_.voters, [&](NodeId node) {
        return cluster_.HasApplied(node.value, index) && cluster_.GetCore(node.value).IsQuiescent();
      });
    });
  }

  std::string DescribeNodes() {
    std::string text = fmt::format("target [{}]\n", fmt::join(target_.voters, ","));
    for (uint32_t node = 1; node <= node_count_; ++node) {
      if (!cluster_.IsRunning(node)) continue;
      const RaftCore& core = cluster_.GetCore(node);
      const RaftReplicaStatus status = core.GetStatus();
      text += fmt::format(
          "node {}: term {} leader {} voters [{}] learners [{}] at {} last {}.{} commit {} "
          "recovering {} disk {} awaits [{}]\n",
          node, status.term, status.leader, fmt::join(status.voters, ","),
          fmt::join(status.learners, ","), status.membership_index,
          core.log().GetLastPosition().term, status.last_index, status.commit_index,
          status.is_recovering, static_cast<int>(core.disk_condition()),
          fmt::join(status.awaited_nodes, ","));
    }
    return text;
  }

 private:
  uint32_t SelectFirstVoterCount(uint64_t seed) const {
    if (is_large_) return 4 + (seed % 3);
    if (is_small_) return 1 + (seed % 3);
    return seed % 4 == 1 ? 5 : 3;
  }

  void HealFaults() {
    cluster_.HealLinks();
    for (uint32_t node = 1; node <= node_count_; ++node) {
      cluster_.SetDiskStalled(node, false);
      cluster_.CloneReplica(node, split_count_);
      if (node != absent_node_) cluster_.StartNode(node);
    }
  }

  void CutSitePower(uint32_t absent_node) {
    for (uint32_t node = 1; node <= node_count_; ++node) cluster_.CrashNode(node);
    absent_node_ = cluster_.DrawBelow(4) == 0 ? 0 : absent_node;
  }

  // One lost disk and a voter that has not written yet look like two lost disks, which need the
  // operator. One alone must not. The checks of the cluster still allow no loss.
  void ConfirmDisksOfALostMajority() {
    std::vector<uint32_t> lost_nodes;
    for (uint32_t node = 1; node <= node_count_; ++node) {
      if (cluster_.GetCore(node).disk_condition() != RaftDiskCondition::kIntact)
        lost_nodes.push_back(node);
    }
    for (const uint32_t node : lost_nodes) {
      const RaftReplicaStatus status = cluster_.GetCore(node).GetStatus();
      if (!status.has_lost_majority || !status.awaited_nodes.empty()) continue;
      EXPECT_GT(lost_nodes.size(), 1U) << DescribeNodes();
      cluster_.GetCore(node).ConfirmDisk();
    }
  }

  void DeliverRandomMessage() {
    std::deque<RaftMessage>& messages = cluster_.messages();
    if (!delayed_messages_.empty() && cluster_.DrawBelow(30) == 0) {
      const uint64_t age = cluster_.DrawBelow(std::min<uint64_t>(delayed_messages_.size(), 8));
      cluster_.DeliverMessage(delayed_messages_[delayed_messages_.size() - 1 - age]);
    }
    if (messages.empty()) return;
    if (cluster_.DrawBelow(4) == 0)
      std::swap(messages[0], messages[cluster_.DrawBelow(messages.size())]);
    RaftMessage message = std::move(messages.front());
    messages.pop_front();
    if (cluster_.DrawBelow(12) == 0) {
      delayed_messages_.push_back(std::move(message));
    } else {
      cluster_.DeliverMessage(std::move(message));
    }
  }

  void ActAsLeader(uint32_t node) {
    cluster_.DeliverNextSnapshot(node);
    cluster_.StartRead(node);
    if (cluster_.DrawBelow(4) != 0) cluster_.ProposeCommand(node, cluster_.DrawBelow(2) == 0);
    AdvanceRaftMembership(cluster_.GetCore(node), target_);
    cluster_.ProcessOutput(node);
  }

  void InjectFault(uint32_t node) {
    const auto peer = static_cast<uint32_t>(1 + cluster_.DrawBelow(node_count_));
    switch (cluster_.DrawBelow(14)) {
      case 0:
        return cluster_.CrashNode(node);
      case 1:
        return cluster_.CutLink(node, peer);
      case 2:
        return cluster_.IsolateNode(node);
      case 3:
        return backups_[node].push_back(cluster_.CopyDisk(node));
      case 4:
      case 5:
        return RestoreDisk(node);
      case 6:
        return DrawTarget();
      case 7:
        if (cluster_.IsRunning(node)) cluster_.TrimLog(node);
        return;
      case 8:
        if (cluster_.IsRunning(node))
          std::ignore = cluster_.GetCore(node).StartLeadershipTransfer({peer});
        return;
      case 9:
        return cluster_.SetDiskStalled(node, cluster_.DrawBelow(4) == 0);
      case 10:
        return RecreateIfRemoved(node);
      default:
        return cluster_.HealLinks();
    }
  }

  // A group survives one lost disk at a time, so the previous victim must have caught up.
  void RestoreDisk(uint32_t node) {
    if (is_small_) return LoseDiskKnowingly(node);
    if (min_voter_count_ == 1) return;
    if (restored_node_ != 0 && restored_node_ != node &&
        !(cluster_.IsRunning(restored_node_) &&
          !cluster_.GetCore(restored_node_).IsAwaitingPeers() &&
          cluster_.HasApplied(restored_node_, cluster_.GetCommittedIndex()))) {
      return;
    }
    restored_node_ = node;
    ++restore_count_;
    const std::vector<RaftCoreCluster::DiskImage>& backups = backups_[node];
    const uint64_t index = cluster_.DrawBelow(backups.size() + 1);
    cluster_.RestartWithDisk(
        node, index < backups.size() ? backups[index] : RaftCoreCluster::MakeEmptyDisk());
  }

  // Most losses end the group's progress, so they are rarer than other faults.
  void LoseDiskKnowingly(uint32_t node) {
    if (cluster_.DrawBelow(4) != 0) return;
    ++restore_count_;
    const std::vector<RaftCoreCluster::DiskImage>& backups = backups_[node];
    const uint64_t index = cluster_.DrawBelow(2 * backups.size() + 1);
    RaftCoreCluster::DiskImage disk =
        index < backups.size() ? backups[index] : RaftCoreCluster::MakeEmptyDisk();
    disk.is_known_restored = index < backups.size();
    // The node's record of its disks prevents the bootstrap of a new group.
    RaftDiskCondition& condition = disk.state.hard_state.disk_condition;
    if (condition == RaftDiskCondition::kEmpty) condition = RaftDiskCondition::kDamaged;
    cluster_.RestartWithDisk(node, std::move(disk));
  }

  void RecreateIfRemoved(uint32_t node) {
    if (cluster_.FindLeader() == 0) return;
    const RaftCore& leader = cluster_.GetCore(cluster_.FindLeader());
    if (leader.membership().HasMember({node}) ||
        leader.commit_index() < std::max(leader.log().GetLastIndex(), cluster_.GetCommittedIndex()))
      return;
    cluster_.RecreateReplica(node);
  }

  void DrawTarget() {
    const uint64_t mean_voter_count = is_large_ ? 5 : 3 - (is_small_ ? 1 : 0);
    RaftMemberSets target;
    for (uint32_t node = 1; node <= node_count_; ++node) {
      const uint64_t choice = cluster_.DrawBelow(node_count_ + 1);
      if (choice < mean_voter_count) target.voters.push_back({node});
      if (choice == mean_voter_count) target.learners.push_back({node});
    }
    if (target.voters.size() >= min_voter_count_ && target.voters.size() <= 6) target_ = target;
  }

  const bool is_large_;
  const bool is_small_;
  const uint32_t node_count_;
  RaftCoreCluster cluster_;
  const uint64_t fault_interval_;
  const size_t min_voter_count_ = is_large_ ? 4 : 1 + cluster_.DrawBelow(is_small_ ? 1 : 3);
  const bool has_frequent_removals_ = cluster_.DrawBelow(2) == 0;
  RaftMemberSets target_;
  std::vector<RaftMessage> delayed_messages_;
  std::map<uint32_t, std::vector<RaftCoreCluster::DiskImage>> backups_;
  uint32_t split_count_ = 0;
  uint32_t absent_node_ = 0;
  uint32_t restored_node_ = 0;
  uint64_t restore_count_ = 0;
};

void RunSchedules(GroupSize size) {
  uint64_t progress_check_count = 0;
  RaftCoreCluster::Counters totals;
  uint64_t restore_count = 0;
  for (const uint64_t seed : ListRaftTestSeeds(400)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    RandomSchedule schedule(seed, size);
    for (int step = 0; step < 10000 && !testing::Test::HasFailure(); ++step) schedule.RunStep();
    if (size == GroupSize::kLarge && !testing::Test::HasFailure() &&
        schedule.ExpectProgressWithoutOneNode())
      ++progress_check_count;
    ASSERT_FALSE(testing::Test::HasFailure());
    ASSERT_TRUE(schedule.HealAndConverge()) << schedule.DescribeNodes();
    const RaftCoreCluster::Counters& counters = schedule.cluster().counters();
    totals.completed_read_count += counters.completed_read_count;
    totals.installed_snapshot_count += counters.installed_snapshot_count;
    totals.loaded_attachment_count += counters.loaded_attachment_count;
    totals.replaced_entry_count += counters.replaced_entry_count;
    restore_count += schedule.restore_count();
  }
  EXPECT_GT(totals.completed_read_count, 0U);
  EXPECT_GT(totals.installed_snapshot_count, 0U);
  EXPECT_GT(totals.loaded_attachment_count, 0U);
  EXPECT_GT(totals.replaced_entry_count, 0U);
  EXPECT_GT(restore_count, 0U);
  EXPECT_EQ(progress_check_count > 0, size == GroupSize::kLarge);
}

TEST(RaftCoreRandomTest, StaysSafeAndConverges) { RunSchedules(GroupSize::kAny); }

TEST(RaftCoreRandomTest, StaysSafeWhileReplicasDiscardEntries) {
  uint64_t discard_count = 0;
  for (const uint64_t seed : ListRaftTestSeeds(100)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    RandomSchedule schedule(seed, seed % 5 == 0 ? GroupSize::kLarge : GroupSize::kAny);
    for (int step = 0; step < 10000 && !HasFailure(); ++step) {
      schedule.RunStep();
      if (step % 8 == 0 && schedule.DiscardRandomAttachment()) ++discard_count;
    }
    ASSERT_FALSE(HasFailure());
    ASSERT_TRUE(schedule.HealAndConverge()) << schedule.DescribeNodes();
  }
  EXPECT_GT(discard_count, 0U);
}

// A child must have every entry that an ancestor has committed, also after its own start.
TEST(RaftCoreRandomTest, StaysSafeWhileReplicasAreCloned) {
  constexpr std::array kSizes = {GroupSize::kAny, GroupSize::kAny, GroupSize::kAny,
                                 GroupSize::kSmall, GroupSize::kLarge};
  uint64_t inherited_recovery_count = 0;
  for (const uint64_t seed : ListRaftTestSeeds(300)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    const GroupSize size = kSizes[seed % kSizes.size()];
    RandomSchedule schedule(seed, size);
    const int split_interval = 8 << (seed / kSizes.size() % 4);
    for (int step = 0; step < 10000 && !HasFailure() && !schedule.HasCountedLoss(); ++step) {
      schedule.RunStep();
      if (step % split_interval == 0) schedule.AdvanceSplits();
    }
    ASSERT_FALSE(HasFailure()) << schedule.DescribeNodes();
    if (size != GroupSize::kSmall) {
      ASSERT_TRUE(schedule.HealAndConverge()) << schedule.DescribeNodes();
    }
    inherited_recovery_count += schedule.cluster().counters().inherited_recovery_count;
  }
  EXPECT_GT(inherited_recovery_count, 0U);
}

// The group may wait for the operator or count a loss, and must otherwise keep all its entries.
TEST(RaftCoreRandomTest, SmallGroupsLoseNoEntryUnnoticed) {
  uint64_t restore_count = 0;
  for (const uint64_t seed : ListRaftTestSeeds(400)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    RandomSchedule schedule(seed, GroupSize::kSmall);
    for (int step = 0; step < 10000 && !HasFailure() && !schedule.HasCountedLoss(); ++step)
      schedule.RunStep();
    ASSERT_FALSE(HasFailure()) << schedule.DescribeNodes();
    restore_count += schedule.restore_count();
  }
  EXPECT_GT(restore_count, 0U);
}

TEST(RaftCoreRandomTest, LargeGroupsStaySafeAndCommitWithoutOneNode) {
  RunSchedules(GroupSize::kLarge);
}

}  // namespace
}  // namespace hivefs
