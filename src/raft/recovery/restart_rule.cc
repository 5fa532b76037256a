#include "raft/recovery/restart_rule.h"

namespace hivefs {

void RaftRecovery::AddResponse(NodeId node, uint64_t term, RaftRecoveryResponse response) {
  highest_term_ = std::max(highest_term_, term);
  responses_[node] = std::move(response);
}

std::vector<const RaftMembership*> RaftRecovery::GetCurrentMemberships(
    const RaftMemberships& local) const {
  std::vector<const RaftMembership*> memberships = {&local.committed, &local.latest,
                                                    &memberships_at_removal_.committed,
                                                    &memberships_at_removal_.latest};
  RaftPosition newest_committed =
      std::max(local.committed.position, memberships_at_removal_.committed.position);
  for (const auto& [node, response] : responses_) {
    memberships.push_back(&response.memberships.committed);
    memberships.push_back(&response.memberships.latest);
    newest_committed = std::max(newest_committed, response.memberships.committed.position);
  }
  std::erase_if(memberships, [&](const RaftMembership* membership) {
    return membership->position < newest_committed;
  });
  return memberships;
}

bool RaftRecovery::HasAnnouncedRemoval(const RaftMemberships& local) const {
  return std::ranges::any_of(GetCurrentMemberships(local), [&](const RaftMembership* membership) {
    return membership->HasVoter(self_) &&
           std::ranges::any_of(membership->learners, [&](NodeId node) {
             return node != self_ && membership->HasVoter(node);
           });
  });
}

std::vector<NodeId> RaftRecovery::ListRemovableVoters(const RaftMemberships& local) const {
  if (!placement_.may_omit_announcements) return {};
  std::vector<NodeId> nodes;
  for (const RaftMembership* membership : GetCurrentMemberships(local)) {
    if (membership->voters.size() != 2 || !membership->HasVoter(self_)) continue;
    const NodeId peer = membership->voters[membership->voters[0] == self_ ? 1 : 0];
    if (!HasResponse(peer)) continue;
    // A leader changes the membership only after it has committed an entry of its own term, which
    // the peer would hold. A peer that was the sole voter has led the term of the promotion.
    const RaftRecoveryResponse& response = responses_.at(peer);
    const auto& [committed, latest] = response.memberships;
    const bool has_peer_led_last_term = committed.voters == std::vector{peer} &&
                                        latest.position == membership->position &&
                                        latest.position.term == response.last.term;
    if (!has_peer_led_last_term) nodes.push_back(peer);
  }
  return nodes;
}

bool RaftRecovery::MayHaveBecomeSoleVoter(const RaftMemberships& local) const {
  if (HasAnnouncedRemoval(local)) return true;
  // Level 0 only: a leader shrinks a group to one voter only if the map says so. The group may have
  // grown since.
  const std::vector<NodeId>& assigned_nodes = placement_.assigned_nodes;
  return std::ranges::any_of(ListRemovableVoters(local), [&](NodeId peer) {
    return placement_.has_sole_voter ||
           (!assigned_nodes.empty() && !ContainsNode(assigned_nodes, peer));
  });
}

bool RaftRecovery::MayHaveOnlyOutdatedVoters(const RaftMemberships& local) const {
  const auto is_sole_voter = [this](const RaftMembership* membership) {
    return membership->voters.size() == 1 && membership->HasVoter(self_);
  };
  return std::ranges::any_of(GetCurrentMemberships(local), is_sole_voter) ||
         HasAnnouncedRemoval(local) || HasRestoredMajority(local);
}

std::set<NodeId> RaftRecovery::GetRequiredNodes(const RaftMemberships& local) const {
  std::set<NodeId> nodes;
  for (const RaftMembership* membership : GetCurrentMemberships(local)) {
    nodes.insert(membership->voters.begin(), membership->voters.end());
    // This node and a learner are a majority of three, so they may have committed the learner's
    // promotion without the other voter.
    if (membership->voters.size() <= 2 && membership->HasVoter(self_)) {
      nodes.insert(membership->learners.begin(), membership->learners.end());
    }
  }
  if (MayHaveOnlyOutdatedVoters(local))
    nodes.insert(placement_.assigned_nodes.begin(), placement_.assigned_nodes.end());
  return nodes;
}

std::set<NodeId> RaftRecovery::GetRequestTargets(const RaftMemberships& local) const {
  std::set<NodeId> nodes = GetRequiredNodes(local);
  nodes.insert(contacts_.begin(), contacts_.end());
  // The log of an emptied or restored node may precede a move of the shard.
  nodes.insert(placement_.assigned_nodes.begin(), placement_.assigned_nodes.end());
  nodes.erase(self_);
  return nodes;
}

std::vector<NodeId> RaftRecovery::GetAwaitedNodes(const RaftMemberships& local) const {
  std::vector<NodeId> nodes;
  const std::vector<const RaftMembership*> memberships = GetCurrentMemberships(local);
  for (const NodeId node : GetRequiredNodes(local)) {
    if (node == self_) continue;
    const auto response = responses_.find(node);
    // The node has left such a membership, so a newer one exists that no response has named yet.
    const auto is_outdated = [&](const RaftMembership* membership) {
      return response->second.disk_condition == RaftDiskCondition::kRemovedFromGroup &&
             membership->HasVoter(node) &&
             membership->position <= response->second.memberships.latest.position;
    };
    if (response == responses_.end() || std::ranges::any_of(memberships, is_outdated)) {
      nodes.push_back(node);
    }
  }
  // The control leader confirms the map only for a node whose own log makes it the sole voter.
  if ((placement_.must_verify_map && MayHaveOnlyOutdatedVoters(local)) ||
      HasAnnouncedRemoval(local)) {
    for (const NodeId node : placement_.unverified_nodes) {
      if (!ContainsNode(nodes, node)) nodes.push_back(node);
    }
  }
  return nodes;
}

bool RaftRecovery::IsComplete(const RaftMemberships& local,
                              RaftDiskCondition disk_condition) const {
  // This node's deleted log may have committed changes that all responding members missed.
  const RaftPosition deleted_position = memberships_at_removal_.latest.position;
  const auto precedes_removal = [&](const RaftMembership* membership) {
    return membership->position <= deleted_position;
  };
  if (disk_condition == RaftDiskCondition::kRemovedFromGroup &&
      std::ranges::any_of(GetCurrentMemberships(local), precedes_removal)) {
    return false;
  }
  // Level 0 only: MayHaveBecomeSoleVoter needs a map as new as that of the other voter.
  const auto is_unverified = [this](NodeId node) {
    return ContainsNode(placement_.unverified_nodes, node);
  };
  if (HasLostState(disk_condition) &&
      std::ranges::any_of(ListRemovableVoters(local), is_unverified)) {
    return false;
  }
  return !GetRequiredNodes(local).empty() && GetAwaitedNodes(local).empty() &&
         !HasLostMajority(local, disk_condition);
}

bool RaftRecovery::HasRestoredDisk(NodeId node) const {
  if (node == self_) return has_restored_disk_;
  return HasResponse(node) && responses_.at(node).has_restored_disk;
}

bool RaftRecovery::HasReportedLoss(NodeId peer) const {
  return HasResponse(peer) && (responses_.at(peer).has_restored_disk ||
                               responses_.at(peer).disk_condition != RaftDiskCondition::kIntact);
}

bool RaftRecovery::HasLostState(RaftDiskCondition disk_condition) const {
  // One member that knows of its loss proves that the group may have run.
  const bool has_damaged_peer = std::ranges::any_of(responses_, [](const auto& response) {
    return response.second.disk_condition == RaftDiskCondition::kDamaged;
  });
  const bool is_new_group = disk_condition == RaftDiskCondition::kEmpty && !has_damaged_peer &&
                            GetVoteFloor().position <= kRaftBootstrapPosition;
  return !is_new_group && disk_condition != RaftDiskCondition::kIntact;
}

bool RaftRecovery::HasLostMajority(const RaftMemberships& local,
                                   RaftDiskCondition disk_condition) const {
  if (!HasLostState(disk_condition)) return false;
  // The tombstone of a removed replica is better evidence than the map.
  const bool is_removed = disk_condition == RaftDiskCondition::kRemovedFromGroup;
  if (is_removed ? HasAnnouncedRemoval(local) : MayHaveBecomeSoleVoter(local)) return true;
  const auto has_lost_state = [this](NodeId node) {
    return node == self_ || HasReportedLoss(node);
  };
  return std::ranges::any_of(GetCurrentMemberships(local), [&](const RaftMembership* membership) {
    // An initial voter would otherwise campaign with its outdated bootstrap membership.
    return (membership->HasVoter(self_) || local.latest.HasVoter(self_)) &&
           2 * std::ranges::count_if(membership->voters, has_lost_state) >
               std::ssize(membership->voters);
  });
}

bool RaftRecovery::HasRestoredMajority(const RaftMemberships& local) const {
  if (has_restored_disk_ && MayHaveBecomeSoleVoter(local)) return true;
  const auto is_restored = [this](NodeId node) { return HasRestoredDisk(node); };
  const auto has_lost_state = [this](NodeId node) {
    return HasRestoredDisk(node) || HasReportedLoss(node);
  };
  return std::ranges::any_of(GetCurrentMemberships(local), [&](const RaftMembership* membership) {
    const std::vector<NodeId>& voters = membership->voters;
    // The restored log may make this node a voter, although `membership` does not.
    return (has_restored_disk_ || std::ranges::any_of(voters, is_restored)) &&
           2 * std::ranges::count_if(voters, has_lost_state) > std::ssize(voters);
  });
}

bool RaftRecovery::MustBootstrapGroup(const RaftMemberships& local, RaftPosition last) const {
  if (local.latest.HasVoter(self_) || !ContainsNode(placement_.assigned_nodes, self_)) return false;
  const bool has_voter_responded = std::ranges::any_of(responses_, [](const auto& entry) {
    const auto& [node, response] = entry;
    return response.last.index != 0 && response.memberships.latest.HasVoter(node);
  });
  return !has_voter_responded && std::ranges::all_of(placement_.assigned_nodes, [&](NodeId node) {
    return node == self_ || (HasResponse(node) &&
                             std::pair(responses_.at(node).last, self_) < std::pair(last, node));
  });
}

std::vector<NodeId> RaftRecovery::ListSilentSuccessors(const RaftMemberships& local) const {
  const auto has_responded = [this](NodeId node) { return node == self_ || HasResponse(node); };
  std::vector<NodeId> nodes = placement_.unlisted_nodes;
  for (const NodeId node : placement_.assigned_nodes) {
    if (has_responded(node) || local.committed.HasVoter(node)) continue;
    const auto is_in_minority = [&](const RaftMembership* membership) {
      return membership->HasVoter(node) &&
             2 * std::ranges::count_if(membership->voters, has_responded) >
                 std::ssize(membership->voters);
    };
    if (std::ranges::none_of(GetCurrentMemberships(local), is_in_minority)) nodes.push_back(node);
  }
  return nodes;
}

RaftVoteFloor RaftRecovery::GetVoteFloor() const {
  RaftVoteFloor floor;
  for (const auto& [node, response] : responses_) {
    // A learner's log counted in no quorum, and may be longer than that of every candidate. So may
    // that of a voter that holds its removal, and a quorum of the others has had all of it.
    if (response.memberships.latest.HasVoter(node) && response.last > floor.position) {
      floor = {.position = response.last, .reporter = node};
    }
  }
  return floor;
}

}  // namespace hivefs
