#pragma once

#include <map>

#include "client/data/chunk_cache.h"
#include "client/data/file_view.h"
#include "client/push/push_components.h"

namespace hivefs {

class FileWriter;

// The state that the files of one mount share.
struct ContentComponents {
  ContentComponents(PushComponents& push, uint64_t chunk_cache_bytes, size_t max_extent_count)
      : push(push),
        chunk_cache(push.environment, push.router, chunk_cache_bytes),
        extent_budget{max_extent_count} {}

  PushComponents& push;
  HostChunkCache chunk_cache;
  ExtentBudget extent_budget;
  // The files with changes that are not journaled yet.
  std::map<InodeId, FileWriter*> dirty_writers;
  // When each read stream last read ahead. The recent ones share the readahead memory.
  std::map<uint64_t, TimePoint> readahead_times;
  uint64_t last_read_stream_id = 0;
  uint64_t written_bytes = 0;
  uint64_t read_bytes = 0;
};

}  // namespace hivefs
