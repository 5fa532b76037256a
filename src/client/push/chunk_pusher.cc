#include "client/push/chunk_pusher.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "async/wait.h"

namespace hivefs {
namespace {

constexpr uint64_t kMaxBatchBytes = 21 * kMiB;
constexpr size_t kMaxBatchChunkCount = 4096;
// A batch returns its share of the upload window in these steps, as its chunks are stored.
constexpr uint64_t kPermitBytes = 1 * kMiB;
constexpr uint64_t kMaxInlineJoinBytes = 256 * kKiB;
constexpr Duration kRetryDelay = 1s;
constexpr Duration kConfirmationDelay = 100ms;
constexpr Duration kStallCheckInterval = 250ms;
// A batch may wait on the nodes for a millisecond for each this many bytes of it, and of what
// precedes it in each of its files. So a file's visibility is late in proportion to its size.
constexpr uint64_t kBatchBytesPerDelayMs = 64 * kKiB;
constexpr uint64_t kFileBytesPerDelayMs = 256 * kKiB;
constexpr uint64_t kMaxBatchDelayMs = 128;
constexpr Duration kUploadRateWindow = 250ms;
constexpr uint64_t kMinDelayedBatchBytes = 1 * kMiB;
// An application that has waited for a commit will probably do so again.
constexpr Duration kWaiterRetention = 2s;

// True if the chunk is settled, or if no change names it any more.
bool IsFinished(const std::shared_ptr<PendingChunk>& chunk) {
  return chunk->state != PendingChunkState::kPushing || chunk->is_discarded ||
         chunk.use_count() == 1;
}

void EraseFinishedChunks(PendingChunkList& chunks) { std::erase_if(chunks, IsFinished); }

// Damage to the copies of a chunk after its confirmation is the same as damage just after the
// commit: repair restores them, or reads of that range fail. So its record does not wait.
void ApplyOfferAnswer(OfferAnswer answer, PendingChunk& chunk) {
  const bool is_indexed = answer != OfferAnswer::kMissing && answer != OfferAnswer::kInFlight;
  if (answer == OfferAnswer::kStored || (chunk.was_confirmed && is_indexed)) {
    chunk.Settle(PendingChunkState::kStored);
  } else if (IsChunkLost(answer)) {
    chunk.Settle(PendingChunkState::kLost);
  }
}

}  // namespace

ChunkPusher::ChunkPusher(Environment& environment, ShardRouter& router, Journal& journal,
                         ShardMonitor& monitor, uint64_t max_in_flight_bytes,
                         std::function<void(uint64_t)> on_uploaded)
    : environment_(environment),
      journal_(journal),
      monitor_(monitor),
      uploader_(environment, router),
      max_in_flight_bytes_(max_in_flight_bytes),
      max_batch_bytes_(std::min(kMaxBatchBytes, max_in_flight_bytes / 3)),
      on_uploaded_(std::move(on_uploaded)),
      in_flight_bytes_(max_in_flight_bytes),
      stored_bytes_(kUploadRateWindow),
      uploaded_bytes_(kUploadRateWindow) {}

void ChunkPusher::EnqueueChunks(const PendingChunkList& chunks) {
  PendingChunkList remote_chunks;
  for (const auto& chunk : chunks) {
    if (monitor_.IsChunkShardUnavailable(chunk->descriptor.hash)) {
      deferred_chunks_.push_back(chunk);
    } else if (chunk->read_error_count > 0) {
      scope_.Spawn(RetryRead(chunk));
    } else if (chunk->HasLocalBytes()) {
      queue_.push_back(chunk);
    } else {
      remote_chunks.push_back(chunk);
    }
  }
  if (!remote_chunks.empty()) scope_.Spawn(ConfirmChunks(std::move(remote_chunks)));
  if (!std::exchange(is_dispatching_, true)) scope_.Spawn(DispatchBatches());
}

void ChunkPusher::EnqueueDeferredChunks() {
  EraseFinishedChunks(deferred_chunks_);
  EnqueueChunks(std::exchange(deferred_chunks_, {}));
}

void ChunkPusher::Stop() {
  scope_.CancelAll();
  queue_.clear();
  deferred_chunks_.clear();
}

Task<> ChunkPusher::DispatchBatches() {
  while (!queue_.empty()) {
    PendingChunkList chunks;
    uint64_t byte_count = 0;
    while (!queue_.empty() && byte_count <= max_batch_bytes_ &&
           chunks.size() < kMaxBatchChunkCount) {
      byte_count += queue_.front()->descriptor.size;
      chunks.push_back(std::move(queue_.front()));
      queue_.pop_front();
    }
    Permits permits;
    for (uint64_t offset = 0; offset < std::min(byte_count, max_in_flight_bytes_);
         offset += kPermitBytes) {
      permits.push_back(co_await in_flight_bytes_.Acquire(
          std::min({kPermitBytes, byte_count - offset, max_in_flight_bytes_ - offset})));
    }
    scope_.Spawn(StoreBatch(std::move(chunks), std::move(permits)));
  }
  is_dispatching_ = false;
}

Task<> ChunkPusher::StoreBatch(PendingChunkList chunks, Permits permits) {
  const Promise<Status> ended;
  TaskScope attempt;
  attempt.Spawn([&]() -> Task<> { ended.SetValue(co_await UploadChunks(chunks, permits)); });
  attempt.Spawn([&]() -> Task<> {
    co_await WaitUntilBlocked(chunks);
    ended.SetValue();
  });
  const Status status = co_await ended.GetFuture();
  attempt.CancelAll();
  if (!status.ok()) {
    spdlog::warn("upload of {} chunks failed and will be retried: {}", chunks.size(),
                 status.message());
    // The permits bound the rate of retries.
    co_await SleepFor(kRetryDelay);
  }
  permits.clear();
  EraseFinishedChunks(chunks);
  if (!chunks.empty()) EnqueueChunks(chunks);
}

// Returns once each of `chunks` is settled or belongs to an unavailable shard.
Task<> ChunkPusher::WaitUntilBlocked(const PendingChunkList& chunks) {
  for (bool is_blocked = false; !std::exchange(is_blocked, true);) {
    co_await SleepFor(kStallCheckInterval);
    for (const auto& chunk : chunks) {
      const ChunkHash& hash = chunk->descriptor.hash;
      if (chunk->state != PendingChunkState::kPushing || monitor_.IsChunkShardUnavailable(hash))
        continue;
      is_blocked = false;
      monitor_.ProbeChunkShard(hash);
    }
  }
}

uint32_t ChunkPusher::SelectMaxDelay(const PendingChunkList& chunks) const {
  uint64_t byte_count = 0;
  uint64_t min_file_offset = UINT64_MAX;
  for (const auto& chunk : chunks) {
    byte_count += chunk->descriptor.size;
    min_file_offset = std::min(min_file_offset, chunk->file_offset);
  }
  if (byte_count < kMinDelayedBatchBytes || GetTime() < waiter_time_ + kWaiterRetention) return 0;
  // A file's records commit in order, so a delayed upload also holds up the duplicates behind it.
  // These bytes of a fast writer must leave most of the upload window to the others. The nodes save
  // work only for uploaded bytes, so the limit falls with their share.
  const uint64_t stored_bytes = stored_bytes_.GetSum(GetTime()) + 1;
  const uint64_t uploaded_bytes = uploaded_bytes_.GetSum(GetTime()) + 1;
  const uint64_t window_ms = max_in_flight_bytes_ * (kUploadRateWindow / 1ms) / stored_bytes *
                             uploaded_bytes / stored_bytes;
  return std::min({byte_count / kBatchBytesPerDelayMs, min_file_offset / kFileBytesPerDelayMs,
                   window_ms / 2, kMaxBatchDelayMs});
}

Task<Status> ChunkPusher::UploadChunks(const PendingChunkList& chunks, Permits& permits) {
  return uploader_.StoreChunks({.chunks = ListDescriptors(chunks),
                                .start_time = chunks.front()->push_time,
                                .max_delay_ms = SelectMaxDelay(chunks),
                                .load_chunks =
                                    [this, &chunks](std::vector<size_t> indexes) {
                                      return LoadChunks(chunks, std::move(indexes));
                                    },
                                .on_stored =
                                    [this, &chunks, &permits, stored_bytes = uint64_t{0}](
                                        size_t index, bool was_uploaded) mutable {
                                      const uint32_t size = chunks[index]->descriptor.size;
                                      chunks[index]->Settle(PendingChunkState::kStored);
                                      for (stored_bytes += size;
                                           stored_bytes >= kPermitBytes && permits.size() > 1;
                                           stored_bytes -= kPermitBytes)
                                        permits.pop_front();
                                      stored_bytes_.AddTerm(size, GetTime());
                                      if (!was_uploaded) return;
                                      uploaded_bytes_.AddTerm(size, GetTime());
                                      on_uploaded_(size);
                                    }});
}

// Keeps `chunk` out of the batches, so that it does not delay the readable ones.
Task<> ChunkPusher::RetryRead(std::shared_ptr<PendingChunk> chunk) {
  ++unreadable_chunk_count_;
  const absl::Cleanup uncount_chunk = [this] { --unreadable_chunk_count_; };
  while (chunk->read_error_count > 0) {
    co_await SleepFor(kRetryDelay);
    if (IsFinished(chunk)) co_return;
    const Semaphore::Permit permit = co_await in_flight_bytes_.Acquire(chunk->descriptor.size);
    BufferList data;
    std::ignore = co_await ReadJournaledChunk(*chunk, data);
  }
  EnqueueChunks({chunk});
}

// For chunks that the host cannot upload: those of a clone, and those that the journal omitted.
Task<> ChunkPusher::ConfirmChunks(PendingChunkList chunks) {
  while (true) {
    const auto answers = co_await uploader_.OfferChunks(ListDescriptors(chunks));
    if (!answers.ok()) spdlog::warn("offer will be retried: {}", answers.status().message());
    for (size_t index = 0; answers.ok() && index < chunks.size(); ++index) {
      ApplyOfferAnswer((*answers)[index], *chunks[index]);
    }
    EraseFinishedChunks(chunks);
    if (chunks.empty()) co_return;
    co_await SleepFor(answers.ok() ? kConfirmationDelay : kRetryDelay);
  }
}

Task<Result<std::vector<Buffer>>> ChunkPusher::LoadChunks(const PendingChunkList& chunks,
                                                          std::vector<size_t> indexes) {
  std::vector<BufferList> segments(indexes.size());
  std::vector<Task<Status>> reads;
  uint64_t join_bytes = 0;
  for (size_t position = 0; position < indexes.size(); ++position) {
    PendingChunk& chunk = *chunks[indexes[position]];
    segments[position] = chunk.data;
    if (chunk.data.empty()) reads.push_back(ReadJournaledChunk(chunk, segments[position]));
    if (chunk.data.size() > 1) join_bytes += chunk.descriptor.size;
  }
  for (const Status& status : co_await AwaitAll(std::move(reads))) HIVEFS_CO_TRY(status);
  auto join_segments = [segments = std::move(segments)] {
    std::vector<Buffer> buffers;
    buffers.reserve(segments.size());
    for (const BufferList& data : segments) buffers.push_back(JoinBuffers(data));
    return buffers;
  };
  if (join_bytes <= kMaxInlineJoinBytes) co_return join_segments();
  co_return co_await environment_.RunOnWorker(std::move(join_segments));
}

Task<Status> ChunkPusher::ReadJournaledChunk(PendingChunk& chunk, BufferList& data) {
  // One upload can load a chunk twice, and the first attempt may have found it damaged.
  if (!chunk.location) {
    chunk.read_error_count = 0;
    co_return MakeError(ErrorCode::kNotFound, "the journal has no intact copy of chunk {}",
                        chunk.descriptor.hash.ToHex());
  }
  const Result<Buffer> bytes = co_await journal_.ReadChunk(*chunk.location);
  if (bytes.ok()) data = {*bytes};
  // The retry asks whether the hive has the chunk from another source.
  const ErrorCode code = bytes.status().code();
  if (code == ErrorCode::kCorruption || code == ErrorCode::kNotFound) chunk.location.reset();
  if (bytes.ok() || !chunk.location) {
    chunk.read_error_count = 0;
  } else {
    last_read_error_ = bytes.status();
    if (chunk.read_error_count < PendingChunk::kMaxReadErrorCount) ++chunk.read_error_count;
  }
  co_return bytes.status();
}

}  // namespace hivefs
