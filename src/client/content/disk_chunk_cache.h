#pragma once

#include <atomic>
#include <span>

#include "async/task.h"
#include "client/content/chunk_cache_file.h"
#include "io/thread_pool.h"

namespace hivefs {

// Uses a ChunkCacheFile from the main loop. A slow, full or failed disk only causes misses.
class DiskChunkCache {
 public:
  // Blocks. Returns nullptr, with a warning in the log, if the disk fails.
  static Result<std::shared_ptr<DiskChunkCache>> Open(const std::string& directory, uint64_t size,
                                                      uint64_t max_backlog_bytes);
  DiskChunkCache(ChunkCacheFile file, uint64_t max_backlog_bytes)
      : file_(std::move(file)), max_backlog_bytes_(max_backlog_bytes) {}

  // Returns the verified bytes of each of `chunks`, or an empty Buffer for a miss.
  Task<BufferList> ReadChunks(std::vector<ChunkDescriptor> chunks);
  // Stores the verified `bytes` in the background, unless too many await the disk.
  void StoreChunk(const ChunkHash& hash, Buffer bytes);

 private:
  BufferList ReadChunksBlocking(const std::vector<ChunkDescriptor>& chunks);

  ChunkCacheFile file_;
  const uint64_t max_backlog_bytes_;
  std::atomic<uint64_t> backlog_bytes_ = 0;
  bool has_logged_error_ = false;  // Only the writer's thread uses it.
  bool is_stalled_ = false;
  ThreadPool writer_{"cache-writer", 1};
  ThreadPool readers_{"cache-reader", 16};
};

}  // namespace hivefs
