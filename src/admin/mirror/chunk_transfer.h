#pragma once

#include <span>

#include "admin/mirror/tree_difference.h"
#include "async/notifier.h"
#include "transfer/chunk_fetcher.h"
#include "transfer/chunk_uploader.h"

namespace hivefs {

// Copies chunks from a source to its mirror, within the mirror's space. Calls may run concurrently.
// After the first error, all of them fail with it.
class ChunkTransfer {
 public:
  // It adds the size of each chunk that it sends to `copied_bytes`.
  ChunkTransfer(Environment& environment, ShardRouter& source, ShardRouter& mirror,
                uint64_t& copied_bytes)
      : source_(source),
        mirror_(mirror),
        fetcher_(environment, source),
        uploader_(environment, mirror),
        copied_bytes_(copied_bytes) {}

  // Fails with kNoSpace if a node of the mirror has only a reserve left, for chunks or for
  // metadata.
  Task<Status> CheckSpace();
  // Stores those of `chunks` that the mirror lacks. A Prepare with `prepare_epoch` references them.
  // Fails with kCorruption if the source has lost one of them.
  Task<Status> CopyChunks(std::span<const FileChunk> chunks, uint64_t prepare_epoch);

 private:
  Task<Result<std::vector<Buffer>>> ReadChunks(std::vector<FileChunk> chunks);
  Task<Status> StoreChunks(std::span<const FileChunk> chunks);

  ShardRouter& source_;
  ShardRouter& mirror_;
  ChunkFetcher fetcher_;
  ChunkUploader uploader_;
  uint64_t& copied_bytes_;
  TimePoint last_read_time_ = TimePoint::min();  // Of the end of a ReadChunks call.
  Status transfer_status_;
  Notifier transfer_ended_;
  // The sizes of the chunks of all StoreChunks calls, and of the running ones.
  uint64_t started_bytes_ = 0;
  uint64_t running_bytes_ = 0;
  uint64_t max_started_bytes_ = 0;  // From the last check of the space.
  TimePoint next_space_check_time_ = TimePoint::min();
};

}  // namespace hivefs
