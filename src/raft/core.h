#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/units.h"
#include "raft/deferral.h"
#include "raft/durable_state.h"
#include "raft/messages.h"
#include "raft/recovery/restart_rule.h"
#include "raft/replica_status.h"

namespace hivefs {

// What the heartbeats between two nodes say about one group.
enum class RaftPeerLink : uint8_t {
  kSilent,  // The node sends no heartbeats.
  kAlive,
  kLinked,  // Its replica is this replica's leader or follower in the given term.
};

// What a confirmation knows about a peer from outside the heartbeats.
enum class RaftPeerPresence : uint8_t {
  kUnknown,
  kRunning,  // It has a replica of the group, an ancestor or a descendant, or it may have one.
  kRunningWithoutReplica,
  kNotInMap,  // No request can reach it.
};

struct RaftPeerPresences {
  RaftPeerPresence GetPresence(NodeId node) const {
    const auto entry = nodes.find(node);
    return entry == nodes.end() ? default_presence : entry->second;
  }

  std::map<NodeId, RaftPeerPresence> nodes;
  RaftPeerPresence default_presence = RaftPeerPresence::kUnknown;
};

// The inputs that a core reads on demand.
class RaftCoreContext {
 public:
  virtual ~RaftCoreContext() = default;

  virtual TimePoint GetTime() = 0;
  virtual uint64_t GenerateRandom() = 0;
  virtual RaftPeerLink GetPeerLink(NodeId node, uint64_t term) = 0;
  // See RaftPeerMonitor::IsPeerCongested.
  virtual bool IsPeerCongested(NodeId node) = 0;
  // See NodeInfo::is_slow and is_stopping. It affects only timing, so replicas need not agree.
  virtual bool IsNodeSlow(NodeId node) = 0;
  // See GetIndexOnlyVoters. Replicas need not agree on this either.
  virtual bool IsIndexOnlyVoter(NodeId node) = 0;
  // See RaftPeerDelays. A late voter is omitted if an index-only one can take its attachments.
  virtual bool IsNodeLate(NodeId /*node*/) { return false; }
  // See StateMachine::IsNodeNearlyFull.
  virtual bool IsNodeNearlyFull(NodeId /*node*/) { return false; }
  virtual void RecordAttachmentAnswer(Duration /*latency*/) {}
  virtual void RecordPendingAttachment(NodeId /*node*/, Duration /*age*/) {}
  virtual RaftPlacement GetPlacement() = 0;
  // See RaftHostOptions::has_restored_disk.
  virtual bool HasRestoredDisk() = 0;
  // True while the driver repeats a failed StateMachine::PersistAttachment.
  virtual bool HasFailedAttachment() { return false; }
  // The memory of the committed entries that may be in flight to a follower that catches up.
  virtual uint64_t GetCatchUpWindowBytes() { return 4 * kMiB; }
};

// The actions that a core asks of its driver. They may all start at once.
struct RaftOutput {
  std::optional<RaftWrite> write;  // Answered with CompleteWrite.
  std::vector<RaftMessage> messages;
  std::vector<NodeId> snapshot_targets;        // Answered with CompleteSnapshotTransfer.
  std::vector<RaftPosition> attachment_loads;  // Answered with CompleteAttachmentLoad.
  bool must_rebuild = false;  // The replica is to be replaced by one with no state.
  // With `must_rebuild`: the last entry that the leader's log has too, if that is known.
  std::optional<RaftPosition> common_position;
};

inline constexpr Duration kRaftTickInterval = 50ms;

// The Raft protocol for one replica, with no I/O. Messages may be lost, repeated and reordered.
// The definitions are in core.cc, core_election.cc, core_follower.cc, core_leader.cc,
// core_replication.cc, core_recovery.cc and core_fork.cc.
class RaftCore {
 public:
  // `state.log` contains `applied.position`. With `parent`, `state` is the result of all writes
  // that the parent has completed, and perhaps of later ones, and the replica needs no recovery.
  RaftCore(RaftCoreContext& context, NodeId self, RaftDurableState state,
           const RaftAppliedState& applied, const std::optional<RaftParentState>& parent = {});
  // For the children of a split, after the last event. Returns nullopt if they must recover.
  std::optional<RaftParentState> GetParentState() const;

