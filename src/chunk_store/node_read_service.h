#pragma once

#include "chunk_store/node_context.h"
#include "chunk_store/shard_registry.h"

namespace hivefs {

// Handles a read of chunks of any of the node's shards, on any loop.
Task<Result<ReadNodeChunksReply>> ReadNodeChunks(ChunkNodeContext& node,
                                                 ChunkShardRegistry& registry,
                                                 const Identity& caller,
                                                 ReadNodeChunksRequest request);

}  // namespace hivefs
