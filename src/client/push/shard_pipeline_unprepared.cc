// ShardPipeline: records that commit inside a rename, with no Prepare (journal/123).
//
// The records and their chunks stay queued meanwhile. Any wait for them, or a timeout, starts the
// usual steps, so no other work depends on the rename.

#include "async/wait.h"
#include "client/push/push_components.h"
#include "client/push/shard_pipeline.h"

namespace hivefs {
namespace {

constexpr size_t kMaxUnpreparedCount = 8;  // Of records, and of chunks.
constexpr Duration kUnpreparedTimeout = 1s;

}  // namespace

bool ShardPipeline::CanSkipPrepare(InodeId file) const {
  if (gc_epoch_ == 0 || records_.empty() || GetTime() >= prepare_deadline_ ||
      std::max(records_.size(), unprepared_chunks_.size()) > kMaxUnpreparedCount ||
      components_.uploader.IsPoolFull()) {
    return false;
  }
  PendingChunkList chunks;
  for (const PendingRecord& record : records_) {
    if (ListChangedInodes(record.payload) != std::vector{file}) return false;
    chunks.insert(chunks.end(), record.chunks.begin(), record.chunks.end());
  }
  // The commit frees the journal's copies, which a concurrent upload must therefore not need.
  return std::ranges::equal(chunks, unprepared_chunks_) &&
         std::ranges::none_of(chunks, [](const auto& chunk) { return chunk->data.empty(); });
}

Task<UnpreparedRecords> ShardPipeline::UploadUnprepared(InodeId file) {
  if (!CanSkipPrepare(file)) co_return UnpreparedRecords{};
  UnpreparedRecords unprepared{gc_epoch_};
  for (const PendingRecord& record : records_) unprepared.records.push_back(record.payload.record);
  // Without a Prepare, the originals must not become kStored.
  PendingChunkList copies;
  for (const auto& chunk : unprepared_chunks_) {
    copies.emplace_back(MakePendingChunk(chunk->descriptor, chunk->data))->push_time = GetTime();
  }
  const TimePoint deadline = GetTime() + kUnpreparedTimeout;
  prepare_deadline_ = next_journaled_prepare_time_ = deadline;
  components_.uploader.RecordPrepareEpoch(gc_epoch_);
  components_.pusher.EnqueueChunks(copies);
  const Status status =
      co_await components_.journal->SyncThrough(unprepared.records.back().sequence);
  co_await AwaitUntil(deadline, WaitUntilSettled(copies));
  if (!status.ok() || FindUnstoredChunk(copies) != nullptr) co_return UnpreparedRecords{};
  co_return unprepared;
}

void ShardPipeline::AdoptExecuteReply(const ExecuteRequest& request, const ExecuteReply& reply) {
  gc_epoch_ = reply.gc_epoch;
  if (request.release.unprepared.records.empty()) return;
  const Sequence watermark = request.release.unprepared.records.back().sequence;
  for (const PendingRecord& record : records_) {
    if (record.payload.record.sequence > watermark) break;
    for (const auto& chunk : record.chunks) {
      unprepared_bytes_ -= std::erase(unprepared_chunks_, chunk) * chunk->descriptor.size;
    }
  }
  RemoveCommittedRecords(watermark);
  prepare_deadline_changed_.NotifyAll();
  wakeup_.SetValue();
}

}  // namespace hivefs
