#pragma once

#include <map>

#include "async/semaphore.h"
#include "base/units.h"

namespace hivefs {

// The totals of one host's FileReaders.
struct ReaderRegistry {
  // When each read stream last read ahead. The recent ones share the readahead memory.
  std::map<uint64_t, TimePoint> readahead_times;
  uint64_t last_read_stream_id = 0;
  // The length of the last read stream that reached the end of its file, until another starts.
  uint64_t finished_stream_bytes = 0;
  uint64_t read_bytes = 0;
  // Bounds the large reads in progress: the kernel sends all requests of an O_DIRECT call at once.
  Semaphore read_budget{64 * kMiB};
  // The same for reads that need no download, and so must not wait for the hive.
  Semaphore local_read_budget{64 * kMiB};
};

}  // namespace hivefs
