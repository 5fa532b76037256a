// The parts of RaftCore that all roles share: terms, the log and the ordering of writes and sends.

#include "raft/core.h"

#include "base/codec.h"
#include "raft/recovery/history.h"

namespace hivefs {
namespace {

constexpr int kRoundHeadroomBits = 9;
constexpr int kMaxElectionDelayDoublings = 5;

template <typename... Types>
bool HasBodyType(const RaftMessage& message) {
  return (std::holds_alternative<Types>(message.body) || ...);
}

}  // namespace

RaftCore::RaftCore(RaftCoreContext& context, NodeId self, RaftDurableState state,
                   const RaftAppliedState& applied, const std::optional<RaftParentState>& parent)
    : context_(context),
      self_(self),
      hard_state_(state.hard_state),
      memberships_(state.FindMemberships(applied)),
      memberships_at_removal_(std::move(state.memberships_at_removal)),
      log_(std::move(state.log)),
      history_(applied.history.value_or(RaftHistory())),
      round_(context.GenerateRandom() >> kRoundHeadroomBits),
      role_round_(round_),
      written_hard_state_(state.hard_state),
      written_commit_index_(state.commit_index),
      written_index_(log_.GetLastIndex()),
      write_serial_(state.write_serial),
      durable_index_(log_.GetLastIndex()) {
  HIVEFS_CHECK(log_.Contains(applied.position));
  AdvanceCommitIndex(std::max(state.commit_index, applied.position.index));
  for (uint64_t index = applied.position.index + 1; index <= log_.GetLastIndex(); ++index) {
    ExtendRaftHistory(history_, index, log_.GetEntry(index), commit_index_);
  }
  election_time_ = context_.GetTime() + ((1 + GetElectionRank()) * kStartupElectionStagger);
  if (parent) {
    InheritRecovery(*parent);
  } else {
    StartRecovery();
  }
}

void RaftCore::ReceiveMessage(RaftMessage message) {
  const RaftMessageHeader& header = message.header;
  if (header.receiver != self_ || header.sender == self_ || !header.sender) return;
  if (recovery_ && recovery_->AddContact(header.sender) && !recovery_->HasResponse(header.sender) &&
      !HasBodyType<RaftRecoveryResponse>(message)) {
    SendMessage(header.sender, recovery_->round(), RaftRecoveryRequest{});
  }
  if (!AcceptTerm(message)) return;
  std::visit([&](auto& body) { HandleMessage(header, std::move(body)); }, message.body);
}

bool RaftCore::AcceptTerm(const RaftMessage& message) {
  const RaftMessageHeader& header = message.header;
  if (HasBodyType<RaftRecoveryRequest, RaftRecoveryResponse>(message)) return true;
  if (header.term < term()) {
    // The response tells a deposed leader or a late candidate the present term.
    if (HasBodyType<RaftAppendRequest, RaftHeartbeatRequest, RaftVoteRequest>(message)) {
      SendMessage(header.sender, header.round, RaftVoteResponse{});
    }
    return false;
  }
  const auto* vote_request = std::get_if<RaftVoteRequest>(&message.body);
  if (vote_request != nullptr && vote_request->is_pre_vote && HasHealthyLeader()) return false;
  if (header.term > term()) BecomeFollower(header.term);
  return true;
}

bool RaftCore::IsResponseValid(const RaftMessageHeader& header) const {
  const auto peer = peer_recoveries_.find(header.sender);
  return header.round >= role_round_ && header.round <= round_ &&
         (peer == peer_recoveries_.end() || header.round >= peer->second.first_valid_round);
}

void RaftCore::BecomeFollower(uint64_t term) {
  if (IsLeader()) ClearLeaderState();
  if (term > hard_state_.term) {
    hard_state_.term = term;
    hard_state_.vote = {};
    ++election_attempt_count_;
    // The new leader may replace an entry before its attachment is durable.
    std::erase_if(held_messages_, [](const HeldMessage& held) {
      return HasBodyType<RaftAppendAccepted>(held.message);
    });
  }
  role_ = RaftRole::kFollower;
  leader_ = {};
  // A candidate's term spreads at once, and its vote requests only after a sync. So the wait grows
  // with each term without a leader, until it suits a slow disk.
  const int doubling_count = std::clamp(election_attempt_count_ - 2, 0, kMaxElectionDelayDoublings);
  election_time_ = context_.GetTime() + RandomizeTimeout(kRetryInterval * (1 << doubling_count));
}

void RaftCore::StopAppending() {
  has_stopped_appending_ = true;
  if (role_ != RaftRole::kFollower) BecomeFollower(term());
}

void RaftCore::RunTick() {
  RunRecoveryTick();
  if (IsLeader()) {
    RunLeaderTick();
  } else {
    RunElectionTick();
  }
}

bool RaftCore::IsQuiescent() const {
  if (recovery_) return false;
  if (!IsLeader()) {
    return IsPlainFollower() && GetLink(leader_) == RaftPeerLink::kLinked &&
           !context_.IsPeerCongested(leader_);
  }
  return step_down_time_ == kNoDeadline && !transfer_target_ && durable_index_ >= commit_index_ &&
         GetConfirmedRound() >= requested_read_round_ &&
         std::ranges::all_of(followers_, [this](const auto& follower) {
           const auto& [node, progress] = follower;
           return IsSynchronized(node, progress) ||
                  (progress.mode != ReplicationMode::kStreaming && IsSilent(node, progress));
         });
}

RaftMessage RaftCore::MakeMessage(NodeId receiver, uint64_t round, RaftMessageBody body) const {
  return {.header = {.sender = self_,
                     .receiver = receiver,
                     .term = term(),
                     .round = round,
                     .eligibility = GetEligibility()},
          .body = std::move(body)};
}

void RaftCore::SendMessage(NodeId receiver, uint64_t round, RaftMessageBody body) {
  output_.messages.push_back(MakeMessage(receiver, round, std::move(body)));
}

void RaftCore::SendWhenDurable(NodeId receiver, uint64_t round, RaftMessageBody body) {
  const bool needs_write = HasUnwrittenState();
  if (!needs_write && pending_writes_.empty()) {
    SendMessage(receiver, round, std::move(body));
    return;
  }
  HeldMessage held{.write_serial = write_serial_ + (needs_write ? 1 : 0),
                   .message = MakeMessage(receiver, round, std::move(body))};
  // A newer message supersedes one of its type, so retries cannot grow the queue.
  for (auto other = held_messages_.rbegin();
       other != held_messages_.rend() && other->write_serial == held.write_serial; ++other) {
    if (other->message.header.receiver == receiver &&
        other->message.body.index() == held.message.body.index()) {
      *other = std::move(held);
      return;
    }
  }
  held_messages_.push_back(std::move(held));
}

RaftOutput RaftCore::TakeOutput() {
  if (IsLeader()) SendLeaderMessages();
  if (HasUnwrittenState()) output_.write = TakeWrite();
  return std::exchange(output_, {});
}

bool RaftCore::HasUnwrittenState() const {
  // The commit of a membership is written, so that no later recovery waits for a removed voter.
  return written_index_ < log_.GetLastIndex() || hard_state_ != written_hard_state_ ||
         written_commit_index_ < std::min(commit_index_, memberships_.committed.position.index);
}

RaftWrite RaftCore::TakeWrite() {
  RaftWrite write{.serial = ++write_serial_,
                  .hard_state = hard_state_,
                  .commit_index = commit_index_,
                  .first_index = written_index_ + 1};
  write.entries.reserve(log_.GetLastIndex() - written_index_);
  while (written_index_ < log_.GetLastIndex()) {
    RaftEntry& entry = log_.GetEntry(++written_index_);
    write.entries.push_back(entry);
    if (!IsLeader()) entry.attachment = BufferList();
  }
  written_hard_state_ = hard_state_;
  written_commit_index_ = commit_index_;
  pending_writes_.push_back(
      {.serial = write.serial, .last_index = written_index_, .commit_index = commit_index_});
  return write;
}

void RaftCore::CompleteWrite(uint64_t serial) {
  while (!pending_writes_.empty() && pending_writes_.front().serial <= serial) {
    durable_index_ = pending_writes_.front().last_index;
    durable_commit_index_ = pending_writes_.front().commit_index;
    pending_writes_.pop_front();
  }
  while (!held_messages_.empty() && held_messages_.front().write_serial <= serial) {
    RaftMessage& message = held_messages_.front().message;
    const bool supersedes_previous = !output_.messages.empty() &&
                                     HasBodyType<RaftAppendAccepted>(message) &&
                                     HasBodyType<RaftAppendAccepted>(output_.messages.back());
    if (supersedes_previous) output_.messages.pop_back();
    output_.messages.push_back(std::move(message));
    held_messages_.pop_front();
  }
  if (IsLeader()) {
    UpdateLeaderCommitIndex();
  } else if (role_ == RaftRole::kCandidate) {
    CountVotes();
  }
}

bool RaftCore::DiscardEntries(uint64_t first_index) {
  // Entries that reach the vote floor have already changed the disk condition.
  if (first_index <=
          std::max({commit_index_, durable_index_, memberships_.committed.position.index}) ||
      is_recovering_ || log_.GetPosition(first_index - 1) < vote_floor_.position) {
    return false;
  }
  if (IsLeader()) {
    // Only a quorum that lacks the entry can elect a leader that replaces it.
    const auto lacks_entry = [&](NodeId node, const Progress& progress) {
      return static_cast<uint64_t>(IsResponsive(node, progress) &&
                                   progress.match_index < first_index);
    };
    if (GetQuorumValue(1, lacks_entry) == 0) return false;
  }
  if (role_ != RaftRole::kFollower) BecomeFollower(term());
  discarded_position_ = log_.GetPosition(first_index);
  discard_term_ = term();
  discard_time_ = context_.GetTime();
  RemoveLogSuffix(first_index);
  held_messages_.clear();  // They may report the entries.
  return true;
}

bool RaftCore::HasDiscardedEntry() const {
  return commit_index_ < discarded_position_.index &&
         log_.GetPosition(durable_index_) < discarded_position_;
}

void RaftCore::AppendEntry(RaftEntry entry) {
  AdoptRaftMembership(entry, memberships_);
  ExtendRaftHistory(history_, log_.GetLastIndex() + 1, entry, commit_index_);
  log_.Append(std::move(entry));
  UpdateDiskCondition();
}

void RaftCore::AdvanceCommitIndex(uint64_t index) {
  HIVEFS_CHECK(index <= log_.GetLastIndex());
  if (index <= commit_index_) return;
  commit_index_ = index;
  if (memberships_.committed.position != memberships_.latest.position &&
      commit_index_ >= memberships_.latest.position.index) {
    memberships_.committed = memberships_.latest;
  }
}

uint64_t RaftCore::GetReplicatedIndex(bool responsive_only) const {
  uint64_t index = IsLeader() || responsive_only ? log_.GetLastIndex() : leader_replicated_index_;
  for (const auto& [node, progress] : followers_) {
    if (!responsive_only ||
        (IsResponsive(node, progress) && progress.mode != ReplicationMode::kSnapshot)) {
      index = std::min(index, progress.match_index);
    }
  }
  return index;
}

void RaftCore::TrimLog(uint64_t last_index, uint64_t target_bytes) {
  HIVEFS_CHECK(last_index <= std::min(commit_index_, durable_index_));
  while (log_.base().index < last_index && log_.memory_bytes() > target_bytes) log_.RemoveFirst();
}

std::vector<NodeId> RaftCore::GetLinkedNodes() const {
  std::vector<NodeId> nodes;
  if (leader_ && !IsLeader()) nodes.push_back(leader_);
  for (const auto& [node, progress] : followers_) nodes.push_back(node);
  return nodes;
}

RaftReplicaStatus RaftCore::GetStatus() const {
  RaftReplicaStatus status{.role = role_,
                           .term = term(),
                           .leader = leader_,
                           .voters = membership().voters,
                           .learners = membership().learners,
                           .membership_index = membership().position.index,
                           .last_index = log_.GetLastIndex(),
                           .commit_index = commit_index_,
                           .is_recovering = is_recovering_,
                           .is_membership_final = IsLeader() && IsMembershipFinal(),
                           .has_lost_majority = HasLostMajority() && !IsAwaitingFloorReporter(),
                           .has_forked = has_forked_,
                           .has_restored_disk = IsRecoveringFromRestore()};
  if (recovery_) status.awaited_nodes = recovery_->GetAwaitedNodes(memberships_);
  for (const auto& [node, progress] : followers_) {
    status.followers.push_back(
        {.node = node,
         .lag_entries = commit_index_ - std::min(commit_index_, progress.match_index),
         .is_responsive = IsResponsive(node, progress),
         .is_recovering = progress.eligibility != RaftEligibility::kMajority,
         .is_receiving_snapshot = progress.mode == ReplicationMode::kSnapshot,
         .is_replicating = progress.mode == ReplicationMode::kStreaming && progress.match_index > 0,
         .is_excluded = progress.eligibility == RaftEligibility::kNone});
  }
  return status;
}

}  // namespace hivefs
