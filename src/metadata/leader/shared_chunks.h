#pragma once

#include <absl/container/flat_hash_map.h>

#include "metadata/leader/shard_context.h"

namespace hivefs::metadata {

// A remainder maps only a part of its chunk, typically because the rest was overwritten.
inline bool IsRemainder(const Extent& extent) { return extent.length != extent.chunk_size; }

using ChunkCounts = absl::flat_hash_map<ChunkHash, int64_t>;

// Returns the index's reference count for each chunk of `extents`.
Task<Result<ChunkCounts>> FetchReferenceCounts(ShardRouter& router,
                                               const std::vector<Extent>& extents);

// Finds the chunks of one file that have references besides its nearby extents, so that replacing
// those extents would not free them. The index's counts must include the file's last write. A wrong
// answer costs space, never data.
//
// A chunk of which the file maps at most a third counts as unshared, because its other references
// may be remainders too. So a kept chunk is smaller than three times its mapped bytes, and a
// needless rewrite adds at most half of the overwritten bytes.
class SharedChunks {
 public:
  SharedChunks(const ShardContext& context, InodeId inode) : context_(context), inode_(inode) {}

  // Classifies the chunks of the sorted `extents`. The answers for nearby extents of earlier calls
  // are kept, because the counts do not yet reflect that the caller has replaced those.
  Task<Status> ClassifyExtents(std::vector<Extent> extents);
  // False for an unclassified chunk.
  bool IsShared(const Extent& extent) const;

 private:
  struct Chunk {
    bool is_shared = false;
    uint64_t file_offset = 0;  // Of its last classified extent.
  };

  struct ChunkUsage {
    int64_t extent_count = 0;
    uint64_t mapped_bytes = 0;
  };

  // Sums the extents of each chunk in the file range [begin, end).
  absl::flat_hash_map<ChunkHash, ChunkUsage> MeasureUsage(uint64_t begin, uint64_t end) const;

  const ShardContext& context_;
  const InodeId inode_;
  absl::flat_hash_map<ChunkHash, Chunk> chunks_;
};

}  // namespace hivefs::metadata
