#pragma once

#include <absl/container/flat_hash_map.h>

#include "client/inodes/filesystem_types.h"
#include "fuse/own_calls/node_access.h"

namespace hivefs {

// Fills the kernel's page cache from other threads than the reader's
// (journal/decisions/102-read-speed.md): ahead of a sequential reader, which otherwise spends half
// of its time allocating pages, and wherever random reads are dense.
class PagePrefetcher {
 public:
  struct Read {
    KernelNodeId node;
    pid_t thread_id = 0;
    uint64_t offset = 0;
    uint64_t length = 0;
    bool is_writable = false;  // Its handle is, so it may be the page fault of a store.
  };

  PagePrefetcher(NodeAccess& access, bool is_enabled) : access_(access), is_enabled_(is_enabled) {}

  // For each cached read through `handle`.
  void RecordRead(FileHandleId handle, const Read& read);
  void RemoveHandle(FileHandleId handle, KernelNodeId node);
  // Returns a handle through which `node` is being prefetched, or 0.
  FileHandleId FindHandle(KernelNodeId node) const;

 private:
  struct Reader {
    uint64_t begin = 0;  // The last range that it read sequentially.
    uint64_t end = 0;
    uint64_t prefetch_end = 0;
    uint64_t writeback_end = 0;
    uint64_t max_read_bytes = 128 * kKiB;                 // The kernel's default readahead.
    absl::flat_hash_map<uint64_t, uint32_t> seek_counts;  // By the offset of the segment.
  };

  // These return true if they have started a prefetch.
  bool RecordSeek(Reader& reader, const Read& read);
  bool ContinueStream(Reader& reader, const Read& read);

  NodeAccess& access_;
  const bool is_enabled_;
  absl::flat_hash_map<FileHandleId, Reader> readers_;
  absl::flat_hash_map<KernelNodeId, FileHandleId> prefetch_handles_;
};

}  // namespace hivefs
