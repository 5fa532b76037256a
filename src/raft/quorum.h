#pragma once

// The one quorum test of elections, commits, read barriers and membership plans.

#include <absl/functional/function_ref.h>

#include "raft/types.h"

namespace hivefs {

// The quorums in which a vote or an acknowledgement counts.
enum class RaftEligibility : uint8_t {
  kNone,            // The replica recovers from an empty or damaged disk.
  kRestoredDisk,    // It recovers from a restored disk. An enlarged quorum has at most one such.
  kEnlargedQuorum,  // It recovers from a disk that may be a restored copy.
  kMajority,
};

struct RaftVoterValue {
  uint64_t value = 0;
  RaftEligibility eligibility = RaftEligibility::kNone;
};
using RaftVoterValues = absl::FunctionRef<RaftVoterValue(NodeId)>;

// One of two voters removes the other without its acknowledgement. Both together may therefore know
// nothing of a committed change, so they are no enlarged quorum.
inline bool AllowsEnlargedQuorum(const std::vector<NodeId>& voters) { return voters.size() > 2; }

// Returns the greatest value that a quorum of the n `voters` has reached, or 0. A quorum is a
// majority with kMajority, or an enlarged quorum of ceil(n / 2) + 1. The latter shares two voters
// with every majority, and at most one of those has a restored disk.
uint64_t GetRaftQuorumValue(const std::vector<NodeId>& voters, RaftVoterValues get_value);

// While a change is uncommitted, this needs a quorum of both memberships, because a restored voter
// may return to the earlier one.
uint64_t GetRaftQuorumValue(const RaftMemberships& memberships, RaftVoterValues get_value);

// The nodes whose values GetRaftQuorumValue reads.
std::vector<NodeId> ListRaftQuorumVoters(const RaftMemberships& memberships);

}  // namespace hivefs
