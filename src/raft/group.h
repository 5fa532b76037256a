#pragma once

#include <deque>
#include <list>
#include <memory>
#include <optional>
#include <span>
#include <tuple>

#include "raft/entry_spill.h"
#include "raft/group_writer.h"
#include "raft/snapshot_transfer.h"
#include "raft/stored_replica.h"

namespace hivefs {

// Drives one core on one loop: connects it to the network, the disk and its state machine.
//
// Events only update the core and schedule a step. The step then acts on all of them together, so
// the proposals and requests of one loop turn share a log record, a message and a store batch.
class RaftGroup final : public Replica, private RaftCoreContext {
 public:
  RaftGroup(const RaftServices& services, ShardId shard, RaftStoredReplica stored,
            const StateMachineFactory& factory);
  RaftGroup(const RaftGroup&) = delete;
  RaftGroup& operator=(const RaftGroup&) = delete;
  ~RaftGroup() override;

  ShardId GetShardId() const override { return shard_; }
  ShardStore& GetStore() override { return stores_.replicated(); }
  ShardStore& GetLocalStore() override { return stores_.local(); }
  void CommitStoreWrites() override { stores_.WriteBatch(); }
  Task<> FlushStores() override;
  uint64_t GetAppliedIndex() const override { return stores_.applied().position.index; }
  uint64_t GetLastIndex() const override { return core_.log().GetLastIndex(); }
  uint64_t GetTerm() const override { return core_.term(); }
  NodeId GetLastTransferTarget() const override { return core_.last_transfer_target(); }
  uint64_t GetDataLossCount() const override { return core_.term() / kRaftTermsPerDataLoss; }
  bool IsLeader() const override { return is_leading_; }
  bool IsVerified() const override { return stores_.applied().unverified_index == 0; }
  Status CheckLeader() const override;
  NodeId FindLaggingFollower() const override { return core_.FindLaggingFollower(); }
  Future<Result<std::any>> Propose(Buffer command, BufferList attachment) override;
  Future<Status> AwaitReadBarrier() override;
  void AnnounceCommits(NodeId follower) override {
    if (core_.AnnounceCommits(follower)) ScheduleStep();
  }

  // Schedules a step for whatever the caller does to the core.
  RaftCore& GetMutableCore();
  RaftReplicaStatus GetStatus() const;
  std::shared_ptr<RaftWriteBuffer> SealCheckpoint() {
    writer_.PutCheckpoint();
    return stores_.SealBatch();
  }
  void CheckPeerLinks();

 private:
  struct Proposal {
    uint64_t index = 0;
    uint64_t size = 0;
    Promise<Result<std::any>> result;
  };

  struct ReadBarrier {
    uint64_t round = 0;
    uint64_t commit_index = 0;
    Promise<Status> result;
  };

  // A follower that receives a snapshot or spilled entries, or catches up after them.
  struct CatchUp {
    uint64_t index = UINT64_MAX;          // It needs the later entries from the log in memory.
    std::optional<RaftEntrySpill> spill;  // Has earlier ones, until the log suffices.
    bool has_snapshot = false;            // A snapshot is costly, so its spill outlasts a silence.
  };

  TimePoint GetTime() override { return loop_.GetTime(); }
  uint64_t GenerateRandom() override { return loop_.GenerateRandom(); }
  RaftPeerLink GetPeerLink(NodeId node, uint64_t term) override {
    return services_.monitor.GetPeerLink(node, shard_, term);
  }
  bool IsPeerCongested(NodeId node) override { return services_.monitor.IsPeerCongested(node); }
  bool IsNodeSlow(NodeId node) override {
    RefreshVoterRoles();
    return ContainsNode(slow_nodes_, node);
  }
  bool IsIndexOnlyVoter(NodeId node) override;
  bool IsNodeLate(NodeId node) override;
  bool IsNodeNearlyFull(NodeId node) override {
    return state_machine_ && state_machine_->IsNodeNearlyFull(node);
  }
  void RecordAttachmentAnswer(Duration latency) override { services_.delays.RecordAnswer(latency); }
  void RecordPendingAttachment(NodeId node, Duration age) override {
    services_.delays.RecordPendingRequest(node, age, GetTime());
  }
  RaftPlacement GetPlacement() override;
  bool HasRestoredDisk() override { return services_.options.has_restored_disk; }
  bool HasFailedAttachment() override { return writer_.HasFailedAttachment(); }
  uint64_t GetCatchUpWindowBytes() override;

