// RaftCore: receiving entries and snapshots from the leader.

#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "raft/core.h"
#include "raft/recovery/history.h"

namespace hivefs {
namespace {

// No later index can overflow.
constexpr uint64_t kMaxSnapshotIndex = INT64_MAX;
// Discarded entries would block the votes of this replica again, so it first allows an election.
constexpr Duration kPauseAfterDiscard = 3s;

bool IsWellFormed(const RaftAppendRequest& request, uint64_t leader_term) {
  RaftPosition position = request.previous;
  for (const RaftEntry& entry : request.entries) {
    if (entry.term < position.term || entry.type > RaftEntryType::kMembership) return false;
    position = {.term = entry.term, .index = position.index + 1};
    if (entry.type != RaftEntryType::kMembership) continue;
    const Result<RaftMembership> membership = Decode<RaftMembership>(entry.command);
    if (!membership.ok() || membership->position != position) return false;
  }
  return position.term <= leader_term;
}

}  // namespace

bool RaftCore::AcceptLeader(NodeId leader, uint64_t term) {
  if (term < hard_state_.term || !leader || leader == self_ || has_forked_) return false;
  if (term > hard_state_.term) BecomeFollower(term);
  if (leader_ && leader_ != leader) {
    // A voter has forgotten its vote, as after a wrong ConfirmDisk. The next term deposes both.
    spdlog::error("nodes {} and {} both lead term {}", leader_, leader, term);
    BecomeFollower(term + 1);
    return false;
  }
  role_ = RaftRole::kFollower;
  leader_ = leader;
  leader_contact_time_ = context_.GetTime();
  election_attempt_count_ = step_down_count_ = 0;
  return true;
}

void RaftCore::HandleMessage(const RaftMessageHeader& header, RaftAppendRequest request) {
  if (!IsWellFormed(request, header.term) || !VerifyLeaderHistory(header, request) ||
      !AcceptLeader(header.sender, header.term)) {
    return;
  }
  leader_round_ = header.round;
  if (has_stopped_appending_) return;
  if (term() == discard_term_ && context_.GetTime() < discard_time_ + kPauseAfterDiscard) return;
  leader_replicated_index_ = request.replicated_index;
  // The leader has every committed entry, so those match without a comparison.
  if (request.previous.index > commit_index_ && !log_.Contains(request.previous)) {
    SendMessage(header.sender, header.round,
                RaftAppendRejected{.hint = log_.FindLastAtMost(request.previous)});
    return;
  }
  uint64_t index = request.previous.index;
  for (RaftEntry& entry : request.entries) {
    ++index;
    if (index <= commit_index_ || log_.Contains({.term = entry.term, .index = index})) continue;
    if (index <= log_.GetLastIndex()) RemoveLogSuffix(index);
    // A slice would keep the whole received message in memory for as long as the entry.
    entry.command = Buffer::CopyFrom(entry.command.view());
    AppendEntry(std::move(entry));
  }
  AdvanceCommitIndex(std::min(request.commit_index, index));
  SendWhenDurable(header.sender, header.round,
                  RaftAppendAccepted{.match_index = index,
                                     .commit_index = commit_index_,
                                     .unapplied_count = unapplied_count_});
}

void RaftCore::RemoveLogSuffix(uint64_t first_index) {
  log_.RemoveSuffix(first_index);
  const uint64_t last_index = first_index - 1;
  TruncateRaftHistory(history_, last_index);
  written_index_ = std::min(written_index_, last_index);
  durable_index_ = std::min(durable_index_, last_index);
  for (PendingWrite& write : pending_writes_) {
    write.last_index = std::min(write.last_index, last_index);
  }
  if (memberships_.latest.position.index > last_index) memberships_.latest = memberships_.committed;
}

void RaftCore::HandleMessage(const RaftMessageHeader& header, RaftHeartbeatRequest request) {
  if (!AcceptLeader(header.sender, header.term)) return;
  // A log that ends in the leader's term is a prefix of the leader's log.
  if (log_.GetLastPosition().term == header.term && verified_term_ == header.term) {
    AdvanceCommitIndex(std::min(request.commit_index, log_.GetLastIndex()));
  }
  SendMessage(header.sender, header.round, RaftHeartbeatResponse{});
}

void RaftCore::HandleMessage(const RaftMessageHeader& header, RaftCampaignRequest /*request*/) {
  if (AcceptLeader(header.sender, header.term)) StartCampaign(RaftRole::kCandidate);
}

std::optional<RaftWrite> RaftCore::InstallSnapshot(const RaftAppliedState& snapshot) {
  const RaftPosition position = snapshot.position;
  if (position.term > term() || position.index > kMaxSnapshotIndex) return std::nullopt;
  if (position.index <= commit_index_ || log_.Contains(position)) {
    AdvanceCommitIndex(position.index);
    return std::nullopt;
  }
  log_ = RaftEntryLog(position);
  history_ = snapshot.history.value_or(RaftHistory());
  memberships_ = {.committed = snapshot.membership, .latest = snapshot.membership};
  commit_index_ = written_index_ = durable_index_ = position.index;
  pending_writes_.clear();
  UpdateDiskCondition();
  return TakeWrite();
}

}  // namespace hivefs
