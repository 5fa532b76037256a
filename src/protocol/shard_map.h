#pragma once

#include <string>
#include <vector>

#include "base/ids.h"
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
};

struct ShardInfo {
  ShardId id;
  // The inode slots or hash prefixes [range_begin, range_end).
  uint32_t range_begin = 0;
  uint32_t range_end = 0;
  // The nodes with a replica; the first is the preferred leader.
  std::vector<NodeId> nodes;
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

  const ShardInfo& GetMetadataShard(InodeId inode) const;
  const ShardInfo& GetChunkShard(const ChunkHash& hash) const;
  // These return nullptr for an unknown id.
  const ShardInfo* FindShard(ShardId id) const;
  const NodeInfo* FindNode(NodeId id) const;
};

// Any node answers from its cache (ShardId 0), also while the control group has no leader.
struct GetShardMapRequest {
  static constexpr Method kMethod{"node.GetShardMap", kAllRoles};
  using Reply = ShardMap;
};

}  // namespace hivefs