  template <typename Request>
  void ServeMessages();
  void ReceiveMessage(RaftMessage message);
  bool HasMemoryFor(const RaftMessage& message);
  bool MustPauseWriter();
  bool IsEntryMemoryFull() const {
    return services_.counters.entry_bytes > services_.options.catch_up_entry_bytes;
  }
  Task<Status> ReceiveSnapshotPage(RaftSnapshotPageRequest page);
  Status AcceptSnapshotLeader(const RaftSnapshotPageRequest& page);
  void InstallSnapshot(const RaftAppliedState& state);

  void RefreshVoterRoles();
  void ScheduleStep();
  void RunStep();
  void SendMessages(std::vector<RaftMessage> messages);
  void SubmitWrite(RaftWrite write);
  void EndLostLeadership();
  void ApplyCommittedEntries();
  void StopApplying(uint64_t index, const Status& error);
  // While true, no entry is applied.
  bool IsStalled() const { return has_undecodable_entry_ || state_machine_->IsBacklogged(); }
  void CompleteReadBarriers();
  void TrimLog();
  void TrimLogBeyondBudget();
  void AnnounceLinks();
  void ScheduleTick();
  Task<> OfferLeadershipBeforeSnapshot(NodeId target);
  Task<> SendSnapshot(NodeId target);
  Task<> CatchUpFromSpill(NodeId target, uint64_t matched_index);
  void StartSpill(CatchUp& catch_up, uint64_t previous_index);
  Task<> FinishCatchUp(NodeId target, uint64_t matched_index, CatchUp& catch_up);
  Task<uint64_t> SendSpilledEntries(NodeId target, uint64_t matched_index, CatchUp& catch_up);
  Task<bool> SendEntryBatch(NodeId target, RaftEntryBatch batch, bool tolerates_silence);
  Task<> WaitForCatchUp(NodeId follower, uint64_t& matched_index);
  Task<> LoadAttachment(RaftPosition position);
  Status MakeNotLeaderError() const;

  const RaftServices& services_;
  const ShardId shard_;
  EventLoop& loop_ = EventLoop::GetCurrent();
  // A posted step holds only this pointer, and so needs no allocation. The destructor clears it.
  const std::shared_ptr<RaftGroup*> step_target_ = std::make_shared<RaftGroup*>(this);
  bool is_step_scheduled_ = false;
  std::optional<EventLoop::TimerId> tick_timer_;
  std::shared_ptr<const ShardMap> voter_role_map_;
  std::span<const NodeId> index_only_voters_;  // Points into `voter_role_map_`.
  std::vector<NodeId> slow_nodes_;             // By `voter_role_map_`.
  RaftReplicaStores stores_;
  RaftCore core_;
  RaftGroupWriter writer_;
  RaftSnapshotReceiver snapshot_receiver_;
  Semaphore snapshot_page_mutex_{1};

  uint64_t led_term_ = 0;  // 0 unless the core led at the last step.
  bool is_leading_ = false;
  // Set while this follower was quiescent with the leader and the term of `announced_view_`. Until
  // those or the peer links change, its steps need not lock the node's monitor to check that again.
  bool is_quiescent_follower_ = false;
  bool has_offered_leadership_ = false;
  bool has_undecodable_entry_ = false;
  std::deque<Proposal> proposals_;
  uint64_t proposal_bytes_ = 0;
  std::deque<ReadBarrier> read_barriers_;
  std::list<CatchUp> catch_ups_;
  bool uses_bulk_channel_ = false;
  uint64_t counted_entry_bytes_ = 0;  // This group's part of the node's sum.
  // The term, the leader, and the committed and latest memberships.
  std::tuple<uint64_t, NodeId, RaftPosition, RaftPosition> announced_view_;

  std::unique_ptr<StateMachine> state_machine_;
  std::unique_ptr<RaftReplicaComparer> comparer_;
  std::vector<std::unique_ptr<HandlerRegistration>> registrations_;
  TaskScope leader_tasks_;
};

}  // namespace hivefs