  void ReceiveMessage(RaftMessage message);
  // Call every kRaftTickInterval unless IsQuiescent, and when a peer link may have changed.
  void RunTick();
  bool IsQuiescent() const;
  // True for a follower that is quiescent if its leader's node is linked and not congested.
  bool IsPlainFollower() const {
    return !recovery_ && role_ == RaftRole::kFollower && leader_ && !HasDiscardedEntry();
  }
  RaftOutput TakeOutput();
  // All writes up to `serial` are durable, with their attachments.
  void CompleteWrite(uint64_t serial);
  // Forgets the entries from `first_index` on, whose attachment cannot be stored, as a crash would.
  // If it returns true, the caller removes them from their writes, none of which may have started.
  bool DiscardEntries(uint64_t first_index);
  // True until the last discarded entry is durable here, committed or replaced.
  bool HasDiscardedEntry() const;

  // kNotLeader, or kUnavailable during a leadership transfer.
  Status CheckProposalsAllowed() const;
  // These two require CheckProposalsAllowed.
  uint64_t ProposeCommand(Buffer command, BufferList attachment);
  // At most one voter differs from the latest membership. Has no effect until the previous change
  // and an entry of this term have committed.
  void ProposeMembership(std::vector<NodeId> voters, std::vector<NodeId> learners);
  Status StartLeadershipTransfer(NodeId target);
  // Ends the deferral of all present entries. See RaftDeferral.
  void FlushDeferredEntries() { deferral_.Flush(log_.GetLastIndex()); }
  // Ends the deferral for the follower `node`. Returns false if nothing was deferred.
  bool AnnounceCommits(NodeId node);

  // On the leader: it still led after this call once GetConfirmedRound reaches the result.
  uint64_t RequestReadRound();
  uint64_t GetConfirmedRound() const;
  // On the leader: whether it forms a quorum together with `followers`.
  bool HasQuorumWith(const std::vector<NodeId>& followers) const;

  // Stops sending from the log to the responsive followers that lack over `max_bytes` of its
  // entries up to `last_index`, and returns their match indexes. CompleteSnapshotTransfer resumes
  // each.
  std::map<NodeId, uint64_t> SuspendLaggingFollowers(uint64_t last_index, uint64_t max_bytes);
  // Sends committed entries, which the log may have dropped, to a follower that is suspended or has
  // installed its snapshot. It precedes CompleteSnapshotTransfer.
  void SendCommittedEntries(NodeId target, RaftPosition previous, std::vector<RaftEntry> entries);
  // `installed_index` is 0 after a failure.
  void CompleteSnapshotTransfer(NodeId target, uint64_t installed_index);
  // `attachment` is empty after a failure.
  void CompleteAttachmentLoad(RaftPosition position, BufferList attachment);
  // Follows the sender of a snapshot. Returns false if `term` is outdated.
  bool AcceptLeader(NodeId leader, uint64_t term);
  // Discards the log and returns the write that must become durable atomically with the snapshot.
  // It supersedes all earlier writes. Returns nullopt if the log already covers the snapshot.
  std::optional<RaftWrite> InstallSnapshot(const RaftAppliedState& snapshot);

  // The replica no longer leads, campaigns or accepts entries. It still votes, and responds to the
  // recovery of its peers.
  void StopAppending();

  // The replica keeps its state, and counts in no quorum until ConfirmDisk.
  void StopForkedReplica();
  // Ends a voter's recovery without the responses of silent nodes, or discards a forked log.
  // Returns false if nothing changed, as while ListAwaitedLiveNodes is not empty.
  bool ConfirmDisk(const RaftPeerPresences& peers = {});
  // True if ConfirmDisk would act, at the latest once all live nodes have responded.
  bool CanConfirmDisk() const;
  // The running nodes whose response the recovery lacks and can expect. Empty unless ConfirmDisk
  // would end a recovery.
  std::vector<NodeId> ListAwaitedLiveNodes(const RaftPeerPresences& peers) const;
  // True if ConfirmDisk would give up entries that may have committed.
  bool WouldConfirmationLoseData() const;
  // See RaftRecovery::ListSilentSuccessors. Empty unless ConfirmDisk would end a recovery.
  std::vector<NodeId> ListSilentSuccessors() const;
  bool IsAwaitingPeers() const { return is_recovering_ || IsBehindVoteFloor(); }

