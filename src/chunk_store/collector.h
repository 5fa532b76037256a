#pragma once

#include "async/semaphore.h"
#include "chunk_store/shard_context.h"

namespace hivefs {

// The leader's part of a garbage collection epoch: it merges the sealed deltas of all metadata
// shards, proposes them in pages, and then proposes the sweep.
class ChunkCollector {
 public:
  explicit ChunkCollector(ChunkShardContext& shard) : shard_(shard) {}

  // Returns once `epoch` is swept. It resumes at the replicated watermarks.
  Task<Status> CollectEpoch(uint64_t epoch);

 private:
  Task<Status> DeliverDeltas(uint64_t epoch);

  ChunkShardContext& shard_;
  Semaphore mutex_{1};
};

}  // namespace hivefs
