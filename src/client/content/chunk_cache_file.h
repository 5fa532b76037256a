#pragma once

#include <optional>

#include "base/buffer.h"
#include "base/ids.h"
#include "base/units.h"
#include "io/posix_file.h"
#include "protocol/chunk.h"

namespace hivefs {

// A cache of chunks in one local file: a ring of their bytes, and a hash table of their positions
// (docs/development/formats/chunk-cache.md). All calls block.
//
// Each read verifies the chunk's hash, so any content of the file is valid. That is why it needs no
// sync, no recovery and no lock, and why several processes can use it at once.
class ChunkCacheFile {
 public:
  struct Hit {
    Buffer bytes;
    bool is_expiring = false;  // The ring will soon overwrite it, unless it is stored again.
  };

  // Creates `directory` and the file if they are absent. A file of another size is emptied, unless
  // another process uses it. Fails with kInvalidArgument if `directory` is unsuitable.
  static Result<ChunkCacheFile> Open(const std::string& directory, uint64_t size);

  uint64_t GetSize() const { return size_; }
  int descriptor() const { return file_.get(); }
  // Thread-safe.
  std::optional<Hit> ReadChunk(const ChunkDescriptor& chunk) const;
  // `bytes` have `hash`. Calls must not overlap each other.
  Status StoreChunk(const ChunkHash& hash, std::string_view bytes);

 private:
  ChunkCacheFile(FileDescriptor file, uint64_t size);

  uint64_t ReadCursor() const;
  uint64_t GetBucketOffset(const ChunkHash& hash) const;
  uint64_t GetDataOffset(uint64_t position) const { return ring_offset_ + position % ring_bytes_; }
  // Takes the next segment of the ring for this process.
  Status ReserveSegment();
  // False if writing the segment would allocate some of the last free space of the disk.
  bool HasSpaceForSegment(uint64_t position) const;
  Status WriteBytes(uint64_t offset, std::string_view bytes);

  FileDescriptor file_;
  uint64_t size_;
  uint64_t bucket_count_;
  uint64_t ring_offset_;
  uint64_t ring_bytes_;
  uint64_t write_position_ = 0;
  uint64_t segment_end_ = 0;
};

}  // namespace hivefs
