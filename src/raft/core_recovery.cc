// RaftCore: both sides of the restart rule (docs/development/consensus.md).

#include "raft/core.h"

namespace hivefs {
namespace {

constexpr Duration kVoteFloorRefreshInterval = 1s;
// Gives the former leader of a parent time to win the first election of each child.
constexpr Duration kElectionDelayAfterSplit = 300ms;

}  // namespace

void RaftCore::StartRecovery() {
  recovery_.emplace(self_, ++round_, memberships_at_removal_, IsRecoveringFromRestore());
  recovery_request_time_ = {};
  RunRecoveryTick();
}

std::optional<RaftParentState> RaftCore::GetParentState() const {
  // As after a restart, the children of a forked replica find the fork again.
  if (is_recovering_ || has_forked_) return std::nullopt;
  return RaftParentState{.term = term(),
                         .vote = hard_state_.vote,
                         .vote_floor = vote_floor_,
                         .was_leader = IsLeader()};
}

void RaftCore::InheritRecovery(const RaftParentState& parent) {
  is_recovering_ = false;
  hard_state_.term = parent.term;
  hard_state_.vote = parent.vote;
  vote_floor_ = parent.vote_floor;
  vote_floor_time_ = recovery_request_time_ = election_time_ = context_.GetTime();
  if (!parent.was_leader)
    election_time_ += kElectionDelayAfterSplit + (GetElectionRank() * kRaftTickInterval);
  UpdateDiskCondition();
  RunElectionTick();
}

void RaftCore::RunRecoveryTick() {
  const TimePoint now = context_.GetTime();
  if (!IsAwaitingPeers() && !IsOrphaned()) recovery_.reset();
  if (recovery_) recovery_->SetPlacement(context_.GetPlacement());
  // A refresh can last indefinitely, and a voter that has failed since its response cannot lead.
  if (IsVoteFloorReaffirmed()) {
    const NodeId reporter = recovery_->GetVoteFloor().reporter;
    if (GetLink(reporter) == RaftPeerLink::kSilent) recovery_->RemoveResponse(reporter);
  }
  FinishRecoveryIfComplete();
  if (recovery_) {
    if (now < recovery_request_time_) return;
    // Peers that have responded are asked again, because they may have removed an awaited voter.
    recovery_request_time_ = now + kRetryInterval;
    for (const NodeId node : recovery_->GetRequestTargets(memberships_)) {
      SendMessage(node, recovery_->round(), RaftRecoveryRequest{});
    }
  } else if (((IsBehindVoteFloor() && !leader_) || IsOrphaned()) &&
             now >= recovery_request_time_ + kVoteFloorRefreshInterval) {
    // The reported entry may have been replaced since, so that no candidate can reach the floor.
    StartRecovery();
  }
}

void RaftCore::HandleMessage(const RaftMessageHeader& header, RaftRecoveryRequest /*request*/) {
  PeerRecovery& peer = peer_recoveries_[header.sender];
  if (peer.recovery_round != header.round) {
    peer = {.recovery_round = header.round, .first_valid_round = ++round_};
    ForgetPeer(header.sender);
  }
  const bool is_removed = disk_condition() == RaftDiskCondition::kRemovedFromGroup;
  // No candidate of the other history could reach the end of a forked log.
  SendWhenDurable(
      header.sender, header.round,
      RaftRecoveryResponse{
          .last = has_forked_ ? RaftPosition{} : log_.GetLastPosition(),
          .memberships = is_removed ? memberships_at_removal_ : memberships_,
          .disk_condition = has_forked_ ? RaftDiskCondition::kDamaged : disk_condition(),
          .has_restored_disk = IsRecoveringFromRestore()});
}

void RaftCore::ForgetPeer(NodeId node) {
  granted_votes_.erase(node);
  if (leader_ == node) ForgetLeader();
  const auto follower = followers_.find(node);
  if (follower == followers_.end()) return;
  Progress& progress = follower->second;
  progress.match_index = progress.acknowledged_commit_index = 0;
  progress.eligibility = RaftEligibility::kNone;
  progress.contact_deadline = context_.GetTime() + kContactTimeout;
  if (progress.mode != ReplicationMode::kSnapshot) StartProbing(progress, log_.GetLastIndex() + 1);
}

void RaftCore::HandleMessage(const RaftMessageHeader& header, RaftRecoveryResponse response) {
  if (!recovery_ || header.round != recovery_->round()) return;
  if (header.sender == vote_floor_.reporter && response.last < vote_floor_.position) {
    vote_floor_.reporter = {};
  }
  const std::set<NodeId> earlier_targets = recovery_->GetRequestTargets(memberships_);
  recovery_->AddResponse(header.sender, header.term, std::move(response));
  for (const NodeId node : recovery_->GetAwaitedNodes(memberships_)) {
    if (!earlier_targets.contains(node)) SendMessage(node, header.round, RaftRecoveryRequest{});
  }
  FinishRecoveryIfComplete();
}

void RaftCore::FinishRecoveryIfComplete() {
  if (!recovery_ || !recovery_->IsComplete(memberships_, disk_condition()) || MustBootstrapGroup())
    return;
  const uint64_t highest_term = recovery_->highest_term();
  // A later recovery of this process follows the loss of the entries that the first one awaited.
  const uint64_t counted_term = is_recovering_ ? highest_term : std::max(highest_term, term());
  const bool is_loss_counted =
      counted_term / kRaftTermsPerDataLoss > log_.GetLastPosition().term / kRaftTermsPerDataLoss;
  if (IsRecoveringFromRestore() && !is_loss_counted &&
      recovery_->HasRestoredMajority(memberships_)) {
    CountDataLoss(highest_term, /*is_accepted=*/false);
  }
  FinishRecovery(highest_term, recovery_->GetVoteFloor());
}

void RaftCore::CountDataLoss(uint64_t highest_term, bool is_accepted) {
  const uint64_t loss_count = (std::max(term(), highest_term) / kRaftTermsPerDataLoss) + 1;
  BecomeFollower((loss_count * kRaftTermsPerDataLoss) | (is_accepted ? 0 : kRaftUnacceptedLossBit));
}

bool RaftCore::HasLostMajority() const {
  return MustBootstrapGroup() || (recovery_ && !IsVoteFloorReaffirmed() &&
                                  recovery_->HasLostMajority(memberships_, disk_condition()));
}

bool RaftCore::IsVoteFloorReaffirmed() const {
  return recovery_ && !is_recovering_ && IsBehindVoteFloor() &&
         recovery_->GetVoteFloor().position >= vote_floor_.position;
}

bool RaftCore::IsAwaitingFloorReporter() const {
  const NodeId reporter = vote_floor_.reporter;
  if (!recovery_ || !IsBehindVoteFloor() || !reporter || recovery_->HasResponse(reporter))
    return false;
  const std::vector<NodeId> assigned_nodes = context_.GetPlacement().assigned_nodes;
  return GetLink(reporter) != RaftPeerLink::kSilent &&
         (assigned_nodes.empty() || ContainsNode(assigned_nodes, reporter));
}

bool RaftCore::IsOrphaned() const {
  return !leader_ && !membership().HasVoter(self_) &&
         ContainsNode(context_.GetPlacement().assigned_nodes, self_);
}

bool RaftCore::MustBootstrapGroup() const {
  return recovery_ && !leader_ &&
         recovery_->MustBootstrapGroup(memberships_, log_.GetLastPosition());
}

void RaftCore::BootstrapGroup() {
  AppendTermRecord();
  const RaftMembership sole_voter{.position = {.term = term(), .index = log_.GetLastIndex() + 1},
                                  .voters = {self_}};
  AppendEntry(
      {.term = term(), .type = RaftEntryType::kMembership, .command = EncodeToBuffer(sole_voter)});
  AdvanceCommitIndex(sole_voter.position.index);
}

RaftEligibility RaftCore::GetEligibility() const {
  if (has_forked_) return RaftEligibility::kNone;
  return is_recovering_ ? GetEligibilityDuringRecovery() : RaftEligibility::kMajority;
}

RaftEligibility RaftCore::GetEligibilityDuringRecovery() const {
  const bool is_intact = disk_condition() == RaftDiskCondition::kIntact;
  const RaftEligibility eligibility = context_.HasRestoredDisk() ? RaftEligibility::kRestoredDisk
                                                                 : RaftEligibility::kEnlargedQuorum;
  return is_intact ? eligibility : RaftEligibility::kNone;
}

bool RaftCore::IsRecoveringFromRestore() const {
  return IsAwaitingPeers() && !has_forked_ &&
         GetEligibilityDuringRecovery() == RaftEligibility::kRestoredDisk;
}

bool RaftCore::CanConfirmDisk() const {
  if (HasLostMajority() || has_forked_) return true;
  // A replica that has recovered already votes for the reporter of its floor, so there is nothing
  // to give up. If the reporter fails, RunRecoveryTick refreshes the floor without its response.
  if (!recovery_ || IsVoteFloorReaffirmed()) return false;
  if (!IsAwaitingPeers() || !membership().HasVoter(self_)) return false;
  // Emptied initial voters of a shard that has moved would elect a second leader with no entries.
  const std::vector<NodeId> assigned_nodes = context_.GetPlacement().assigned_nodes;
  return log_.GetLastPosition() != kRaftBootstrapPosition || assigned_nodes.empty() ||
         ContainsNode(assigned_nodes, self_);
}

bool RaftCore::WouldConfirmationLoseData() const {
  return has_forked_ || MustBootstrapGroup() ||
         (CanConfirmDisk() &&
          (disk_condition() != RaftDiskCondition::kIntact || IsRecoveringFromRestore()));
}

std::vector<NodeId> RaftCore::ListSilentSuccessors() const {
  if (!recovery_ || has_forked_ || !CanConfirmDisk()) return {};
  RaftRecovery recovery = *recovery_;
  recovery.SetPlacement(context_.GetPlacement());  // It may have changed since the last tick.
  return recovery.ListSilentSuccessors(memberships_);
}

std::vector<NodeId> RaftCore::ListAwaitedLiveNodes(const RaftPeerPresences& peers) const {
  if (!recovery_ || has_forked_ || !CanConfirmDisk()) return {};
  const RaftPlacement placement = context_.GetPlacement();
  RaftRecovery recovery = *recovery_;
  recovery.SetPlacement(placement);
  // An assigned node opens a replica once it has the map, perhaps after a split. The newer map of
  // an unverified node may assign other nodes.
  std::set<NodeId> expected_nodes(placement.assigned_nodes.begin(), placement.assigned_nodes.end());
  expected_nodes.insert(placement.unverified_nodes.begin(), placement.unverified_nodes.end());
  std::set<NodeId> asked_nodes = recovery.GetRequestTargets(memberships_);
  asked_nodes.insert(expected_nodes.begin(), expected_nodes.end());
  const auto is_awaited = [&](NodeId node) {
    if (node == self_ || recovery.HasResponse(node)) return false;
    const RaftPeerPresence presence = peers.GetPresence(node);
    if (presence == RaftPeerPresence::kUnknown) return GetLink(node) != RaftPeerLink::kSilent;
    return presence == RaftPeerPresence::kRunning ||
           (presence == RaftPeerPresence::kRunningWithoutReplica && expected_nodes.contains(node));
  };
  std::vector<NodeId> nodes;
  std::ranges::copy_if(asked_nodes, std::back_inserter(nodes), is_awaited);
  return nodes;
}

bool RaftCore::ConfirmDisk(const RaftPeerPresences& peers) {
  if (!CanConfirmDisk() || !ListAwaitedLiveNodes(peers).empty()) return false;
  if (has_forked_) {
    output_.must_rebuild = true;
    return true;
  }
  const uint64_t highest_term = std::max(term(), recovery_->highest_term());
  const bool must_bootstrap_group = MustBootstrapGroup();
  if (WouldConfirmationLoseData()) CountDataLoss(highest_term, /*is_accepted=*/true);
  if (must_bootstrap_group) BootstrapGroup();
  // The peers that did respond still protect their entries.
  FinishRecovery(highest_term, recovery_->GetVoteFloor());
  return true;
}

void RaftCore::FinishRecovery(uint64_t highest_term, RaftVoteFloor vote_floor) {
  recovery_.reset();
  vote_floor_ = vote_floor;
  vote_floor_time_ = context_.GetTime();
  if (std::exchange(is_recovering_, false)) {
    if (highest_term > term()) BecomeFollower(highest_term);
    // The previous process may have voted in this term. The next one may vote before it has
    // recovered, so this is written.
    if (!hard_state_.vote) hard_state_.vote = self_;
    election_attempt_count_ = 0;
    election_time_ = context_.GetTime() + (GetElectionRank() * kStartupElectionStagger);
    if (!IsLeader()) {
      if (leader_) SendMessage(leader_, leader_round_, RaftHeartbeatResponse{});
      RunElectionTick();
    }
  }
  UpdateDiskCondition();
}

void RaftCore::UpdateDiskCondition() {
  if (disk_condition() == RaftDiskCondition::kIntact || log_.GetLastIndex() == 0) return;
  if (!IsAwaitingPeers()) {
    hard_state_.disk_condition = RaftDiskCondition::kIntact;
  } else if (disk_condition() == RaftDiskCondition::kRemovedFromGroup) {
    hard_state_.disk_condition = RaftDiskCondition::kEmpty;
  }
}

}  // namespace hivefs
