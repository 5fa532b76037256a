// RaftCore: what the leader sends, with flow control and the lifetime of attachments.

#include <absl/container/inlined_vector.h>

#include "raft/core.h"

namespace hivefs {
namespace {

// A request ends with the entry that reaches this size.
constexpr uint64_t kRequestBytes = kMiB;
constexpr uint64_t kWindowBytes = 32 * kMiB;
constexpr size_t kWindowRequestCount = 1024;
// A follower lags beyond any of these limits. The byte limit is lower after it has missed an
// attachment, because its node also limits the sum over all groups.
constexpr uint64_t kLaggingBytes = kWindowBytes * 3 / 4;
constexpr uint64_t kLaggingBytesAfterOmission = 2 * kMiB;
constexpr Duration kOmissionRetention = 10s;
constexpr size_t kLaggingRequestCount = kWindowRequestCount / 2;
constexpr Duration kLaggingDuration = 1s;
constexpr uint64_t kLaggingUnappliedCount = 64;
// A follower that acknowledges no entry for this long has failed, and does not merely lag.
constexpr Duration kAdvanceTimeout = 3s;
// An omitted node receives uncommitted entries once the others make no progress for this long.
// Their lag is no criterion, because it is long in every saturated pool.
constexpr Duration kProgressTimeout = 2s;
// No proposal waits for a slow node, so this bounds the entries in its memory.
constexpr uint64_t kMaxSlowNodeUnappliedCount = 1024;
constexpr Duration kMaxRecipientChangeDelay = 400ms;
constexpr size_t kUsualFollowerCount = 4;

}  // namespace

void RaftCore::StartProbing(Progress& progress, uint64_t next_index) {
  progress.mode = ReplicationMode::kProbing;
  progress.next_index = next_index;
  progress.in_flight.clear();
  progress.in_flight_bytes = 0;
  progress.probe_round = ++round_;
  progress.next_probe_time = {};
}

void RaftCore::SendLeaderMessages() {
  // One read round is in flight at a time; the reads that arrive meanwhile share the next.
  if (requested_read_round_ > sent_read_round_ && GetConfirmedRound() >= sent_read_round_) {
    StartReadRound();
  }
  for (auto& [node, progress] : followers_) {
    if (progress.mode == ReplicationMode::kStreaming) SendEntries(node, progress);
    if (progress.mode == ReplicationMode::kProbing && progress.next_probe_time == TimePoint()) {
      SendProbe(node, progress);
    }
  }
  if (transfer_target_ && !is_campaign_requested_ && IsTransferDue()) {
    is_campaign_requested_ = true;
    SendMessage(transfer_target_, round_, RaftCampaignRequest{});
  }
}

// Asks only the fastest quorum of the previous round. Each tick resets that choice, and repeats
// an unconfirmed round to all followers (journal/decisions/033-raft-cost.md).
void RaftCore::StartReadRound() {
  sent_read_round_ = ++round_;
  const bool has_read_quorum = GetQuorumValue(1, [](NodeId, const Progress& progress) {
                                 return static_cast<uint64_t>(progress.is_in_read_quorum);
                               }) == 1;
  if (!has_read_quorum) SendHeartbeats();
  for (auto& [node, progress] : followers_) {
    if (std::exchange(progress.is_in_read_quorum, false) && has_read_quorum) {
      SendMessage(node, round_, RaftHeartbeatRequest{.commit_index = commit_index_});
    }
  }
}

void RaftCore::SendHeartbeats() {
  for (const auto& [node, progress] : followers_) {
    if (progress.mode != ReplicationMode::kStreaming && IsSilent(node, progress)) continue;
    SendMessage(node, round_, RaftHeartbeatRequest{.commit_index = commit_index_});
  }
}

void RaftCore::SendEntries(NodeId node, Progress& progress) {
  if (progress.next_index <= log_.base().index) {
    StartProbing(progress, log_.GetLastIndex() + 1);
    return;
  }
  if (progress.next_index > log_.GetLastIndex()) return;
  const uint64_t last_index = std::min(GetSendLimit(node, progress), GetCatchUpLimit(progress));
  while (progress.in_flight_bytes < kWindowBytes &&
         progress.in_flight.size() < kWindowRequestCount) {
    std::vector<RaftEntry> entries;
    uint64_t size = 0;
    std::optional<TimePoint> attachment_time;
    for (uint64_t index = progress.next_index;
         index <= last_index && size < kRequestBytes && PrepareEntry(index); ++index) {
      const RaftEntry& entry = entries.emplace_back(log_.GetEntry(index));
      size += sizeof(entry) + entry.command.size() + GetTotalSize(entry.attachment);
      if (!entry.attachment.empty()) {
        attachment_time = context_.GetTime();
        sent_attachment_index_ = std::max(sent_attachment_index_, index);
      } else if (entry.has_attachment) {
        progress.omission_time = context_.GetTime();
      }
    }
    if (entries.empty()) return;
    SendAppendRequest(node, progress, std::move(entries));
    progress.in_flight.push_back({progress.next_index - 1, size, attachment_time});
    progress.in_flight_bytes += size;
  }
}

uint64_t RaftCore::GetSendLimit(NodeId node, Progress& progress) {
  const auto& [committed, latest] = memberships_;
  const bool is_leaving = committed.HasVoter(node) && !latest.HasVoter(node);
  const bool is_joining = !committed.HasVoter(node) && latest.HasVoter(node);
  if (is_leaving || (is_joining && AllowsEnlargedQuorum(committed.voters))) {
    // A voter that leaves or joins receives only what a quorum of the others has. One that holds
    // its removal cannot campaign, and with the longest log would refuse every candidate. One that
    // holds its promotion may collect votes, so every recovery must learn that it has to ask it.
    const RaftMembership& others = is_leaving ? latest : committed;
    const auto get_match_index = [](NodeId, const Progress& other) { return other.match_index; };
    return GetRaftQuorumValue(others.voters, [&](NodeId voter) {
      return GetVoterValue(voter, durable_index_, get_match_index);
    });
  }
  if (!progress.is_omitted) UpdateOmissions();
  if (progress.is_omitted == false) return log_.GetLastIndex();
  if (progress.next_index > deferral_.due_index() &&
      progress.eligibility == RaftEligibility::kMajority) {
    return 0;
  }
  // Committed entries have no attachments, so an omitted node's link and disk carry only the log.
  const bool is_backlogged = progress.unapplied_count > kMaxSlowNodeUnappliedCount;
  return is_backlogged && context_.IsNodeSlow(node) ? 0 : commit_index_;
}

void RaftCore::UpdateOmissions() {
  // Sorted by the order in which the followers are needed. A rotation that differs for each
  // leadership breaks ties, so that all index-only voters share the bytes of an omitted node.
  absl::InlinedVector<std::tuple<bool, bool, bool, bool, uint64_t, NodeId>, kUsualFollowerCount>
      omitted;
  for (uint64_t position = role_round_; auto& [node, progress] : followers_) {
    const bool is_slow = context_.IsNodeSlow(node);
    const bool is_index_only = context_.IsIndexOnlyVoter(node);
    const bool is_late = UpdateLateness(node, progress);
    progress.is_omitted = is_slow || is_late || is_index_only;
    if (progress.is_omitted == true)
      omitted.push_back(
          {is_slow, is_late, is_index_only, false, ++position % followers_.size(), node});
  }
  if (CanCommitWithoutOmitted()) return;
  for (auto& [is_slow, is_late, is_index_only, is_nearly_full, position, node] : omitted)
    is_nearly_full = is_index_only && context_.IsNodeNearlyFull(node);
  std::ranges::sort(omitted);
  for (const auto& follower : omitted) {
    if (CanCommitWithoutOmitted()) break;
    followers_.at(std::get<NodeId>(follower)).is_omitted = false;
  }
}

// Changing the recipient sends the uncommitted attachments a second time, to a pool that may be
// saturated. So the group waits for a moment at which it has none, unless that takes too long.
bool RaftCore::UpdateLateness(NodeId node, Progress& progress) {
  const TimePoint now = context_.GetTime();
  const bool is_late = context_.IsNodeLate(node);
  const bool repeats_attachments = commit_index_ < sent_attachment_index_;
  if (is_late == progress.is_late || !repeats_attachments ||
      now >= progress.lateness_time + kMaxRecipientChangeDelay) {
    progress.is_late = is_late;
    progress.lateness_time = now;
  }
  return progress.is_late;
}

void RaftCore::ReportPendingAttachment(NodeId node, const Progress& progress) {
  for (const InFlightRequest& request : progress.in_flight) {
    if (request.attachment_time)
      return context_.RecordPendingAttachment(node, context_.GetTime() - *request.attachment_time);
  }
}

bool RaftCore::CanCommitWithoutOmitted() const {
  const auto can_acknowledge = [&](NodeId node, const Progress& progress) {
    const bool makes_progress = progress.lag_timer.lag < kRetryInterval ||
                                context_.GetTime() < progress.advance_time + kProgressTimeout;
    return static_cast<uint64_t>(progress.mode == ReplicationMode::kStreaming && makes_progress &&
                                 progress.is_omitted == false &&
                                 GetLink(node) != RaftPeerLink::kSilent);
  };
  return commit_lag_timer_.lag < kProgressTimeout &&
         GetQuorumValue(static_cast<uint64_t>(!HasSlowDisk()), can_acknowledge) == 1;
}

NodeId RaftCore::FindLaggingFollower() const {
  const TimePoint now = context_.GetTime();
  for (const auto& [node, progress] : followers_) {
    const bool has_omissions = now < progress.omission_time + kOmissionRetention;
    const uint64_t max_bytes = has_omissions ? kLaggingBytesAfterOmission : kLaggingBytes;
    const bool is_behind =
        progress.match_index < commit_index_ && !context_.IsNodeLate(node) &&
        (progress.in_flight_bytes > max_bytes || progress.in_flight.size() > kLaggingRequestCount ||
         progress.lag_timer.lag > kLaggingDuration);
    // An overloaded node may stall for long enough to become silent.
    const bool is_working = now < progress.advance_time + kAdvanceTimeout &&
                            (has_omissions || IsResponsive(node, progress));
    if ((is_behind || progress.unapplied_count > kLaggingUnappliedCount) && is_working &&
        membership().HasVoter(node) && !context_.IsNodeSlow(node)) {
      return node;
    }
  }
  return {};
}

bool RaftCore::AnnounceCommits(NodeId node) {
  const auto follower = followers_.find(node);
  if (follower == followers_.end()) return false;
  Progress& progress = follower->second;
  if (progress.mode != ReplicationMode::kStreaming || progress.next_index <= commit_index_) {
    FlushDeferredEntries();
    return true;
  }
  if (progress.sent_commit_index >= commit_index_) return false;
  SendProbe(node, progress);
  return true;
}

// An empty request. The response reveals a lost request, and repeats a lost acknowledgement.
void RaftCore::SendProbe(NodeId node, Progress& progress) {
  if (progress.next_index <= log_.base().index) StartProbing(progress, log_.GetLastIndex() + 1);
  SendAppendRequest(node, progress, {});
}

void RaftCore::SendAppendRequest(NodeId node, Progress& progress, std::vector<RaftEntry> entries) {
  const RaftPosition previous = log_.GetPosition(progress.next_index - 1);
  const bool sends_history = entries.empty() || progress.match_index == 0;
  progress.next_index += entries.size();
  progress.sent_commit_index = commit_index_;
  progress.next_probe_time = context_.GetTime() + kRetryInterval;
  SendMessage(node, round_,
              RaftAppendRequest{.previous = previous,
                                .entries = std::move(entries),
                                .commit_index = commit_index_,
                                .replicated_index = GetReplicatedIndex(/*responsive_only=*/false),
                                .history = sends_history ? history_ : RaftHistory(),
                                .is_sole_voter = memberships_.committed.voters.size() == 1});
}

bool RaftCore::PrepareEntry(uint64_t index) {
  const RaftEntry& entry = log_.GetEntry(index);
  if (index <= commit_index_ || !entry.has_attachment || !entry.attachment.empty()) return true;
  if (loading_indexes_.insert(index).second) {
    output_.attachment_loads.push_back(log_.GetPosition(index));
  }
  return false;
}

void RaftCore::CompleteAttachmentLoad(RaftPosition position, BufferList attachment) {
  if (!log_.Contains(position) || loading_indexes_.erase(position.index) == 0 ||
      position.index <= commit_index_) {
    return;
  }
  RaftEntry& entry = log_.GetEntry(position.index);
  entry.has_attachment = !attachment.empty();
  entry.attachment = std::move(attachment);
}

// A follower whose window was full until now receives these entries without their attachments.
void RaftCore::ReleaseAttachments(uint64_t last_index) {
  for (uint64_t index = commit_index_ + 1; index <= last_index; ++index) {
    log_.GetEntry(index).attachment = BufferList();
  }
}

// A follower keeps what it receives in memory until it has applied it, and its node may catch up in
// hundreds of groups at once. A follower that is sent uncommitted entries is not limited, because
// it would then miss their attachments.
uint64_t RaftCore::GetCatchUpLimit(const Progress& progress) const {
  if (progress.next_index > commit_index_) return log_.GetLastIndex();
  const uint64_t acknowledged_index = progress.in_flight.empty()
                                          ? progress.next_index - 1
                                          : std::max(progress.match_index, log_.base().index);
  const uint64_t index =
      log_.FindIndexAfterBytes(acknowledged_index, context_.GetCatchUpWindowBytes());
  return index < commit_index_ ? index : log_.GetLastIndex();
}

std::map<NodeId, uint64_t> RaftCore::SuspendLaggingFollowers(uint64_t last_index,
                                                             uint64_t max_bytes) {
  std::map<NodeId, uint64_t> match_indexes;
  for (auto& [node, progress] : followers_) {
    const uint64_t index = progress.match_index;
    if (progress.mode == ReplicationMode::kSnapshot || !IsResponsive(node, progress) ||
        index == 0 || index < log_.base().index || index >= last_index ||
        log_.GetBytesBetween(index, last_index) <= max_bytes) {
      continue;
    }
    StartProbing(progress, index + 1);
    progress.mode = ReplicationMode::kSnapshot;
    match_indexes[node] = index;
  }
  return match_indexes;
}

void RaftCore::SendCommittedEntries(NodeId target, RaftPosition previous,
                                    std::vector<RaftEntry> entries) {
  if (!IsLeader()) return;
  HIVEFS_CHECK(previous.index + entries.size() <= commit_index_);
  SendMessage(target, round_,
              RaftAppendRequest{.previous = previous,
                                .entries = std::move(entries),
                                .commit_index = commit_index_,
                                .history = history_,
                                .is_sole_voter = memberships_.committed.voters.size() == 1});
}

void RaftCore::CompleteSnapshotTransfer(NodeId target, uint64_t installed_index) {
  const auto follower = followers_.find(target);
  if (follower == followers_.end() || follower->second.mode != ReplicationMode::kSnapshot) return;
  StartProbing(follower->second, installed_index + 1);
  if (installed_index == 0) follower->second.next_probe_time = context_.GetTime() + kRetryInterval;
}

}  // namespace hivefs
