#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <random>
#include <set>
#include <string>

#include "raft/membership_plan.h"

namespace hivefs {

std::vector<NodeId> MakeNodeIds(std::initializer_list<uint32_t> values);

// Consensus cores of one group whose messages, syncs and clock the test controls. Every action
// checks election safety, agreement, leader completeness, read barriers and attachment durability.
class RaftCoreCluster {
 public:
  struct DiskImage {
    RaftDurableState state;
    RaftAppliedState applied;
    bool is_known_restored = false;
    uint32_t split_count = 0;  // Replicas with different counts exchange no message.
  };

  // Nodes 1 to `voter_count` are the initial voters. The others start as joining replicas.
  RaftCoreCluster(uint32_t node_count, uint32_t voter_count, uint64_t seed = 1);
  ~RaftCoreCluster();

  RaftCore& GetCore(uint32_t node);
  bool IsRunning(uint32_t node) const;
  // The running leader of the highest term, or 0.
  uint32_t FindLeader();
  uint64_t GetCommittedIndex() const { return committed_.size() + kRaftBootstrapPosition.index; }
  bool HasApplied(uint32_t node, uint64_t index) const;
  std::vector<NodeId> ListAttachmentHolders(RaftPosition position);
  uint64_t DrawBelow(uint64_t limit) { return random_() % limit; }

  // Discards the unsynced writes.
  void CrashNode(uint32_t node);
  void StartNode(uint32_t node);
  void RestartNode(uint32_t node);
  DiskImage CopyDisk(uint32_t node) const;
  void RestartWithDisk(uint32_t node, DiskImage disk);
  static DiskImage MakeEmptyDisk();
  // Deletes the replica, and starts a joining one on its tombstone.
  void RecreateReplica(uint32_t node);
  // Follows one child of each split: replaces the replica by its descendant after `split_count`
  // splits, unless it is that already. Some of its unsynced writes are lost.
  void CloneReplica(uint32_t node, uint32_t split_count);
  void CutLink(uint32_t sender, uint32_t receiver) { cut_links_.emplace(sender, receiver); }
  void IsolateNode(uint32_t node);
  void HealLinks() { cut_links_.clear(); }
  void SetDiskStalled(uint32_t node, bool is_stalled);
  void SetCongestedNode(uint32_t node) { congested_node_ = node; }  // 0 for none.
  void SetSlowNode(uint32_t node) { slow_node_ = node; }
  void SetLateNodes(std::vector<NodeId> nodes) { late_nodes_ = std::move(nodes); }
  void SetIndexOnlyVoters(std::vector<NodeId> nodes) { index_only_voters_ = std::move(nodes); }
  void SetPlacement(uint32_t node, RaftPlacement placement);
  // For faults beyond the promises: ends the checks of leaders and committed entries.
  void AllowForks() { allows_forks_ = true; }

  uint64_t ProposeCommand(uint32_t node, bool has_attachment = false);
  void StartRead(uint32_t node);
  // Acts on the output of a core that the test has changed.
  void ProcessOutput(uint32_t node);

  // Single steps.
  std::deque<RaftMessage>& messages() { return messages_; }
  void DeliverMessage(RaftMessage message);
  void DeliverQueuedMessages();
  bool SyncNextWrite(uint32_t node);
  // As if the first unsynced attachment had failed for too long.
  bool DiscardNextAttachment(uint32_t node);
  bool DeliverNextSnapshot(uint32_t node);
  void TrimLog(uint32_t node);
  void RunTick();

  // Delivers and syncs until nothing is pending. The clock stands still.
  void DrainEvents();
  void RunFor(Duration duration);
  [[nodiscard]] bool RunUntil(const std::function<bool()>& condition, Duration timeout = 30s);
  // Runs until a leader has committed the membership. Returns false after a timeout.
  [[nodiscard]] bool ChangeMembers(const RaftMemberSets& target);
  [[nodiscard]] bool ChangeVoters(std::initializer_list<uint32_t> voters) {
    return ChangeMembers({.voters = MakeNodeIds(voters)});
  }

  struct Counters {
    uint64_t message_count = 0;
    uint64_t completed_read_count = 0;
    uint64_t installed_snapshot_count = 0;
    uint64_t loaded_attachment_count = 0;
    uint64_t replaced_entry_count = 0;
    uint64_t inherited_recovery_count = 0;
  };
  const Counters& counters() const { return counters_; }

 private:
  class Node;

  bool CanReach(uint32_t sender, uint32_t receiver) const;
  void StoreNextWrite(Node& owner);
  void CheckLeadership(Node& node);
  void CheckCommittedEntries(Node& node);
  void ApplyEntries(Node& node);
  void CompleteReads(Node& node);

  std::mt19937_64 random_;
  TimePoint now_{1s};
  std::map<uint32_t, std::unique_ptr<Node>> nodes_;
  std::deque<RaftMessage> messages_;
  std::set<std::pair<uint32_t, uint32_t>> cut_links_;
  uint32_t congested_node_ = 0;
  uint32_t slow_node_ = 0;
  bool allows_forks_ = false;
  std::vector<NodeId> late_nodes_;
  std::vector<NodeId> index_only_voters_;
  uint64_t proposal_count_ = 0;
  std::set<uint64_t> elected_terms_;
  std::map<uint64_t, RaftEntry> committed_;
  std::map<uint64_t, uint64_t> commit_indexes_by_term_;
  std::map<RaftPosition, std::set<NodeId>> attachment_holders_;
  Counters counters_;
};

}  // namespace hivefs
