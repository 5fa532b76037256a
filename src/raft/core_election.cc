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
// follow it during their pre-votes, because they may have no majority without it.
bool RaftCore::HasHealthyLeader() const {
  return HasResponsiveLeader() && (IsLeader() || !context_.IsPeerCongested(leader_));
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

void RaftCore::StartCampaign(RaftRole role) {
  if (IsAwaitingPeers() || !memberships_.HasVoter(self_)) return;
  const bool is_pre_vote = role == RaftRole::kPreCandidate;
  if (!is_pre_vote) {
    BecomeFollower(term() + 1);
    hard_state_.vote = self_;
  }
  role_ = role;
  role_round_ = ++round_;
  granted_votes_ = {self_};
  election_time_ =
      context_.GetTime() + (is_pre_vote ? RandomizeTimeout(kPreVoteTimeout) : GetVoteTimeout());
  const RaftVoteRequest request{.is_pre_vote = is_pre_vote, .last = log_.GetLastPosition()};
  for (const NodeId voter : membership().voters) {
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
  const std::vector<NodeId>& voters = membership().voters;
  const auto vote_count = static_cast<size_t>(
      std::ranges::count_if(voters, [&](NodeId voter) { return granted_votes_.contains(voter); }));
  if (vote_count <= voters.size() / 2) return;
  if (role_ == RaftRole::kPreCandidate) {
    StartCampaign(RaftRole::kCandidate);
  } else if (!HasUnwrittenState() && pending_writes_.empty()) {
    BecomeLeader();
  }
}

void RaftCore::HandleMessage(const RaftMessageHeader& header, RaftVoteRequest request) {
  if (is_recovering_ || HasHealthyLeader()) return;
  if (leader_) ForgetLeader();
  const TimePoint now = context_.GetTime();
  if (request.last < std::max(log_.GetLastPosition(), vote_floor_)) {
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
    SendMessage(header.sender, header.round, RaftVoteResponse{.is_granted = true});
  } else if (!hard_state_.vote || hard_state_.vote == header.sender) {
    hard_state_.vote = header.sender;
    role_ = RaftRole::kFollower;
    election_time_ = now + GetVoteTimeout();
    SendWhenDurable(header.sender, header.round, RaftVoteResponse{.is_granted = true});
  }
}

void RaftCore::HandleMessage(const RaftMessageHeader& header, RaftVoteResponse response) {
  const bool is_campaigning = role_ == RaftRole::kPreCandidate || role_ == RaftRole::kCandidate;
  if (!is_campaigning || !response.is_granted || !IsResponseValid(header)) return;
  granted_votes_.insert(header.sender);
  CountVotes();
}

}  // namespace hivefs
