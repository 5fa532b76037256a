#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <deque>
#include <list>
#include <optional>
#include <vector>

#include "base/mutex.h"
#include "protocol/chunk.h"

namespace hivefs {

// A node's least-recently-used cache of stored chunks, since containers bypass the page cache. It
// admits a chunk at its second read, so that streaming reads do not evict hot chunks. After a
// first read it keeps the chunk briefly, without a copy, for hosts that read together. Thread-safe.
class NodeReadCache {
 public:
  explicit NodeReadCache(uint64_t capacity_bytes);

  std::optional<EncodedChunk> FindChunk(const ChunkHash& hash);
  void RecordRead(const EncodedChunk& chunk);
  // For a record that may have been replaced. FindChunk may then return it with no bytes.
  void EraseChunk(const ChunkHash& hash);

 private:
  void AdmitChunk(const EncodedChunk& chunk);

  const uint64_t new_capacity_bytes_;
  const uint64_t capacity_bytes_;
  Mutex mutex_;
  uint64_t used_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  std::vector<std::atomic<uint32_t>> recent_reads_;         // Direct-mapped fingerprints.
  std::list<EncodedChunk> chunks_ ABSL_GUARDED_BY(mutex_);  // Most recently used first.
  absl::flat_hash_map<ChunkHash, std::list<EncodedChunk>::iterator> positions_
      ABSL_GUARDED_BY(mutex_);
  // Read once. Evicted in order, because the chunks of one disk read share their allocation.
  absl::flat_hash_map<ChunkHash, EncodedChunk> new_chunks_ ABSL_GUARDED_BY(mutex_);
  std::deque<ChunkHash> new_hashes_ ABSL_GUARDED_BY(mutex_);
  uint64_t new_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace hivefs
