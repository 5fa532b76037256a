#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "async/notifier.h"
#include "async/semaphore.h"
#include "async/task_scope.h"
#include "chunk_store/chunk_commands.h"
#include "chunk_store/container_format.h"
#include "chunk_store/transfer_credits.h"

namespace hivefs {

// The verified chunks of one log entry.
struct UploadBatch {
  StoreChunksCommand command;
  BufferList chunk_bytes;
  uint64_t size = 0;                 // Uncompressed.
  TimePoint due_time = kNoDeadline;  // Until then it waits for further chunks.
  uint64_t deferred_size = 0;        // The part of `size` that `deferrals` cover.
  std::vector<TransferCredit> deferrals;
  std::optional<Status> outcome;
  Notifier due_time_changed;
  Notifier finished;
};

// Merges the uploads of one shard into batches, because a log entry costs the nodes more than
// 100 KiB of chunk bytes do (journal/decisions/1302-merging-uploads.md).
class UploadBatcher {
 public:
  using CommitFunction = std::function<Task<Status>(StoreChunksCommand, BufferList chunk_bytes)>;

  UploadBatcher(TransferCredits& credits, CommitFunction commit_batch);

  // Returns the unfinished batch that has the chunk, or null.
  std::shared_ptr<UploadBatch> FindBatch(const ChunkHash& hash) const;
  // Call ScheduleBatch with the result, in the same turn of the loop.
  std::shared_ptr<UploadBatch> AddChunk(const ContainerRecord& record);
  // The batch is committed at `due_time` at the latest, and at once if it is large or if the
  // credits allow no deferral.
  void ScheduleBatch(UploadBatch& batch, TimePoint due_time);
  void ExpediteOpenBatch();
  uint64_t GetFinishedCount() const { return finished_count_; }

 private:
  Task<> RunBatch(std::shared_ptr<UploadBatch> batch);

  TransferCredits& credits_;
  const CommitFunction commit_batch_;
  Semaphore commit_slots_;
  std::shared_ptr<UploadBatch> open_batch_;
  absl::flat_hash_map<ChunkHash, std::shared_ptr<UploadBatch>> batches_;
  uint64_t finished_count_ = 0;
  TaskScope scope_;
};

}  // namespace hivefs
