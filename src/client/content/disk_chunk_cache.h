#pragma once

#include <atomic>
#include <span>

#include "async/task.h"
#include "client/content/chunk_cache_file.h"
#include "io/isolated_thread_pool.h"

namespace hivefs {

// Uses a ChunkCacheFile from the main loop. A slow, full or failed disk only causes misses.
class DiskChunkCache {
 public:
  // Blocks. Returns nullptr, with a warning in the log, if the disk fails.
  static Result<std::shared_ptr<DiskChunkCache>> Open(const std::string& directory, uint64_t size,
                                                      uint64_t max_backlog_bytes);
  DiskChunkCache(ChunkCacheFile file, uint64_t max_backlog_bytes)
      : file_(std::move(file)), max_backlog_bytes_(max_backlog_bytes) {}
  ~DiskChunkCache();

  // Returns the verified bytes of each of `chunks`, or an empty Buffer for a miss.
  Task<BufferList> ReadChunks(std::vector<ChunkDescriptor> chunks);
  // Stores the verified `bytes` in the background, unless too many await the disk.
  void StoreChunk(const ChunkHash& hash, Buffer bytes);

 private:
  void AttachThreads();
  void LogWriteError();
  // Thread-safe.
  void PostWrite(const ChunkHash& hash, Buffer bytes);
  BufferList ReadChunksBlocking(const std::vector<ChunkDescriptor>& chunks);

  ChunkCacheFile file_;
  const uint64_t max_backlog_bytes_;
  std::atomic<uint64_t> backlog_bytes_ = 0;
  std::atomic<int> write_error_number_ = 0;  // The writer's thread cannot log.
  bool has_logged_error_ = false;
  bool is_attached_ = false;
  bool is_stalled_ = false;
  // A call that a hung disk blocks must not keep the journal of a killed mount open.
  IsolatedThreadPool writer_{"cache-writer", 1, ThreadPool::StallPolicy::kWait};
  IsolatedThreadPool readers_{"cache-reader", 16, ThreadPool::StallPolicy::kWait};
};

}  // namespace hivefs
