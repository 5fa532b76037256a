#include "raft/membership_plan.h"

#include <set>

namespace hivefs {
namespace {

// A node that is this close to the commit index delays no commit noticeably as a voter.
constexpr uint64_t kMaxReadyLagEntries = 1024;

// The leader itself has no follower status, and is both responsive and ready.
const RaftFollowerStatus* FindFollower(const RaftReplicaStatus& status, NodeId node) {
  const auto follower = std::ranges::find(status.followers, node, &RaftFollowerStatus::node);
  return follower == status.followers.end() ? nullptr : &*follower;
}

bool IsResponsive(const RaftReplicaStatus& status, NodeId node) {
  const RaftFollowerStatus* follower = FindFollower(status, node);
  return follower == nullptr || follower->is_responsive;
}

// kNone unless `node` could acknowledge a new entry promptly.
RaftEligibility GetReadyEligibility(const RaftReplicaStatus& status, NodeId node) {
  const RaftFollowerStatus* follower = FindFollower(status, node);
  if (follower != nullptr &&
      (!follower->is_responsive || !follower->is_replicating || follower->is_excluded ||
       follower->lag_entries > kMaxReadyLagEntries)) {
    return RaftEligibility::kNone;
  }
  const bool is_recovering = follower != nullptr ? follower->is_recovering : status.is_recovering;
  return is_recovering ? RaftEligibility::kEnlargedQuorum : RaftEligibility::kMajority;
}

bool HasReadyQuorum(const RaftReplicaStatus& status, const std::vector<NodeId>& voters) {
  return GetRaftQuorumValue(voters, [&](NodeId node) {
           return RaftVoterValue{1, GetReadyEligibility(status, node)};
         }) == 1;
}

// Returns the voters after the next step, which may be the present ones.
std::vector<NodeId> PlanVoters(const RaftReplicaStatus& status, const std::vector<NodeId>& target) {
  std::vector<NodeId> incoming = target;
  std::erase_if(incoming, [&](NodeId node) { return ContainsNode(status.voters, node); });
  std::vector<NodeId> outgoing = status.voters;
  std::erase_if(outgoing, [&](NodeId node) { return ContainsNode(target, node); });
  if (incoming.empty() && outgoing.empty()) return target;
  // An unresponsive voter goes first, because its successor's recovery would wait for it.
  for (const NodeId node : outgoing) {
    if (node == status.leader || (!incoming.empty() && IsResponsive(status, node))) continue;
    std::vector<NodeId> voters = status.voters;
    std::erase(voters, node);
    // A replicated group must not pass through a membership that commits on one disk.
    if (HasReadyQuorum(status, voters) && (voters.size() > 1 || voters == target)) return voters;
  }
  // An even number of voters may depend on one rack, so growth by two waits for both learners.
  const bool grows_by_two =
      outgoing.empty() && incoming.size() >= 2 && status.voters.size() % 2 == 1;
  std::erase_if(incoming, [&](NodeId node) {
    return !ContainsNode(status.learners, node) ||
           GetReadyEligibility(status, node) == RaftEligibility::kNone;
  });
  if (grows_by_two && incoming.size() < 2) return status.voters;
  for (const NodeId node : incoming) {
    std::vector<NodeId> voters = status.voters;
    voters.push_back(node);
    if (HasReadyQuorum(status, voters)) return voters;
  }
  return status.voters;
}

std::vector<NodeId> ListMembers(const RaftMemberSets& members) {
  std::vector<NodeId> nodes = members.voters;
  nodes.insert(nodes.end(), members.learners.begin(), members.learners.end());
  return nodes;
}

RaftMemberSets PlanMembers(const RaftReplicaStatus& status, const RaftMemberSets& target) {
  RaftMemberSets next{.voters = PlanVoters(status, target.voters), .learners = ListMembers(target)};
  std::erase_if(next.learners, [&](NodeId node) { return ContainsNode(next.voters, node); });
  if (status.voters.size() != 2 || next.voters.size() != 1) return next;
  // The leader commits the removal of the only other voter alone. Both first commit an
  // announcement, which that voter reports to the leader's recovery if the leader loses its disk.
  const NodeId removed_voter = status.voters[status.voters[0] == status.leader ? 1 : 0];
  if (ContainsNode(status.learners, removed_voter)) return next;
  return {.voters = status.voters, .learners = {removed_voter}};
}

}  // namespace

Status ValidateRaftMembers(const RaftMemberSets& members) {
  const std::vector<NodeId> nodes = ListMembers(members);
  if (members.voters.empty() || ContainsNode(nodes, NodeId{}) ||
      std::set(nodes.begin(), nodes.end()).size() != nodes.size()) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        "voters [{}] and learners [{}] must be distinct nodes, with at least one voter",
        fmt::join(members.voters, ", "), fmt::join(members.learners, ", "));
  }
  return {};
}

NodeId SelectRaftSuccessor(const RaftReplicaStatus& status, const std::vector<NodeId>& candidates) {
  for (const auto eligibility : {RaftEligibility::kMajority, RaftEligibility::kEnlargedQuorum}) {
    for (const NodeId node : candidates) {
      if (node != status.leader && ContainsNode(status.voters, node) &&
          GetReadyEligibility(status, node) == eligibility) {
        return node;
      }
    }
  }
  return {};
}

bool AdvanceRaftMembership(RaftCore& core, const RaftMemberSets& target) {
  const RaftReplicaStatus status = core.GetStatus();
  if (status.membership_index > status.commit_index || !core.CheckProposalsAllowed().ok()) {
    return false;
  }
  const RaftMemberSets current{.voters = status.voters, .learners = status.learners};
  if (current == target) return status.is_membership_final;
  RaftMemberSets next = PlanMembers(status, target);
  if (next != current) {
    core.ProposeMembership(std::move(next.voters), std::move(next.learners));
  } else if (!ContainsNode(target.voters, status.leader) &&
             std::ranges::all_of(target.voters,
                                 [&](NodeId node) { return ContainsNode(status.voters, node); })) {
    // A promoted node is the last of `status.voters`, and may still lack the shard's chunks.
    std::vector<NodeId> successors = status.voters;
    std::erase_if(successors, [&](NodeId node) { return !ContainsNode(target.voters, node); });
    // With no ready successor this fails, and the caller's next attempt repeats it.
    std::ignore = core.StartLeadershipTransfer(SelectRaftSuccessor(status, successors));
  }
  return false;
}

}  // namespace hivefs
