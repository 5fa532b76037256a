#pragma once

// After the index of an erasure-coded shard was lost or restored, the containers can hold the only
// records of a chunk that is unindexed or has an outdated layout. No member can use such an orphan
// alone, and members that each kept one of two encodings could delete what the others need. So each
// member keeps all of its orphans and offers them to readers, until one has decoded the chunk and
// stored it again.

#include <span>
#include <vector>

#include "chunk_store/copy_reader.h"

namespace hivefs {

// `records` are from a container that no location describes completely, and `entries` are their
// current index entries. Returns the count of chunks that it has stored again. Fails with
// kConflict if an orphan remains, and the container must then be kept.
Task<Result<uint64_t>> RecoverOrphanRecords(ChunkShardContext& shard,
                                            std::span<const ScannedRecord> records,
                                            std::span<const ChunkIndexEntry> entries);

std::vector<RequestedCopy> ListOrphanRecords(ChunkShardContext& shard,
                                             const std::vector<ChunkHash>& hashes);

}  // namespace hivefs