  // The index that all members have reached. With `responsive_only`, a leader counts only the
  // responsive ones to which it sends from its log.
  uint64_t GetReplicatedIndex(bool responsive_only) const;
  // See Replica::FindLaggingFollower.
  NodeId FindLaggingFollower() const;
  // See RaftAppendAccepted::unapplied_count.
  void SetUnappliedCount(uint64_t count) { unapplied_count_ = count; }
  // Drops applied entries up to `last_index` while the log holds more than `target_bytes`.
  void TrimLog(uint64_t last_index, uint64_t target_bytes);

  bool IsLeader() const { return role_ == RaftRole::kLeader; }
  NodeId leader() const { return leader_; }
  uint64_t term() const { return hard_state_.term; }
  RaftDiskCondition disk_condition() const { return hard_state_.disk_condition; }
  bool has_forked() const { return has_forked_; }
  const RaftHistory& history() const { return history_; }
  NodeId last_transfer_target() const { return last_transfer_target_; }
  uint64_t commit_index() const { return commit_index_; }
  uint64_t durable_index() const { return durable_index_; }
  const RaftEntryLog& log() const { return log_; }
  const RaftMembership& membership() const { return memberships_.latest; }
  const RaftMemberships& memberships() const { return memberships_; }
  // The followers of a leader, or the leader of a follower.
  std::vector<NodeId> GetLinkedNodes() const;
  // Sets all fields but `shard` and `applied_index`.
  RaftReplicaStatus GetStatus() const;

 private:
  enum class ReplicationMode : uint8_t { kProbing, kStreaming, kSnapshot };

  // Measures, at each tick, for how long a replica has lacked a committed entry.
  struct LagTimer {
    void Update(uint64_t durable_index, uint64_t commit_index, TimePoint now) {
      if (durable_index >= awaited_index)
        *this = {.awaited_index = commit_index, .start_time = now};
      lag = now - start_time;
    }

    uint64_t awaited_index = 0;
    TimePoint start_time;
    Duration lag{};
  };

  struct InFlightRequest {
    uint64_t last_index = 0;
    uint64_t size = 0;
    std::optional<TimePoint> attachment_time;  // When it was sent, if it has an attachment.
  };

  // The leader's state for one other member.
  struct Progress {
    ReplicationMode mode = ReplicationMode::kProbing;
    uint64_t next_index = 0;
    uint64_t match_index = 0;
    std::deque<InFlightRequest> in_flight;
    uint64_t in_flight_bytes = 0;
    uint64_t sent_commit_index = 0;
    uint64_t acknowledged_commit_index = 0;
    uint64_t acknowledged_round = 0;
    uint64_t probe_round = 0;  // Responses of earlier rounds do not change `mode`.
    RaftEligibility eligibility = RaftEligibility::kMajority;
    bool is_in_read_quorum = false;  // Its response helped to confirm the last read round.
    std::optional<bool> is_omitted;  // From UpdateOmissions, until a tick resets it.
    bool is_late = false;
    TimePoint lateness_time;  // When `is_late` last agreed with the context.
    TimePoint next_probe_time;
    TimePoint contact_deadline;
    LagTimer lag_timer;
    uint64_t unapplied_count = 0;
    TimePoint advance_time = TimePoint::min();   // When `match_index` last grew.
    TimePoint omission_time = TimePoint::min();  // When it last missed an attachment.
  };

  using FollowerValues = absl::FunctionRef<uint64_t(NodeId, const Progress&)>;

  // The last recovery of a peer. Responses to rounds before `first_valid_round` may come from its
  // previous process.
  struct PeerRecovery {
    uint64_t recovery_round = 0;
    uint64_t first_valid_round = 0;
  };

  struct PendingWrite {
    uint64_t serial = 0;
    uint64_t last_index = 0;
    uint64_t commit_index = 0;
  };

  struct HeldMessage {
    uint64_t write_serial = 0;
    RaftMessage message;
  };

  // How long one message proves that a peer is responsive, without a link.
  static constexpr Duration kContactTimeout = 800ms;
  static constexpr Duration kRetryInterval = 200ms;
  // Gives a more preferred voter time to win the first election after a start.
  static constexpr Duration kStartupElectionStagger = 500ms;

  // core.cc
  RaftMessage MakeMessage(NodeId receiver, uint64_t round, RaftMessageBody body) const;
  void SendMessage(NodeId receiver, uint64_t round, RaftMessageBody body);
  // Sends once the present log and hard state are durable.
  void SendWhenDurable(NodeId receiver, uint64_t round, RaftMessageBody body);
  bool AcceptTerm(const RaftMessage& message);
  bool IsResponseValid(const RaftMessageHeader& header) const;
  bool HasUnwrittenState() const;
  RaftWrite TakeWrite();
  void AppendEntry(RaftEntry entry);
  void AdvanceCommitIndex(uint64_t index);
  void BecomeFollower(uint64_t term);
  RaftPeerLink GetLink(NodeId node) const { return context_.GetPeerLink(node, term()); }

