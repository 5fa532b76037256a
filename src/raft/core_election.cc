// RaftCore: failure suspicion, pre-votes and votes.

#include "raft/core.h"

namespace hivefs {
namespace {

// A leader whose node sends no heartbeats still counts as responsive this long after a message.
constexpr Duration kSilentLeaderTimeout = 300ms;
constexpr Duration kPreVoteTimeout = 100ms;
constexpr Duration kBaseVoteTimeout = 250ms;
constexpr int kMaxVoteTimeoutDoublings = 4;
// A slow former leader has the most recent log, and would otherwise win the next election.
constexpr Duration kSlowNodeElectionDelay = 1s;

}  // namespace

bool RaftCore::HasResponsiveLeader() const {
  if (!leader_ || IsLeader()) return IsLeader();
  const RaftPeerLink link = GetLink(leader_);
  const Duration timeout = link == RaftPeerLink::kSilent ? kSilentLeaderTimeout : kContactTimeout;
  return link == RaftPeerLink::kLinked || context_.GetTime() < leader_contact_time_ + timeout;
}

// A request to transfer would reach a congested leader late, so its followers replace it. They
// follow it during their pre-votes, because they may have no majority without it. They also replace
// one whose entry they cannot store, and which therefore commits nothing.
bool RaftCore::HasHealthyLeader() const {
  return HasResponsiveLeader() &&
         (IsLeader() || (!context_.IsPeerCongested(leader_) && !HasDiscardedEntry()));
}

void RaftCore::ForgetLeader() {
  election_time_ = context_.GetTime() + (GetElectionRank() * kRaftTickInterval);
  leader_ = {};
}

Duration RaftCore::RandomizeTimeout(Duration base) {
  return base + Duration(context_.GenerateRandom() % base.count());
}

int RaftCore::GetElectionRank() const {
  int rank = 0;
  for (const NodeId voter : membership().voters) {
    if (voter == self_) break;
    if (voter != leader_) ++rank;
  }
  return rank;
}

// An election needs two syncs in sequence, so the timeout grows until it suits a slow disk.
Duration RaftCore::GetVoteTimeout() {
  return RandomizeTimeout(kBaseVoteTimeout *
                          (1 << std::min(election_attempt_count_, kMaxVoteTimeoutDoublings)));
}

void RaftCore::RunElectionTick() {
  if (HasHealthyLeader()) {
    role_ = RaftRole::kFollower;
    return;
  }
  if (leader_ && !HasResponsiveLeader()) ForgetLeader();
  const Duration delay = context_.IsNodeSlow(self_) ? kSlowNodeElectionDelay : 0s;
  if (context_.GetTime() >= election_time_ + delay) StartCampaign(RaftRole::kPreCandidate);
}

RaftEligibility RaftCore::GetVoteEligibility(RaftPosition candidate_last) const {
  if (candidate_last < log_.GetLastPosition()) return RaftEligibility::kNone;
  if (candidate_last >= vote_floor_.position) return GetEligibility();
  // A restart would forget the floor, so the vote that it would allow is safe now too. But while
  // the reporter can lead, waiting for it keeps its entries even if several disks were restored.
  const NodeId reporter = vote_floor_.reporter;
  const bool is_reporter_alive =
      reporter && (context_.GetTime() < vote_floor_time_ + kContactTimeout ||
                   GetLink(reporter) != RaftPeerLink::kSilent);
  return is_reporter_alive ? RaftEligibility::kNone : GetEligibilityDuringRecovery();
}

void RaftCore::StartCampaign(RaftRole role) {
  // The grants of an earlier pre-vote stay valid, because a round trip may exceed kPreVoteTimeout.
  const bool repeats_pre_vote = role == RaftRole::kPreCandidate && role_ == role;
  role_ = RaftRole::kFollower;  // An earlier campaign ends, because a candidate refuses pre-votes.
  const RaftEligibility own_vote = GetVoteEligibility(log_.GetLastPosition());
  if (own_vote == RaftEligibility::kNone || has_stopped_appending_) return;
  // A voter that holds its own removal could win with the vote of a replica that is then restored,
  // recovers without asking the removed voter, and votes again in that term.
  if (!membership().HasVoter(self_)) return;
  const bool is_pre_vote = role == RaftRole::kPreCandidate;
  if (!is_pre_vote) {
    BecomeFollower(term() + 1);
    hard_state_.vote = self_;
  }
  role_ = role;
  if (!repeats_pre_vote) role_round_ = ++round_;
  granted_votes_ = {{self_, own_vote}};
  election_time_ =
      context_.GetTime() + (is_pre_vote ? RandomizeTimeout(kPreVoteTimeout) : GetVoteTimeout());
  const RaftVoteRequest request{.is_pre_vote = is_pre_vote, .last = log_.GetLastPosition()};
  for (const NodeId voter : ListRaftQuorumVoters(memberships_)) {
    if (voter == self_) continue;
    if (is_pre_vote) {
      SendMessage(voter, round_, request);
    } else {
      SendWhenDurable(voter, round_, request);
    }
  }
  CountVotes();
}

void RaftCore::CountVotes() {
  // Release 0.1.0 committed a change with half of an even number of earlier voters. An enlarged
  // quorum may share only a restored disk with that half.
  const bool has_legacy_log = history_.empty() && log_.GetLastPosition() > kRaftBootstrapPosition;
  const bool needs_majority = has_legacy_log && (memberships_.committed.voters.size() % 2 == 0 ||
                                                 membership().voters.size() % 2 == 0);
  const auto get_vote = [&](NodeId voter) {
    const auto vote = granted_votes_.find(voter);
    const bool is_counted = vote != granted_votes_.end() &&
                            (!needs_majority || vote->second == RaftEligibility::kMajority);
    return is_counted ? RaftVoterValue{1, vote->second} : RaftVoterValue{};
  };
  if (GetRaftQuorumValue(memberships_, get_vote) == 0) return;
  if (role_ == RaftRole::kPreCandidate) {
    StartCampaign(RaftRole::kCandidate);
  } else if (!HasUnwrittenState() && pending_writes_.empty()) {
    BecomeLeader();
  }
}

void RaftCore::HandleMessage(const RaftMessageHeader& header, RaftVoteRequest request) {
  if (GetEligibility() == RaftEligibility::kNone || HasHealthyLeader()) return;
  if (leader_) ForgetLeader();
  const TimePoint now = context_.GetTime();
  const RaftVoteResponse vote{.eligibility = GetVoteEligibility(request.last)};
  if (vote.eligibility == RaftEligibility::kNone) {
    if (role_ == RaftRole::kFollower && election_attempt_count_ == 0) {
      election_time_ = std::min(election_time_, now + (GetElectionRank() * kRaftTickInterval));
    }
    return;
  }
  if (request.is_pre_vote) {
    if (role_ == RaftRole::kCandidate) return;
    // Of two simultaneous pre-candidates, only one continues, which avoids a split vote.
    const bool is_rival_preferred = request.last > log_.GetLastPosition() || header.sender < self_;
    if (is_rival_preferred) role_ = RaftRole::kFollower;
    SendMessage(header.sender, header.round, vote);
  } else if (!hard_state_.vote) {
    // A repeated vote for the same candidate would let a restored leader win its term again.
    hard_state_.vote = header.sender;
    role_ = RaftRole::kFollower;
    election_time_ = now + GetVoteTimeout();
    SendWhenDurable(header.sender, header.round, vote);
  }
}

void RaftCore::HandleMessage(const RaftMessageHeader& header, RaftVoteResponse response) {
  const bool is_campaigning = role_ == RaftRole::kPreCandidate || role_ == RaftRole::kCandidate;
  if (!is_campaigning || response.eligibility == RaftEligibility::kNone || !IsResponseValid(header))
    return;
  granted_votes_[header.sender] = response.eligibility;
  CountVotes();
}

}  // namespace hivefs
