#pragma once

#include <map>

#include "protocol/chunk_admin.h"

namespace hivefs {

struct StorageSpace {
  uint64_t capacity_bytes = 0;
  uint64_t available_bytes = 0;  // Until writers get ENOSPC.
};

// The number of holders that a read of one chunk needs. Each stores that fraction of the chunk.
uint32_t GetDataHolderCount(const ShardMap& map);
// The number of holders of each chunk shard.
uint32_t GetHolderCount(const ShardMap& map);
// The bytes that a holder of `shard` stores for each byte of the pool's distinct, compressed data.
// Hashes are uniform, so this follows from the shard's range.
double GetShardShare(const ShardMap& map, const ShardInfo& shard);
// Sums GetShardShare for each node that holds a shard.
std::map<NodeId, double> GetNodeShares(const ShardMap& map);

// Returns the pool's space for distinct, compressed data, as `df` and `status` show it. The first
// node to fill sets the limit. Nodes absent from `node_spaces` set none.
StorageSpace ComputePoolSpace(const ShardMap& map, const std::map<NodeId, ChunkSpace>& node_spaces);

}  // namespace hivefs
