#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <list>
#include <mutex>
#include <optional>
#include <vector>

#include "protocol/chunk.h"

namespace hivefs {

// A node's least-recently-used cache of stored chunks, since containers bypass the page cache. It
// admits a chunk at its second read, so that streaming reads do not evict hot chunks. Thread-safe.
class NodeReadCache {
 public:
  explicit NodeReadCache(uint64_t capacity_bytes);

  std::optional<EncodedChunk> FindChunk(const ChunkHash& hash);
  void RecordRead(const EncodedChunk& chunk);

 private:
  const uint64_t capacity_bytes_;
  std::mutex mutex_;
  uint64_t used_bytes_ = 0;
  std::vector<std::atomic<uint32_t>> recent_reads_;  // Direct-mapped fingerprints.
  std::list<EncodedChunk> chunks_;                   // Most recently used first.
  absl::flat_hash_map<ChunkHash, std::list<EncodedChunk>::iterator> positions_;
};

}  // namespace hivefs
