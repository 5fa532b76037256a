#pragma once

// Locations live in a key-value store with no write-ahead log, and Raft applies lost entries again.
// Those entries find their bytes through a scan of the containers that have no checkpoint.

#include <string>

#include "chunk_store/shard_registry.h"

namespace hivefs {

// The value is the container's size. The key is written after every location that names the
// container, so whenever it survives a crash, so do they.
std::string MakeContainerCheckpointKey(ContainerId container);

// Adds the containers of one disk to `table`, and stages the records of those with no checkpoint.
// Without `has_log_entries`, as with a new store, no entry can need them, and none are staged.
Task<Status> RecoverContainers(ContainerTable& table, size_t disk_index, KeyValueStore& store,
                               ChunkShardRegistry& registry, bool has_log_entries = true);

}  // namespace hivefs
