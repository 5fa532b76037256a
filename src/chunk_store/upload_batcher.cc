#include "chunk_store/upload_batcher.h"

#include "async/wait.h"

namespace hivefs {
namespace {

// Uploads that arrive while this many batches are uncommitted share the next one.
constexpr uint64_t kConcurrentCommitCount = 4;
// A larger batch would gain little from waiting.
constexpr uint64_t kMaxDeferredBatchSize = 1 * kMiB;

}  // namespace

UploadBatcher::UploadBatcher(TransferCredits& credits, CommitFunction commit_batch)
    : credits_(credits),
      commit_batch_(std::move(commit_batch)),
      commit_slots_(kConcurrentCommitCount) {}

std::shared_ptr<UploadBatch> UploadBatcher::FindBatch(const ChunkHash& hash) const {
  const auto batch = batches_.find(hash);
  return batch != batches_.end() ? batch->second : nullptr;
}

std::shared_ptr<UploadBatch> UploadBatcher::AddChunk(const ContainerRecord& record) {
  if (!open_batch_ || open_batch_->size >= kMaxRequestChunkBytes ||
      open_batch_->chunk_bytes.size() == kMaxRequestChunkCount) {
    ExpediteOpenBatch();
    open_batch_ = std::make_shared<UploadBatch>();
    scope_.Spawn(RunBatch(open_batch_));
  }
  open_batch_->command.chunks.push_back({.descriptor = record.chunk.descriptor,
                                         .compression = record.chunk.compression,
                                         .checksum = record.checksum});
  open_batch_->chunk_bytes.push_back(record.chunk.bytes);
  open_batch_->size += record.chunk.descriptor.size;
  batches_[record.chunk.descriptor.hash] = open_batch_;
  return open_batch_;
}

void UploadBatcher::ScheduleBatch(UploadBatch& batch, TimePoint due_time) {
  const TimePoint now = GetTime();
  if (std::min(due_time, batch.due_time) > now && batch.deferred_size < batch.size) {
    TransferCredit deferral;
    if (batch.size < kMaxDeferredBatchSize)
      deferral = credits_.TryDefer(batch.size - batch.deferred_size);
    batch.deferred_size = batch.size;
    if (!deferral) due_time = now;
    batch.deferrals.push_back(std::move(deferral));
  }
  if (due_time >= batch.due_time) return;
  batch.due_time = due_time;
  batch.due_time_changed.NotifyAll();
}

void UploadBatcher::ExpediteOpenBatch() {
  if (open_batch_) ScheduleBatch(*open_batch_, GetTime());
}

Task<> UploadBatcher::RunBatch(std::shared_ptr<UploadBatch> batch) {
  co_await YieldToLoop();
  while (GetTime() < batch->due_time)
    co_await AwaitUntil(batch->due_time, batch->due_time_changed.Wait());
  batch->deferrals.clear();
  const Semaphore::Permit slot = co_await commit_slots_.Acquire();
  if (open_batch_ == batch) open_batch_.reset();
  batch->outcome = co_await commit_batch_(batch->command, std::move(batch->chunk_bytes));
  for (const StoredChunkHeader& chunk : batch->command.chunks)
    batches_.erase(chunk.descriptor.hash);
  ++finished_count_;
  batch->finished.NotifyAll();
}

}  // namespace hivefs
