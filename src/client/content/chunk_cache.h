#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <span>

#include "async/notifier.h"
#include "async/task_scope.h"
#include "base/decaying_sum.h"
#include "chunking/extent.h"
#include "transfer/chunk_fetcher.h"

namespace hivefs {

class DiskChunkCache;

// Downloads each chunk once for all concurrent readers, and caches it by hash. Eviction is first in
// first out: chunks of one download share their allocations, and hot data is in the page cache.
class HostChunkCache {
 public:
  struct Entry {
    ChunkDescriptor descriptor;
    std::optional<Result<Buffer>> bytes;  // With an error of ChunkFetcher, which is not cached.
    Notifier loaded;
  };
  using EntryList = std::vector<std::shared_ptr<Entry>>;

  // `disk_cache` may be null.
  HostChunkCache(Environment& environment, ShardRouter& router, uint64_t capacity_bytes,
                 std::shared_ptr<DiskChunkCache> disk_cache = nullptr)
      : fetcher_(environment, router),
        disk_cache_(std::move(disk_cache)),
        capacity_bytes_(capacity_bytes) {}

  // Returns an entry for each extent, and starts to download the chunks that are absent.
  EntryList RequestChunks(std::span<const Extent> extents);
  // The same for chunks that nobody awaits yet. Has no effect while many bytes are in flight.
  void PrefetchChunks(std::span<const Extent> extents);

  bool HasChunk(const ChunkHash& hash) const;
  uint64_t GetCapacityBytes() const { return capacity_bytes_; }
  uint64_t GetDownloadedBytes() const { return downloaded_bytes_; }
  // The download rate multiplied by one second.
  uint64_t GetRecentDownloadBytes() const { return recent_download_bytes_.GetSum(GetTime()); }

 private:
  Task<> DownloadChunks(EntryList entries);
  // Completes the entries that `disk_cache_` has, and returns the others.
  Task<EntryList> ReadFromDisk(EntryList entries);
  void CompleteEntry(Entry& entry, Result<Buffer> bytes);

  ChunkFetcher fetcher_;
  const std::shared_ptr<DiskChunkCache> disk_cache_;
  const uint64_t capacity_bytes_;
  absl::flat_hash_map<ChunkHash, std::shared_ptr<Entry>> entries_;
  std::deque<ChunkDescriptor> eviction_queue_;
  uint64_t cached_bytes_ = 0;
  uint64_t in_flight_bytes_ = 0;
  uint64_t downloaded_bytes_ = 0;
  DecayingSum recent_download_bytes_{1s};
  TaskScope scope_;
};

}  // namespace hivefs
