#pragma once

#include <set>
#include <vector>

#include "chunk_store/shard_context.h"

namespace hivefs {

// For a member's repair of `hashes`, which all have intact records that are not the assigned ones.
// Drops each record for which no other is assigned, once all members confirm theirs. Returns the
// hashes whose records may be replaced now. All others must wait for another member.
Task<std::vector<ChunkHash>> ResolveUnassignedRecords(ChunkShardContext& shard,
                                                      std::vector<ChunkHash> hashes);

// Uploads those of `hashes` that the replicas' records decode, and removes them from the set. The
// leader stores each again unless the members confirm its assigned records.
Task<Status> StoreDecodableChunks(ChunkShardContext& shard, std::set<ChunkHash>& hashes);

// Returns for each of `hashes` whether the members confirm enough intact records for a read.
Task<std::vector<bool>> ConfirmReadableChunks(ChunkShardContext& shard,
                                              std::vector<ChunkHash> hashes);

}  // namespace hivefs
