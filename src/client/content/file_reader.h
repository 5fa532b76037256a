#pragma once

#include "client/content/chunk_cache.h"
#include "client/content/file_view.h"
#include "client/content/reader_registry.h"
#include "client/journal/journal.h"
#include "protocol/snapshot_id.h"

namespace hivefs {

// Reads one file through its FileView, and reads ahead of sequential readers.
class FileReader {
 public:
  FileReader(ShardRouter& router, Journal* journal, HostChunkCache& chunk_cache,
             ReaderRegistry& registry, FileView& view, SnapshotId snapshot = {})
      : router_(router),
        journal_(journal),
        chunk_cache_(chunk_cache),
        registry_(registry),
        view_(view),
        snapshot_(snapshot) {}

  Task<Result<BufferList>> Read(uint64_t offset, size_t length);
  Task<Result<uint64_t>> Seek(uint64_t offset, int whence);
  // Returns known parts of one version of the file. They cover [begin, end) up to the end of the
  // file. With `max_count`, they may be any non-empty prefix of those.
  Task<Result<std::vector<FilePart>>> ResolveParts(uint64_t begin, uint64_t end,
                                                   size_t max_count = SIZE_MAX);

 private:
  struct ReadStream {
    uint64_t id = 0;              // Assigned at its first readahead.
    uint64_t offset = 0;          // Where its next read is expected.
    uint64_t byte_count = 0;      // Read so far.
    uint64_t expected_bytes = 0;  // Predicted from the preceding file.
    uint64_t readahead_end = 0;   // Chunks before this offset were requested.
  };

  bool NeedsDownload(const std::vector<FilePart>& parts) const;
  Task<Status> FetchPage(uint64_t offset, uint32_t extent_count);
  // After kNotFound, `missing_hash` is the chunk that the hive lacks.
  Task<Result<BufferList>> ReadParts(std::vector<FilePart> parts, ChunkHash& missing_hash);
  Task<> ReadJournaledPart(FilePart& part, JournalChunkLocation location);
  ReadStream& FindStream(uint64_t offset);
  void StartReadahead(uint64_t offset, uint64_t length);
  Task<> PrefetchRange(uint64_t begin, uint64_t end);

  ShardRouter& router_;
  Journal* const journal_;  // nullptr for a file that has no uncommitted chunk.
  HostChunkCache& chunk_cache_;
  ReaderRegistry& registry_;
  FileView& view_;
  const SnapshotId snapshot_;        // Its number is 0 for a live file.
  std::vector<ReadStream> streams_;  // The most recently used is last.
  TaskScope scope_;
};

}  // namespace hivefs
