#pragma once

#include <map>

#include "protocol/chunk_admin.h"

namespace hivefs {

// Predicts the free space of the nodes once every holder has all chunks of its shards. A node or a
// shard with no statistics limits nothing.
class SpaceBudget {
 public:
  void AddNode(NodeId node, const ChunkNodeStatistics& statistics);
  // Adds or, with `sign` -1, removes the load of the holders of `shard`. Call it after all AddNode.
  void CountShard(const ShardMap& map, const ShardInfo& shard, int64_t sign);

  // True if `node` can also hold `shard`, and then still takes writes.
  bool HasSpace(NodeId node, ShardId shard) const;
  bool HasSpaceForAnyShard(NodeId node) const;
  // True if `node` is or becomes full, and compaction cannot end that.
  bool IsOverfull(NodeId node) const;
  bool IsRepairing(NodeId node, ShardId shard) const;

 private:
  struct NodeBudget {
    int64_t capacity_bytes = 0;
    int64_t available_bytes = 0;
    int64_t container_bytes = 0;
    std::map<ShardId, ChunkShardStatistics> replicas;
    // Of the counted shards.
    int64_t assigned_bytes = 0;
    int64_t missing_bytes = 0;

    bool CanAdd(int64_t byte_count) const;
  };

  int64_t GetMissingBytes(const NodeBudget& node, ShardId shard) const;

  std::map<NodeId, NodeBudget> nodes_;
  std::map<ShardId, int64_t> shard_bytes_;  // Of each shard's largest replica.
  int64_t max_shard_bytes_ = 0;
};

}  // namespace hivefs
