#pragma once

#include <map>

#include "protocol/chunk_admin.h"

namespace hivefs {

// The fraction of its target's capacity that a move leaves free for the writes that arrive
// meanwhile.
inline constexpr double kMoveMargin = 0.05;

// Predicts the free space of the nodes once every holder has all chunks of its shards, and
// compaction has removed their garbage. A node or a shard with no statistics limits nothing, so
// only nodes that have reported may be the targets of moves.
class SpaceBudget {
 public:
  void AddNode(NodeId node, const ChunkNodeStatistics& statistics);
  // Adds or, with `sign` -1, removes the load of the holders of `shard`. Call it after all AddNode.
  void CountShard(const ShardMap& map, const ShardInfo& shard, int64_t sign);

  // True if `node` can also hold `shard`, and then has `margin` of its capacity free.
  bool HasSpace(NodeId node, ShardId shard, double margin = kMoveMargin) const;
  bool HasSpaceForAnyShard(NodeId node) const;
  // The part of the capacity of `node` that remains for writers, from 0 to 1.
  double GetFreeFraction(NodeId node) const;
  // True if `node` is or becomes full, and compaction cannot end that.
  bool IsOverfull(NodeId node) const;
  bool IsRepairing(NodeId node, ShardId shard) const;
  // The size of one holder's replica of `shard`.
  uint64_t GetShardBytes(ShardId shard) const;
  // The bytes that `node` must fetch to hold `shard`.
  uint64_t GetMissingBytes(NodeId node, ShardId shard) const;

 private:
  struct NodeBudget {
    int64_t capacity_bytes = 0;
    int64_t available_bytes = 0;
    int64_t container_bytes = 0;
    int64_t free_bytes = 0;  // `available_bytes` after compaction.
    std::map<ShardId, ChunkShardStatistics> replicas;
    // Of the counted shards.
    int64_t assigned_bytes = 0;
    int64_t missing_bytes = 0;

    bool CanAdd(int64_t byte_count, double margin) const;
  };

  int64_t GetMissingBytes(const NodeBudget& node, ShardId shard) const;

  std::map<NodeId, NodeBudget> nodes_;
  // The size of each shard's largest replica, or the mean of its `uneven_replica_bytes_`.
  std::map<ShardId, int64_t> shard_bytes_;
  std::map<ShardId, std::pair<int64_t, int64_t>> uneven_replica_bytes_;  // Their sum and count.
  int64_t max_shard_bytes_ = 0;
};

}  // namespace hivefs
