#pragma once

#include <map>
#include <set>
#include <vector>

#include "raft/messages.h"

namespace hivefs {

// The last log position that a voter reported.
struct RaftVoteFloor {
  RaftPosition position;
  NodeId reporter;
};

// What the children of a split inherit from a parent that has recovered, besides its stored state.
// The term and the vote may be ahead of the stored ones.
struct RaftParentState {
  uint64_t term = 0;
  NodeId vote;
  RaftVoteFloor vote_floor;
  bool was_leader = false;
};

// What a node knows about a group from outside that group's log.
struct RaftPlacement {
  // The nodes to which the shard map gives a replica.
  std::vector<NodeId> assigned_nodes;
  // The nodes that have, or may have, a newer shard map.
  std::vector<NodeId> unverified_nodes;
  // The nodes that have announced a newer shard map, and that the present one does not list.
  std::vector<NodeId> unlisted_nodes;
  // Level 0 only: the shard map gives the group a single voter. Other assigned nodes are leaving.
  bool has_sole_voter = false;
  // Level 0 only: a leader of release 0.3.0 removes one of two voters without an announcement.
  bool may_omit_announcements = false;
  // False if the control leader confirms the map before a sole voter starts, which then need not
  // await `unverified_nodes`.
  bool must_verify_map = true;
};

// The restart rule (docs/development/consensus.md): collects the responses that tell a started
// replica what it may have promised before its disk was emptied, damaged or restored.
class RaftRecovery {
 public:
  RaftRecovery(NodeId self, uint64_t round, RaftMemberships memberships_at_removal,
               bool has_restored_disk = false)
      : self_(self),
        round_(round),
        memberships_at_removal_(std::move(memberships_at_removal)),
        has_restored_disk_(has_restored_disk) {}

  // Identifies the requests and responses of this recovery.
  uint64_t round() const { return round_; }

  void SetPlacement(RaftPlacement placement) { placement_ = std::move(placement); }
  // Notes a peer that contacted this replica, and so may know a newer membership. Returns true if
  // it is new.
  bool AddContact(NodeId node) { return contacts_.insert(node).second; }
  void AddResponse(NodeId node, uint64_t term, RaftRecoveryResponse response);
  void RemoveResponse(NodeId node) { responses_.erase(node); }
  bool HasResponse(NodeId node) const { return responses_.contains(node); }

  // `local` is the replica's own view in the following methods.
  std::set<NodeId> GetRequestTargets(const RaftMemberships& local) const;
  std::vector<NodeId> GetAwaitedNodes(const RaftMemberships& local) const;
  bool IsComplete(const RaftMemberships& local, RaftDiskCondition disk_condition) const;
  // True if this replica is one of a majority that has lost state, also of a membership that no
  // peer knows, so that no peer need hold every committed entry.
  bool HasLostMajority(const RaftMemberships& local, RaftDiskCondition disk_condition) const;
  // True if a majority of the voters has lost state, and one of them or this node has recognized a
  // restore.
  bool HasRestoredMajority(const RaftMemberships& local) const;
  // True if no assigned node has a log in which it votes, and this one has the most recent log.
  bool MustBootstrapGroup(const RaftMemberships& local, RaftPosition last) const;
  // The silent nodes to which the group may have moved since `local`. Its voters would then be a
  // quorum without the current ones.
  std::vector<NodeId> ListSilentSuccessors(const RaftMemberships& local) const;

  uint64_t highest_term() const { return highest_term_; }
  // The greatest one. The replica's vote makes no majority for a candidate that is behind it.
  RaftVoteFloor GetVoteFloor() const;

 private:
  // The newest committed membership, and all later ones.
  std::vector<const RaftMembership*> GetCurrentMemberships(const RaftMemberships& local) const;
  // `node` is this node, or is judged by its response.
  bool HasRestoredDisk(NodeId node) const;
  // True if the response of `peer` reports an empty, damaged, deleted or restored replica.
  bool HasReportedLoss(NodeId peer) const;
  // False for an intact disk, and for the empty disk of a group that has never run.
  bool HasLostState(RaftDiskCondition disk_condition) const;
  // True if a current membership announces that this node is about to remove the only other voter.
  bool HasAnnouncedRemoval(const RaftMemberships& local) const;
  // Level 0 only: the other voter of each current membership that consists of this node and a
  // responding one, unless its response shows that this node has never led that membership.
  std::vector<NodeId> ListRemovableVoters(const RaftMemberships& local) const;
  // True if this node may have removed the only other voter, which takes no acknowledgement of that
  // voter, and then committed entries alone.
  bool MayHaveBecomeSoleVoter(const RaftMemberships& local) const;
  // True for a sole voter or a restored majority: perhaps no peer in the log can report a change.
  bool MayHaveOnlyOutdatedVoters(const RaftMemberships& local) const;
  // Includes this node if it is a voter. Empty if no membership is known.
  std::set<NodeId> GetRequiredNodes(const RaftMemberships& local) const;

  NodeId self_;
  uint64_t round_;
  RaftMemberships memberships_at_removal_;
  bool has_restored_disk_;
  RaftPlacement placement_;
  uint64_t highest_term_ = 0;
  std::set<NodeId> contacts_;
  std::map<NodeId, RaftRecoveryResponse> responses_;
};

}  // namespace hivefs
