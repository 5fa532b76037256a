#pragma once

#include <deque>

#include "async/semaphore.h"
#include "base/decaying_sum.h"
#include "client/journal/journal.h"
#include "client/push/pending_chunk.h"
#include "client/push/shard_monitor.h"
#include "transfer/chunk_uploader.h"

namespace hivefs {

// Offers and uploads prepared chunks, in batches that span files and metadata shards. It retries
// until each chunk is stored or lost.
class ChunkPusher {
 public:
  // `on_uploaded` gets the size of each chunk that the hive lacked.
  ChunkPusher(Environment& environment, ShardRouter& router, Journal& journal,
              ShardMonitor& monitor, uint64_t max_in_flight_bytes,
              std::function<void(uint64_t)> on_uploaded);

  ChunkUploader& uploader() { return uploader_; }
  // Returns the latest error of the journal's disk, while any chunk waits for a successful read.
  Status GetReadError() const { return unreadable_chunk_count_ > 0 ? last_read_error_ : Status(); }

  // The Prepare of `chunks` has committed.
  void EnqueueChunks(const PendingChunkList& chunks);
  // Call when the monitor's results change. The chunks of an unavailable shard wait outside the
  // upload window, so that they do not delay those of other shards.
  void EnqueueDeferredChunks();

  // A caller waits for a commit. The next uploads are then not delayed to share log entries.
  void RecordWaiter() { waiter_time_ = GetTime(); }

  // Cancels all uploads. The chunks stay unsettled.
  void Stop();

 private:
  using Permits = std::deque<Semaphore::Permit>;

  Task<> DispatchBatches();
  Task<> StoreBatch(PendingChunkList chunks, Permits permits);
  uint32_t SelectMaxDelay(const PendingChunkList& chunks) const;
  Task<Status> UploadChunks(const PendingChunkList& chunks, Permits& permits);
  Task<> WaitUntilBlocked(const PendingChunkList& chunks);
  Task<> RetryRead(std::shared_ptr<PendingChunk> chunk);
  Task<> ConfirmChunks(PendingChunkList chunks);
  Task<Result<std::vector<Buffer>>> LoadChunks(const PendingChunkList& chunks,
                                               std::vector<size_t> indexes);
  Task<Status> ReadJournaledChunk(PendingChunk& chunk, BufferList& data);

  Environment& environment_;
  Journal& journal_;
  ShardMonitor& monitor_;
  ChunkUploader uploader_;
  const uint64_t max_in_flight_bytes_;
  const uint64_t max_batch_bytes_;
  const std::function<void(uint64_t)> on_uploaded_;
  Semaphore in_flight_bytes_;
  DecayingSum stored_bytes_;  // Uploaded or duplicate.
  DecayingSum uploaded_bytes_;
  std::deque<std::shared_ptr<PendingChunk>> queue_;
  PendingChunkList deferred_chunks_;
  size_t unreadable_chunk_count_ = 0;
  Status last_read_error_;
  bool is_dispatching_ = false;
  TimePoint waiter_time_ = TimePoint::min();
  TaskScope scope_;
};

}  // namespace hivefs
