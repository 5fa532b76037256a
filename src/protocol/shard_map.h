#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/codec.h"
#include "base/ids.h"
#include "base/status.h"
#include "chunking/parameters.h"
#include "protocol/method.h"

namespace hivefs {

inline constexpr ShardId kControlShard{1};

// An inode number is (serial << kInodeSlotBits) | slot. The slot selects the metadata shard.
inline constexpr int kInodeSlotBits = 12;
inline constexpr uint32_t kInodeSlotCount = 1U << kInodeSlotBits;
inline constexpr uint32_t kHashPrefixCount = 1U << 16;
inline constexpr InodeId kRootInode{1};

constexpr uint32_t GetSlot(InodeId inode) { return inode.value % kInodeSlotCount; }
constexpr InodeId MakeInodeId(uint64_t serial, uint32_t slot) {
  return {(serial << kInodeSlotBits) | slot};
}

struct NodeInfo {
  NodeId id;
  std::string name;
  std::string address;
  std::string rack;
  bool is_removing = false;  // It leaves the map once it has no replica.
  // It has been silent for so long that reads and repairs no longer wait for its copies.
  bool is_lost = false;
  // Set with is_removing: its replicas may be dropped although they cannot be read.
  bool accepts_data_loss = false;
  // It is far slower than the other nodes, so it leads no shard and no upload waits for it.
  bool is_slow = false;
  // It has announced a planned stop, and has not returned. No request waits for it.
  bool is_stopping = false;
  // Set with is_stopping: for how much longer it keeps its replicas. It falls in coarse steps.
  uint32_t remaining_stop_seconds = 0;
  // The node's weight in the placement of chunk shards. Absent until the node has reported it.
  Extension<uint64_t> capacity_bytes;

  bool operator==(const NodeInfo&) const = default;
};

struct ShardInfo {
  ShardId id;
  // The inode slots or hash prefixes [range_begin, range_end).
  uint32_t range_begin = 0;
  uint32_t range_end = 0;
  // The nodes with a replica; the first is the preferred leader.
  std::vector<NodeId> nodes;
  // Nodes that were replaced in `nodes`. They keep their replicas, and serve chunk bytes, until the
  // Raft membership equals `nodes` and the repair queues of `nodes` have caught up.
  std::vector<NodeId> leaving_nodes;
  // The member of `nodes` that replaces a dead leaving node. The move is undone if that returns.
  NodeId substitute_node;
  // Only in an erasure-coded chunk shard: `nodes`, in the order that assigns the fragments. Leader
  // balancing reorders `nodes`, but not this list. The target of a move takes its source's
  // position.
  Extension<std::vector<NodeId>> positions;

  // True for `nodes` and `leaving_nodes`.
  bool HasReplicaOn(NodeId node) const;
  // Returns `nodes`, followed by `leaving_nodes`.
  std::vector<NodeId> ListReplicaNodes() const;
  bool operator==(const ShardInfo&) const = default;
};

// A chunk is split into `data_count` fragments, and any `data_count` of all its fragments decode
// it.
struct ErasureCode {
  uint32_t data_count = 0;
  uint32_t parity_count = 0;

  uint32_t GetFragmentCount() const { return data_count + parity_count; }
  bool operator==(const ErasureCode&) const = default;
};

// The placement of all shards. The control group owns it; other processes cache it.
struct ShardMap {
  uint64_t version = 0;
  PoolId pool;
  uint32_t replica_count = 0;
  ChunkingParameters chunking;
  std::vector<NodeInfo> nodes;
  ShardInfo control_shard;
  std::vector<ShardInfo> metadata_shards;  // Sorted by range, covering all slots.
  std::vector<ShardInfo> chunk_shards;     // Sorted by range, covering all prefixes.
  NodeId last_node_id;                     // Ids are never reused.
  // By Identity::GetRevocationKey: credentials are invalid if issued before this time.
  std::map<std::string, Timestamp> revocation_times;
  // A level 0 node or administrator would drop an extension and keep the map's version. So this
  // extension and all others, also those of the nested types, are absent below node level 1.
  Extension<FeatureLevels> levels;
  // If it is set, every chunk shard has `positions`, and `replica_count` applies only to metadata
  // and to the chunks that were stored before: see GetChunkLayout. It is set at most once.
  Extension<ErasureCode> erasure_code;

  FeatureLevels GetLevels() const { return levels.value_or(FeatureLevels{}); }
  const ShardInfo& GetMetadataShard(InodeId inode) const;
  const ShardInfo& GetChunkShard(const ChunkHash& hash) const;
  // Also true for a chunk shard that has been split, or that results from a split this map lacks.
  bool IsChunkShard(ShardId id) const;
  // These return nullptr for an unknown id, and FindShard for a shard that has been split.
  const ShardInfo* FindShard(ShardId id) const;
  const NodeInfo* FindNode(NodeId id) const;
  // Returns false for an unknown id.
  bool HasNodeFlag(NodeId id, bool NodeInfo::* flag) const;
  Result<const NodeInfo*> GetNodeByName(std::string_view name) const;
  // Returns "node id N" for an unknown id.
  std::string GetNodeName(NodeId id) const;
  // The control shard, the metadata shards and the chunk shards.
  std::vector<const ShardInfo*> ListShards() const;

  bool operator==(const ShardMap&) const = default;
};

// Fails with kFailedPrecondition, naming `feature` and the required release, below that node level.
Status CheckNodeLevel(const ShardMap& map, FeatureLevel level, std::string_view feature);

// Any node answers from its cache (ShardId 0), also while the control group has no leader.
struct GetShardMapRequest {
  static constexpr Method kMethod{"node.GetShardMap", kAllRoles};
  using Reply = ShardMap;
};

}  // namespace hivefs