  // core_election.cc
  void HandleMessage(const RaftMessageHeader& header, RaftVoteRequest request);
  void HandleMessage(const RaftMessageHeader& header, RaftVoteResponse response);
  void RunElectionTick();
  bool HasResponsiveLeader() const;
  bool HasHealthyLeader() const;
  void ForgetLeader();
  // `base` plus a random duration of up to the same length.
  Duration RandomizeTimeout(Duration base);
  // The number of voters that are preferred to this node, without the present leader.
  int GetElectionRank() const;
  Duration GetVoteTimeout();
  // The quorums in which this replica supports a candidate whose log ends at `candidate_last`.
  RaftEligibility GetVoteEligibility(RaftPosition candidate_last) const;
  void StartCampaign(RaftRole role);
  void CountVotes();

  // core_follower.cc
  void HandleMessage(const RaftMessageHeader& header, RaftAppendRequest request);
  void HandleMessage(const RaftMessageHeader& header, RaftHeartbeatRequest request);
  void HandleMessage(const RaftMessageHeader& header, RaftCampaignRequest request);
  void RemoveLogSuffix(uint64_t first_index);

  // core_leader.cc
  void HandleMessage(const RaftMessageHeader& header, RaftAppendAccepted response);
  void HandleMessage(const RaftMessageHeader& header, RaftAppendRejected response);
  void HandleMessage(const RaftMessageHeader& header, RaftHeartbeatResponse response);
  // Returns nullptr if the response must be ignored.
  Progress* RecordResponse(const RaftMessageHeader& header);
  void BecomeLeader();
  void AppendTermRecord();
  void ClearLeaderState();
  void UpdateFollowerSet();
  void RunLeaderTick();
  bool HasSlowDisk() const;
  void UpdateSyncLatency(TimePoint now);
  bool IsTransferDue() const;
  bool IsMembershipFinal() const;
  bool IsResponsive(NodeId node, const Progress& progress) const;
  bool IsSilent(NodeId node, const Progress& progress) const;
  bool IsSynchronized(NodeId node, const Progress& progress) const;
  // True if the follower has answered every request, so that a probe would repeat nothing.
  bool HasAcknowledgedRequests(NodeId node, const Progress& progress) const;
  RaftVoterValue GetVoterValue(NodeId voter, uint64_t own_value, FollowerValues get_value) const;
  // The greatest value that a quorum has reached.
  uint64_t GetQuorumValue(uint64_t own_value, FollowerValues get_value) const;
  void UpdateLeaderCommitIndex();

  // core_replication.cc
  void StartProbing(Progress& progress, uint64_t next_index);
  void SendLeaderMessages();
  void StartReadRound();
  void SendHeartbeats();
  void SendEntries(NodeId node, Progress& progress);
  // The last index that may be sent to `node` now.
  uint64_t GetSendLimit(NodeId node, Progress& progress);
  // Omits the slow, late and index-only followers, except for as few as a commit needs.
  void UpdateOmissions();
  // Returns whether this group treats `node` as late.
  bool UpdateLateness(NodeId node, Progress& progress);
  bool CanCommitWithoutOmitted() const;
  void ReportPendingAttachment(NodeId node, const Progress& progress);
  void SendProbe(NodeId node, Progress& progress);
  // The last index that fits RaftCoreContext::GetCatchUpWindowBytes.
  uint64_t GetCatchUpLimit(const Progress& progress) const;
  void SendAppendRequest(NodeId node, Progress& progress, std::vector<RaftEntry> entries);
  // Requests the attachment and returns false if the entry cannot be sent yet.
  bool PrepareEntry(uint64_t index);
  void ReleaseAttachments(uint64_t last_index);

