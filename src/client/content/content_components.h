#pragma once

#include <map>

#include "client/content/chunk_cache.h"
#include "client/content/file_view.h"
#include "client/push/push_components.h"

namespace hivefs {

class FileWriter;

// The state that the files of one mount share.
struct ContentComponents {
  static constexpr uint64_t kCachedExtentBytes = 128;

  ContentComponents(PushComponents& push, uint64_t cache_bytes)
      : push(push),
        chunk_cache(push.environment, push.router, cache_bytes / 4 * 3),
        extent_budget{cache_bytes / 8 / kCachedExtentBytes},
        max_tail_bytes(cache_bytes / 8) {}

  PushComponents& push;
  ChunkingParameters chunking = push.router.GetShardMap()->chunking;
  HostChunkCache chunk_cache;
  ExtentBudget extent_budget;
  // The bytes that write streams keep after their last chunk boundaries.
  const uint64_t max_tail_bytes;
  uint64_t tail_bytes = 0;
  // The files with changes that are not journaled yet.
  std::map<InodeId, FileWriter*> dirty_writers;
  // When each read stream last read ahead. The recent ones share the readahead memory.
  std::map<uint64_t, TimePoint> readahead_times;
  uint64_t last_read_stream_id = 0;
  // The length of the last read stream that reached the end of its file, until another starts.
  uint64_t finished_stream_bytes = 0;
  uint64_t written_bytes = 0;
  uint64_t read_bytes = 0;
};

}  // namespace hivefs
