#pragma once

#include "async/task_scope.h"
#include "client/content/chunk_cache.h"
#include "client/snapshots/snapshot_metadata.h"

namespace hivefs {

// Reads what the programs on a snapshot will probably need next: the page of a directory that they
// search, the next page of a listing, the next directories of a walk, and a directory's other small
// files. Each access can read only a bounded amount in vain.
class SnapshotPrefetcher {
 public:
  SnapshotPrefetcher(SnapshotMetadata& metadata, HostChunkCache& chunks)
      : metadata_(metadata), chunks_(chunks) {}

  // Precedes a lookup, which may find its answer in the cache afterwards.
  Task<> PrepareLookup(SnapshotInodeKey directory);
  // `page` has answered a listing of `directory` after `cookie`.
  void RecordListing(const SnapshotInodeKey& directory, uint64_t cookie, const SnapshotPage& page);
  // Precedes a read from the start of `file`.
  void RecordRead(SnapshotId snapshot, const Inode& file);

 private:
  struct DirectoryUse {
    uint64_t lookup_count = 0;
    uint64_t read_count = 0;
    uint64_t read_bytes = 0;
    uint64_t prefetched_bytes = 0;
    uint64_t file_cookie = 0;          // The small files up to this entry are requested.
    uint64_t subdirectory_cookie = 0;  // The subdirectories up to this entry are requested.
    uint64_t next_page_cookie = 0;     // The page after this entry is requested.
    bool is_listed = false;
  };

  std::shared_ptr<DirectoryUse> GetUse(const SnapshotInodeKey& directory);
  void PrefetchPage(SnapshotInodeKey directory, uint64_t cookie);
  void PrefetchSubdirectories(const SnapshotInodeKey& parent, size_t max_count);
  Task<> PrefetchDirectory(SnapshotInodeKey directory, size_t subdirectory_count);
  // Continues until about `total_bytes` of `directory` are requested.
  void PrefetchSmallFiles(const SnapshotInodeKey& directory, uint64_t total_bytes);

  SnapshotMetadata& metadata_;
  HostChunkCache& chunks_;
  RecentInodeMap<DirectoryUse> uses_{kMiB};
  size_t run_length_ = 0;  // The first listings that have closely followed each other.
  TimePoint last_listing_time_;
  TimePoint last_read_time_;
  TaskScope tasks_;
};

}  // namespace hivefs