  // core_recovery.cc
  void HandleMessage(const RaftMessageHeader& header, RaftRecoveryRequest request);
  void HandleMessage(const RaftMessageHeader& header, RaftRecoveryResponse response);
  void StartRecovery();
  void InheritRecovery(const RaftParentState& parent);
  void RunRecoveryTick();
  void ForgetPeer(NodeId node);
  void FinishRecoveryIfComplete();
  void FinishRecovery(uint64_t highest_term, RaftVoteFloor vote_floor);
  // True from a recognized restore until the log has reached the vote floor.
  bool IsRecoveringFromRestore() const;
  // See kRaftTermsPerDataLoss.
  void CountDataLoss(uint64_t highest_term, bool is_accepted);
  void UpdateDiskCondition();
  bool HasLostMajority() const;
  // True if the running refresh of `vote_floor_` has found a voter whose log reaches it.
  bool IsVoteFloorReaffirmed() const;
  // True if the running refresh of `vote_floor_` lacks the response of its live reporter.
  bool IsAwaitingFloorReporter() const;
  // True if this replica has no vote and no leader, so that the voters may all have lost their
  // logs.
  bool IsOrphaned() const;
  bool MustBootstrapGroup() const;
  void BootstrapGroup();
  RaftEligibility GetEligibility() const;
  RaftEligibility GetEligibilityDuringRecovery() const;
  bool IsBehindVoteFloor() const { return log_.GetLastPosition() < vote_floor_.position; }

  // core_fork.cc
  void HandleMessage(const RaftMessageHeader& header, RaftForkNotice notice);
  // Returns false if the request must be ignored.
  bool VerifyLeaderHistory(const RaftMessageHeader& header, const RaftAppendRequest& request);

  RaftCoreContext& context_;
  const NodeId self_;
  RaftHardState hard_state_;
  RaftMemberships memberships_;
  const RaftMemberships memberships_at_removal_;
  RaftEntryLog log_;
  RaftHistory history_;
  uint64_t commit_index_ = 0;
  RaftRole role_ = RaftRole::kFollower;
  NodeId leader_;
  uint64_t round_;
  uint64_t role_round_;  // The round in which the last campaign began.
  RaftOutput output_;

  // Persistence.
  RaftHardState written_hard_state_;
  uint64_t written_commit_index_;
  uint64_t written_index_;  // Later entries are in no RaftWrite yet.
  uint64_t write_serial_;
  uint64_t durable_index_;
  uint64_t durable_commit_index_ = written_commit_index_;
  std::deque<PendingWrite> pending_writes_;
  std::deque<HeldMessage> held_messages_;
  RaftPosition discarded_position_;
  uint64_t discard_term_ = 0;
  TimePoint discard_time_;

  // Following and campaigning.
  TimePoint leader_contact_time_;
  uint64_t leader_round_ = 0;
  uint64_t leader_replicated_index_ = 0;
  uint64_t unapplied_count_ = 0;
  TimePoint election_time_;
  int election_attempt_count_ = 0;  // Terms since this replica last knew a leader.
  std::map<NodeId, RaftEligibility> granted_votes_;
  bool has_stopped_appending_ = false;
  uint64_t verified_term_ = 0;  // Of the last leader whose history matched `history_`.
  bool has_forked_ = false;

  // Leading.
  std::map<NodeId, Progress> followers_;
  uint64_t term_start_index_ = 0;
  uint64_t sent_attachment_index_ = 0;  // The last entry whose attachment any follower was sent.
  uint64_t requested_read_round_ = 0;
  uint64_t sent_read_round_ = 0;
  std::set<uint64_t> loading_indexes_;
  RaftDeferral deferral_;
  TimePoint step_down_time_ = kNoDeadline;
  TimePoint last_step_down_time_;  // It outlasts the leadership, as does step_down_count_.
  int step_down_count_ = 0;
  LagTimer own_lag_timer_;
  LagTimer commit_lag_timer_;  // For how long an entry has been uncommitted.
  Duration commit_latency_{};  // Of the entry that `own_lag_timer_` awaits.
  LagTimer sync_lag_timer_;    // For how long the next entry has awaited this node's disk.
  Duration sync_latency_ = Duration::max();  // Its last final value in this leadership.
  NodeId last_transfer_target_;              // Outlasts the transfer and the leadership.
  NodeId transfer_target_;
  TimePoint transfer_deadline_;
  bool is_campaign_requested_ = false;

  // The restart rule. After the first recovery, later ones only refresh `vote_floor_`.
  bool is_recovering_ = true;
  std::optional<RaftRecovery> recovery_;
  TimePoint recovery_request_time_;
  RaftVoteFloor vote_floor_;  // Its reporter is cleared if that node has lost the entry.
  TimePoint vote_floor_time_;
  std::map<NodeId, PeerRecovery> peer_recoveries_;
};

}  // namespace hivefs
