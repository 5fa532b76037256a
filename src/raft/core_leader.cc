// RaftCore: the leader's proposals, quorums and responses.

#include <limits>

#include "base/codec.h"
#include "raft/core.h"

namespace hivefs {
namespace {

constexpr Duration kQuorumLossTimeout = 700ms;
// A link that the leader's own load congests would depose it after every election. So the timeout
// doubles with each step-down that follows the previous one within this interval, unless another
// node has led since.
constexpr Duration kStepDownRetention = 1min;
constexpr int kMaxQuorumLossTimeoutDoublings = 3;  // A read must end within 10 s.
constexpr Duration kTransferTimeout = 1s;
constexpr Duration kSlowLeaderDrainTimeout = 200ms;
// A leader whose disk is this far behind a majority transfers leadership.
constexpr Duration kMaxLeaderLag = 2s;
// If all disks are slow, the leader's falls behind by chance. So the lag must be a multiple
// of the commit latency, or of the disk's previous sync latency, which no slow link prolongs.
constexpr int kMinLagPerLatency = 4;
constexpr Duration kMaxTransferTargetLag = 500ms;

}  // namespace

void RaftCore::BecomeLeader() {
  role_ = RaftRole::kLeader;
  leader_ = self_;
  verified_term_ = term();
  election_attempt_count_ = 0;
  last_transfer_target_ = {};
  UpdateFollowerSet();
  // Most followers are up to date, so streaming at once saves a round trip.
  for (auto& [node, progress] : followers_) progress.mode = ReplicationMode::kStreaming;
  AppendTermRecord();
  term_start_index_ = log_.GetLastIndex();
}

// A history must show where each term of the log starts.
void RaftCore::AppendTermRecord() {
  AppendEntry({.term = term(),
               .type = RaftEntryType::kNoOperation,
               .command = EncodeToBuffer(context_.GenerateRandom())});
  FlushDeferredEntries();
}

void RaftCore::ClearLeaderState() {
  ReleaseAttachments(written_index_);
  followers_.clear();
  loading_indexes_.clear();
  output_.snapshot_targets.clear();
  output_.attachment_loads.clear();
  requested_read_round_ = sent_read_round_ = sent_attachment_index_ = 0;
  step_down_time_ = kNoDeadline;
  own_lag_timer_ = commit_lag_timer_ = sync_lag_timer_ = {};
  sync_latency_ = Duration::max();
  transfer_target_ = {};
}

void RaftCore::UpdateFollowerSet() {
  std::vector<NodeId> nodes = ListRaftQuorumVoters(memberships_);
  nodes.insert(nodes.end(), membership().learners.begin(), membership().learners.end());
  std::erase_if(followers_,
                [&](const auto& follower) { return !ContainsNode(nodes, follower.first); });
  for (const NodeId node : nodes) {
    if (node == self_ || followers_.contains(node)) continue;
    // The node may have been a member before, and have deleted what it acknowledged then.
    peer_recoveries_[node].first_valid_round = ++round_;
    Progress& progress = followers_[node];
    progress.next_index = log_.GetLastIndex() + 1;
    progress.contact_deadline = context_.GetTime() + kContactTimeout;
  }
}

Status RaftCore::CheckProposalsAllowed() const {
  if (!IsLeader()) return {ErrorCode::kNotLeader, "the replica is not the leader", leader_.value};
  if (transfer_target_) {
    return MakeError(ErrorCode::kUnavailable, "leadership is moving to node {}", transfer_target_);
  }
  return {};
}

uint64_t RaftCore::ProposeCommand(Buffer command, BufferList attachment) {
  HIVEFS_CHECK(IsLeader());
  const bool has_attachment = !attachment.empty();
  const size_t command_size = command.size();
  AppendEntry({.term = term(),
               .command = std::move(command),
               .has_attachment = has_attachment,
               .attachment = std::move(attachment)});
  deferral_.AddEntry(log_.GetLastIndex(), command_size, context_.GetTime());
  // A comparison waits until all replicas have applied its entry, which has no command.
  if (command_size == 0) FlushDeferredEntries();
  return log_.GetLastIndex();
}

void RaftCore::ProposeMembership(std::vector<NodeId> voters, std::vector<NodeId> learners) {
  // A leader that removed itself would set no vote floor, and its commits could be lost.
  HIVEFS_CHECK(IsLeader() && ContainsNode(voters, self_));
  if (commit_index_ < std::max(term_start_index_, membership().position.index)) return;
  const auto common_count = static_cast<size_t>(
      std::ranges::count_if(voters, [this](NodeId node) { return membership().HasVoter(node); }));
  HIVEFS_CHECK(voters.size() + membership().voters.size() <= (2 * common_count) + 1);
  const RaftMembership proposed{.position = {.term = term(), .index = log_.GetLastIndex() + 1},
                                .voters = std::move(voters),
                                .learners = std::move(learners)};
  AppendEntry(
      {.term = term(), .type = RaftEntryType::kMembership, .command = EncodeToBuffer(proposed)});
  FlushDeferredEntries();
  UpdateFollowerSet();
}

Status RaftCore::StartLeadershipTransfer(NodeId target) {
  HIVEFS_TRY(CheckProposalsAllowed());
  const auto follower = followers_.find(target);
  // The round trips of a slow leader cross its own link, and so say nothing about `target`.
  const bool is_congested = context_.IsPeerCongested(target) && !context_.IsNodeSlow(self_);
  if (follower == followers_.end() || !membership().HasVoter(target) ||
      follower->second.eligibility == RaftEligibility::kNone ||
      follower->second.mode != ReplicationMode::kStreaming ||
      !IsResponsive(target, follower->second) || is_congested) {
    return MakeError(ErrorCode::kUnavailable, "node {} is not a responsive voter", target);
  }
  const Progress& progress = follower->second;
  // The followers of a slow leader lag because of it. If `target` loses, another one is elected.
  if (progress.match_index < commit_index_ && progress.lag_timer.lag > kMaxTransferTargetLag &&
      !context_.IsNodeSlow(self_)) {
    return MakeError(ErrorCode::kUnavailable, "node {} lags by {} ms", target,
                     progress.lag_timer.lag / 1ms);
  }
  FlushDeferredEntries();
  transfer_target_ = last_transfer_target_ = target;
  transfer_deadline_ = context_.GetTime() + kTransferTimeout;
  is_campaign_requested_ = false;
  return {};
}

uint64_t RaftCore::RequestReadRound() {
  HIVEFS_CHECK(IsLeader());
  FlushDeferredEntries();  // The reader may next wait for a follower to apply the same entries.
  requested_read_round_ = round_ + 1;
  return requested_read_round_;
}

uint64_t RaftCore::GetConfirmedRound() const {
  return GetQuorumValue(std::numeric_limits<uint64_t>::max(), [](NodeId, const Progress& progress) {
    return progress.acknowledged_round;
  });
}

bool RaftCore::HasQuorumWith(const std::vector<NodeId>& followers) const {
  return GetQuorumValue(1, [&](NodeId node, const Progress&) {
           return static_cast<uint64_t>(ContainsNode(followers, node));
         }) == 1;
}

RaftVoterValue RaftCore::GetVoterValue(NodeId voter, uint64_t own_value,
                                       FollowerValues get_value) const {
  if (voter == self_) return {own_value, GetEligibility()};
  const Progress& progress = followers_.at(voter);
  return {get_value(voter, progress), progress.eligibility};
}

uint64_t RaftCore::GetQuorumValue(uint64_t own_value, FollowerValues get_value) const {
  return GetRaftQuorumValue(
      memberships_, [&](NodeId voter) { return GetVoterValue(voter, own_value, get_value); });
}

void RaftCore::UpdateLeaderCommitIndex() {
  const uint64_t index = GetQuorumValue(
      durable_index_, [](NodeId, const Progress& progress) { return progress.match_index; });
  // Replicas are counted only for an entry of this term, and only if their logs hold the membership
  // that makes them voters, which the restart rule relies on.
  if (index < std::max({commit_index_ + 1, term_start_index_, membership().position.index})) return;
  ReleaseAttachments(index);
  const bool commits_membership = commit_index_ < membership().position.index;
  AdvanceCommitIndex(index);
  if (commits_membership) UpdateFollowerSet();
}

bool RaftCore::IsResponsive(NodeId node, const Progress& progress) const {
  return context_.GetTime() < progress.contact_deadline || GetLink(node) == RaftPeerLink::kLinked;
}

bool RaftCore::IsSilent(NodeId node, const Progress& progress) const {
  return context_.GetTime() >= progress.contact_deadline && GetLink(node) == RaftPeerLink::kSilent;
}

bool RaftCore::IsSynchronized(NodeId node, const Progress& progress) const {
  return progress.match_index == log_.GetLastIndex() &&
         progress.acknowledged_commit_index >= commit_index_ &&
         progress.mode == ReplicationMode::kStreaming &&
         progress.eligibility == RaftEligibility::kMajority &&
         GetLink(node) == RaftPeerLink::kLinked;
}

bool RaftCore::HasAcknowledgedRequests(NodeId node, const Progress& progress) const {
  return progress.mode == ReplicationMode::kStreaming &&
         progress.eligibility == RaftEligibility::kMajority &&
         progress.match_index + 1 >= progress.next_index &&
         progress.acknowledged_commit_index >= progress.sent_commit_index &&
         GetLink(node) == RaftPeerLink::kLinked;
}

bool RaftCore::IsMembershipFinal() const {
  const uint64_t index = GetQuorumValue(
      durable_commit_index_,
      [](NodeId, const Progress& progress) { return progress.acknowledged_commit_index; });
  return index >= membership().position.index;
}

bool RaftCore::HasSlowDisk() const { return own_lag_timer_.lag > kMaxLeaderLag; }

// Pending proposals get their results first, unless they wait for a slow disk or a slow node.
bool RaftCore::IsTransferDue() const {
  // If a majority cannot persist that attachment, no successor could commit its first entry.
  if (context_.HasFailedAttachment() && commit_index_ < log_.GetLastIndex()) return false;
  const uint64_t finished_index =
      HasSlowDisk() ? commit_index_ : std::min(commit_index_, durable_index_);
  const TimePoint start_time = transfer_deadline_ - kTransferTimeout;
  return std::min(finished_index, followers_.at(transfer_target_).match_index) ==
             log_.GetLastIndex() ||
         (context_.IsNodeSlow(self_) && context_.GetTime() >= start_time + kSlowLeaderDrainTimeout);
}

void RaftCore::UpdateSyncLatency(TimePoint now) {
  const LagTimer previous = sync_lag_timer_;
  sync_lag_timer_.Update(durable_index_, std::min(durable_index_ + 1, log_.GetLastIndex()), now);
  // Without new entries, the previous value stays.
  const bool has_synced = previous.lag > 0s ? durable_index_ >= previous.awaited_index
                                            : durable_index_ > previous.awaited_index;
  if (has_synced && previous.awaited_index != 0) sync_latency_ = previous.lag;
}

void RaftCore::RunLeaderTick() {
  const TimePoint now = context_.GetTime();
  const bool has_quorum = GetQuorumValue(1, [this](NodeId node, const Progress& progress) {
                            return static_cast<uint64_t>(IsResponsive(node, progress));
                          }) == 1;
  const bool must_step_down = !has_quorum || !memberships_.HasVoter(self_);
  if (now >= last_step_down_time_ + kStepDownRetention) step_down_count_ = 0;
  const Duration timeout =
      kQuorumLossTimeout * (1 << std::min(step_down_count_, kMaxQuorumLossTimeoutDoublings));
  step_down_time_ = must_step_down ? std::min(step_down_time_, now + timeout) : kNoDeadline;
  if (now >= step_down_time_) {
    ++step_down_count_;
    last_step_down_time_ = now;
    BecomeFollower(term());
    return;
  }
  if (now >= transfer_deadline_) transfer_target_ = {};
  is_campaign_requested_ = false;
  if (GetConfirmedRound() < sent_read_round_) SendHeartbeats();
  const bool was_paused = now > own_lag_timer_.start_time + own_lag_timer_.lag + kMaxLeaderLag;
  if (was_paused) own_lag_timer_ = {};  // The pause of the process says nothing about its disk.
  own_lag_timer_.Update(durable_index_, commit_index_, now);
  if (own_lag_timer_.lag == 0s) commit_latency_ = commit_lag_timer_.lag;
  commit_lag_timer_.Update(commit_index_, std::min(commit_index_ + 1, log_.GetLastIndex()), now);
  UpdateSyncLatency(now);
  deferral_.FlushIfExpired(log_.GetLastIndex(), now);
  const uint64_t due_index = std::min(commit_index_, deferral_.due_index());
  for (auto& [node, progress] : followers_) {
    progress.is_in_read_quorum = false;
    ReportPendingAttachment(node, progress);
    if (due_index >= progress.next_index || commit_index_ < log_.GetLastIndex() ||
        progress.next_index > commit_index_) {
      progress.is_omitted.reset();  // Otherwise its unsent entries are committed and deferred.
    }
    // A deferred entry that the follower has not been sent is no lag.
    progress.lag_timer.Update(progress.match_index,
                              std::clamp(progress.next_index - 1, due_index, commit_index_), now);
    if (progress.mode == ReplicationMode::kSnapshot || IsSynchronized(node, progress)) continue;
    if (IsSilent(node, progress)) {
      if (progress.mode == ReplicationMode::kStreaming) StartProbing(progress, progress.next_index);
    } else if (progress.sent_commit_index < std::min(commit_index_, deferral_.announced_index()) ||
               (now >= progress.next_probe_time &&
                (progress.match_index < due_index || !HasAcknowledgedRequests(node, progress)))) {
      // A request with due entries announces the commit index too.
      const uint64_t next_index = progress.next_index;
      if (progress.mode == ReplicationMode::kStreaming) SendEntries(node, progress);
      if (progress.next_index == next_index) SendProbe(node, progress);
    }
  }
  const Duration latency =
      std::min(sync_latency_, std::max(commit_latency_, commit_lag_timer_.lag));
  if (!HasSlowDisk() || own_lag_timer_.lag < kMinLagPerLatency * latency) return;
  for (const bool is_slow : {false, true}) {  // Only the first transfer starts.
    for (const auto& [node, progress] : followers_) {
      if (context_.IsNodeSlow(node) == is_slow) std::ignore = StartLeadershipTransfer(node);
    }
  }
}

RaftCore::Progress* RaftCore::RecordResponse(const RaftMessageHeader& header) {
  const auto follower = followers_.find(header.sender);
  if (follower == followers_.end() || !IsResponseValid(header)) return nullptr;
  Progress& progress = follower->second;
  progress.contact_deadline = context_.GetTime() + kContactTimeout;
  if (header.eligibility > std::exchange(progress.eligibility, header.eligibility)) {
    // This may be a late response of the process before a restore, so it must not raise the
    // eligibility of other responses. The next probe renews them.
    progress.match_index = progress.acknowledged_commit_index = progress.acknowledged_round = 0;
    progress.next_probe_time = {};
  }
  progress.acknowledged_round = std::max(progress.acknowledged_round, header.round);
  return &progress;
}

void RaftCore::HandleMessage(const RaftMessageHeader& header, RaftAppendAccepted response) {
  Progress* progress = RecordResponse(header);
  if (progress == nullptr || response.match_index > written_index_) return;
  if (response.match_index > progress->match_index) {
    progress->match_index = response.match_index;
    progress->advance_time = context_.GetTime();
  }
  progress->unapplied_count = response.unapplied_count;
  progress->acknowledged_commit_index = response.commit_index;
  if (progress->mode == ReplicationMode::kProbing && header.round >= progress->probe_round) {
    progress->mode = ReplicationMode::kStreaming;
    progress->next_index = progress->match_index + 1;
  }
  auto& in_flight = progress->in_flight;
  while (!in_flight.empty() && in_flight.front().last_index <= progress->match_index) {
    progress->in_flight_bytes -= in_flight.front().size;
    if (const std::optional<TimePoint> send_time = in_flight.front().attachment_time)
      context_.RecordAttachmentAnswer(context_.GetTime() - *send_time);
    in_flight.pop_front();
  }
  UpdateLeaderCommitIndex();
}

void RaftCore::HandleMessage(const RaftMessageHeader& header, RaftAppendRejected response) {
  Progress* progress = RecordResponse(header);
  if (progress == nullptr || header.round < progress->probe_round ||
      progress->mode == ReplicationMode::kSnapshot) {
    return;
  }
  const uint64_t common_index = log_.FindLastAtMost(response.hint).index;
  progress->match_index = std::min(progress->match_index, common_index);
  StartProbing(*progress, common_index + 1);
  if (common_index < log_.base().index) {
    progress->mode = ReplicationMode::kSnapshot;
    output_.snapshot_targets.push_back(header.sender);
  }
}

void RaftCore::HandleMessage(const RaftMessageHeader& header, RaftHeartbeatResponse /*response*/) {
  const bool is_needed =
      IsLeader() && header.round >= sent_read_round_ && GetConfirmedRound() < sent_read_round_;
  Progress* progress = RecordResponse(header);
  if (progress != nullptr) progress->is_in_read_quorum |= is_needed;
}

}  // namespace hivefs
