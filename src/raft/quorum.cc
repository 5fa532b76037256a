#include "raft/quorum.h"

#include <absl/container/inlined_vector.h>

namespace hivefs {
namespace {

constexpr size_t kTypicalMaxVoterCount = 8;
using Values = absl::InlinedVector<uint64_t, kTypicalMaxVoterCount>;

uint64_t GetValueReachedBy(Values& values, size_t voter_count) {
  if (values.size() < voter_count) return 0;
  std::ranges::sort(values, std::greater<>());
  return values[voter_count - 1];
}

uint64_t ComputeQuorumValue(const std::vector<NodeId>& voters, RaftVoterValues get_value,
                            bool allows_enlarged_quorum) {
  Values majority_values;
  Values enlarged_values;
  uint64_t restored_value = 0;
  for (const NodeId voter : voters) {
    const auto [value, eligibility] = get_value(voter);
    if (eligibility == RaftEligibility::kMajority) majority_values.push_back(value);
    if (eligibility >= RaftEligibility::kEnlargedQuorum) enlarged_values.push_back(value);
    if (eligibility == RaftEligibility::kRestoredDisk)
      restored_value = std::max(restored_value, value);
  }
  enlarged_values.push_back(restored_value);
  const uint64_t majority_value = GetValueReachedBy(majority_values, (voters.size() / 2) + 1);
  if (!allows_enlarged_quorum) return majority_value;
  return std::max(majority_value,
                  GetValueReachedBy(enlarged_values, ((voters.size() + 1) / 2) + 1));
}

}  // namespace

uint64_t GetRaftQuorumValue(const std::vector<NodeId>& voters, RaftVoterValues get_value) {
  return ComputeQuorumValue(voters, get_value, AllowsEnlargedQuorum(voters));
}

uint64_t GetRaftQuorumValue(const RaftMemberships& memberships, RaftVoterValues get_value) {
  const auto& [committed, latest] = memberships;
  if (!AllowsEnlargedQuorum(committed.voters)) {
    // Both of two voters take part in a promotion, so that either can report it to a recovery.
    const bool grows_to_three = AllowsEnlargedQuorum(latest.voters) && committed.voters.size() == 2;
    return ComputeQuorumValue(grows_to_three ? committed.voters : latest.voters, get_value,
                              /*allows_enlarged_quorum=*/false);
  }
  const uint64_t latest_value = GetRaftQuorumValue(latest.voters, get_value);
  if (committed.position == latest.position) return latest_value;
  return std::min(latest_value, GetRaftQuorumValue(committed.voters, get_value));
}

std::vector<NodeId> ListRaftQuorumVoters(const RaftMemberships& memberships) {
  std::vector<NodeId> voters = memberships.latest.voters;
  if (!AllowsEnlargedQuorum(memberships.committed.voters)) return voters;
  std::ranges::copy_if(memberships.committed.voters, std::back_inserter(voters),
                       [&](NodeId node) { return !memberships.latest.HasVoter(node); });
  return voters;
}

}  // namespace hivefs
