#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <set>
#include <span>

#include "control/placement.h"

namespace hivefs {

// Edits the replicas and leaders of one kind of shard, and places them only on `candidates`. Base
// voters hold the chunks, so they and the extra voters are balanced separately. An `index` is a
// position in ShardInfo::nodes, or its end.
class Placer {
 public:
  Placer(const ShardMap& map, std::span<ShardInfo> shards, std::set<NodeId> candidates,
         const PlacementConditions& conditions = {});

  // Gives the shards of a new pool their voters.
  void AssignReplicas();
  // Gives each shard the number of voters that suits the candidates.
  void ResizeGroups();
  // Adds the extra voters that `shard` lacks, if all of its voters are candidates.
  void RegrowGroup(ShardInfo& shard);
  // A base voter stays if no candidate can replace it. An extra voter leaves in any case, so that
  // no recovery waits for it, and so do the others if they would tie `shard` to one rack.
  // `is_urgent` lets the target use up its margin of free space.
  void EvacuateReplica(ShardInfo& shard, NodeId source, bool is_source_dead, bool is_urgent);
  // A node that returns already has most of the shard, so it needs less repair than its substitute.
  void UndoSubstitution(ShardInfo& shard);
  // Moves a replica of `shard` from a holder that is overfull, if all of its voters can take part.
  // `is_repairing` selects the replicas that lack chunks. Only these may add to a rack, because a
  // missing copy is worse than one in a shared rack.
  void RelieveOverfullHolder(ShardInfo& shard, bool is_repairing);
  // Moves the replica of `source`, if all voters can take part and that worsens no rack. The move
  // is undone if `source` recovers first. Returns the target, or 0.
  NodeId RelieveSlowMember(ShardInfo& shard, NodeId source);
  // Starts the move that best separates the replicas of a rack, or else best evens out the counts
  // of replicas. The holders of a weighted placement are left to the balancer. Returns false if no
  // move helps.
  bool StartRebalanceMove(bool only_for_racks = false);
  void BalanceLeaders();

  // True if these are chunk shards, and the map has the capacity of every candidate.
  bool is_weighted() const { return is_weighted_; }
  const std::set<NodeId>& candidates() const { return candidates_; }
  // Such a node receives a replica only for the sake of the racks, or if no other node can.
  bool IsSlowTarget(NodeId node) const {
    return long_slow_nodes_.contains(node) || marked_nodes_.contains(node);
  }
  double GetFreeFraction(NodeId node) const { return space_.GetFreeFraction(node); }
  // The number of hash prefixes that the candidate `node` holds, plus `added_prefix_count`, for
  // each byte that it can store. It requires is_weighted().
  double GetHolderLoad(NodeId node, int64_t added_prefix_count = 0) const;
  // True if `target` would succeed the holder `source`, and would leave `shard` no more dependent
  // on one rack.
  bool CanSucceedHolder(const ShardInfo& shard, NodeId source, NodeId target) const;
  // True if `target` has space for `shard`, in a move that only balances it with `source`.
  bool HasSpaceToBalance(const ShardInfo& shard, NodeId source, NodeId target) const;
  // True if this plan already starts as many moves to `node` as it may.
  bool HasMoveLimit(NodeId node) { return move_counts_[node] >= max_move_count_; }
  void MoveReplica(ShardInfo& shard, NodeId source, NodeId target);

 private:
  struct HolderWeight {
    int64_t prefix_count = 0;
    double writable_bytes = 0;
  };

  bool IsBaseIndex(size_t index) const { return index < max_base_count_; }
  bool HasOnlyCandidates(const ShardInfo& shard) const;
  int64_t GetRackCost(const ShardInfo& shard, size_t index, NodeId node) const;
  bool WouldHoldersShareRack(const ShardInfo& shard, size_t index, NodeId node) const;
  bool WorsensRacks(const ShardInfo& shard, size_t index, NodeId target) const;
  int64_t CountRackPeers(std::span<const NodeId> voters, NodeId node, NodeId excluded) const;
  int64_t CountExcessVoters(const ShardInfo& shard, NodeId node, NodeId replaced) const;
  int64_t GetVoterCount(NodeId node, size_t index);
  int64_t GetMinTargetCount(size_t index);
  void CountReplicas(const ShardInfo& shard, int64_t increment);
  NodeId SelectNode(const ShardInfo& shard, size_t index, double margin = kMoveMargin);
  void GrowGroup(ShardInfo& shard);
  void AddVoters(ShardInfo& shard, size_t voter_count);
  void RemoveExtraVoter(ShardInfo& shard, NodeId node);
  void RemoveRackDependentVoters(ShardInfo& shard);
  bool ShiftLeadership(NodeId source);

  const ShardMap& map_;
  const std::span<ShardInfo> shards_;
  const std::set<NodeId> candidates_;
  std::set<NodeId> excluded_targets_;  // These keep their replicas, but receive none.
  PrefixLimits long_slow_nodes_;
  std::set<NodeId> marked_nodes_;
  const uint32_t max_move_count_;
  const size_t voter_count_;
  const size_t max_base_count_;
  const int64_t max_base_count_per_rack_;
  bool is_weighted_;
  SpaceBudget space_;
  absl::flat_hash_map<NodeId, NodeId> racks_;  // The first node of each node's rack.
  absl::flat_hash_map<NodeId, int64_t> base_voter_counts_;
  absl::flat_hash_map<NodeId, int64_t> extra_voter_counts_;
  absl::flat_hash_map<NodeId, HolderWeight> weights_;
  absl::flat_hash_map<std::pair<NodeId, NodeId>, int64_t> shared_shard_counts_;
  std::map<NodeId, uint32_t> move_counts_;
};

}  // namespace hivefs
