#pragma once

#include "protocol/shard_map.h"

namespace hivefs {

struct StorageSpace {
  uint64_t capacity_bytes = 0;
  uint64_t available_bytes = 0;  // Until writers get ENOSPC.
};

// Returns the pool's space in bytes of one replica, as `df` and `status` show it. Hashes spread new
// data evenly, so the first node to fill sets the limit. Nodes absent from `node_spaces` set none.
StorageSpace ComputePoolSpace(const ShardMap& map,
                              const std::map<NodeId, StorageSpace>& node_spaces);

}  // namespace hivefs
