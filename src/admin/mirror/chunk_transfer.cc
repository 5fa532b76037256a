#include "admin/mirror/chunk_transfer.h"

#include "node_status/node_space.h"
#include "rpc/fan_out.h"

namespace hivefs {
namespace {

// A batch of chunks crosses a slow link in this time.
constexpr Duration kMirrorTransferTimeout = 30min;
// The uploader can load a smaller batch before its Offer, which may still find the chunks stored.
constexpr uint64_t kMinOfferedBatchBytes = 64 * kKiB;
// A mirror with any space gets this much at a time.
constexpr uint64_t kMinTransferBytes = kMiB;
static_assert(kMinTransferBytes >= kMaxChunkSize);
constexpr Duration kSpaceCheckInterval = 250ms;
constexpr Duration kSpaceCheckTimeout = 300ms;

Status MakeFullMirrorError() {
  return {ErrorCode::kNoSpace,
          "the mirror is full; delete files in the source, or add nodes or disks to the mirror"};
}

// When bytes of a large reply last arrived from any node of `pool`.
TimePoint GetLastReplyTime(ShardRouter& pool) {
  TimePoint time = TimePoint::min();
  for (const auto map = pool.GetShardMap(); const NodeInfo& node : map->nodes)
    time = std::max(time, pool.GetEndpoint().GetReplyProgressTime(node.address));
  return time;
}

}  // namespace

Task<Status> ChunkTransfer::CheckSpace() {
  if (!transfer_status_.ok() || GetTime() < next_space_check_time_) co_return transfer_status_;
  next_space_check_time_ = kNoDeadline;
  const uint64_t stored_bytes = started_bytes_ - running_bytes_;
  const auto map = mirror_.GetShardMap();
  const auto spaces = co_await CallNodes(mirror_.GetEndpoint(), map->nodes, GetChunkSpaceRequest{},
                                         GetTime() + kSpaceCheckTimeout);
  uint64_t available_bytes = UINT64_MAX - stored_bytes;
  for (size_t index = 0; index < spaces.size(); ++index) {
    if (!spaces[index].ok() || map->nodes[index].is_removing) continue;
    available_bytes = std::min(available_bytes, spaces[index]->available_bytes);
    if (!HasSpaceForSnapshot(*spaces[index]) && transfer_status_.ok())
      transfer_status_ = MakeFullMirrorError().WithContext(map->nodes[index].name);
  }
  max_started_bytes_ = stored_bytes + available_bytes;
  next_space_check_time_ = GetTime() + kSpaceCheckInterval;
  transfer_ended_.NotifyAll();
  co_return transfer_status_;
}

// The running transfers together fit into the fullest node, so all their Offers are followed by
// their uploads.
Task<Status> ChunkTransfer::CopyChunks(std::span<const FileChunk> chunks, uint64_t prepare_epoch) {
  uploader_.RecordPrepareEpoch(prepare_epoch);
  while (!chunks.empty()) {
    HIVEFS_CO_TRY(co_await CheckSpace());
    uint64_t max_bytes = max_started_bytes_ - std::min(max_started_bytes_, started_bytes_);
    if (running_bytes_ == 0) max_bytes = std::max(max_bytes, kMinTransferBytes);
    size_t count = 0;
    uint64_t byte_count = 0;
    while (count < chunks.size() && byte_count + chunks[count].descriptor.size <= max_bytes)
      byte_count += chunks[count++].descriptor.size;
    if (count == 0) {
      co_await transfer_ended_.Wait();
      continue;
    }
    started_bytes_ += byte_count;
    running_bytes_ += byte_count;
    const Status status = co_await StoreChunks(chunks.first(count));
    running_bytes_ -= byte_count;
    chunks = chunks.subspan(count);
    // The chunks may have needed less space than their size.
    if (!chunks.empty() && next_space_check_time_ != kNoDeadline)
      next_space_check_time_ = TimePoint::min();
    transfer_ended_.NotifyAll();
    HIVEFS_CO_TRY(status);
  }
  co_return Status();
}

// All reads share the link to the source, so one can wait behind the others for long. It fails once
// no data at all has arrived for kMirrorCallTimeout.
Task<Result<std::vector<Buffer>>> ChunkTransfer::ReadChunks(std::vector<FileChunk> chunks) {
  std::vector<ChunkHash> hashes;
  hashes.reserve(chunks.size());
  for (const FileChunk& chunk : chunks) hashes.push_back(chunk.descriptor.hash);
  std::optional<std::vector<Result<Buffer>>> results;
  Notifier read_ended;
  TaskScope scope;
  scope.Spawn([&]() -> Task<> {
    results = co_await fetcher_.ReadChunks(std::move(hashes), GetTime() + kMirrorTransferTimeout);
    read_ended.NotifyAll();
  });
  for (TimePoint progress_time = GetTime(); !results;) {
    co_await AwaitUntil(progress_time + kMirrorCallTimeout, read_ended.Wait());
    progress_time = std::max({progress_time, last_read_time_, GetLastReplyTime(source_)});
    if (!results && GetTime() >= progress_time + kMirrorCallTimeout) {
      co_return MakeError(ErrorCode::kTimeout, "the source has sent no chunk for {} s",
                          kMirrorCallTimeout / 1s);
    }
  }
  last_read_time_ = GetTime();
  std::vector<Buffer> contents;
  for (Result<Buffer>& result : *results) {
    if (!result.ok()) {
      // A snapshot references the chunk, so the index lacks it only after a loss.
      const ErrorCode code = result.status().code();
      co_return MakeError(code == ErrorCode::kNotFound ? ErrorCode::kCorruption : code,
                          "cannot read inode {}: {}", chunks[contents.size()].inode,
                          result.status().message());
    }
    contents.push_back(*std::move(result));
  }
  co_return contents;
}

// An Offer whose upload is not sent keeps its credit for a second, and the other Offers wait for
// that credit. So the first error cancels all transfers, which would otherwise fail one by one.
Task<Status> ChunkTransfer::StoreChunks(std::span<const FileChunk> chunks) {
  const auto report_outcome = [this](const Status& status) {
    if (transfer_status_.ok()) transfer_status_ = status;
    transfer_ended_.NotifyAll();
  };
  ChunkUploadBatch batch;
  uint64_t byte_count = 0;
  for (const FileChunk& chunk : chunks)
    byte_count += batch.chunks.emplace_back(chunk.descriptor).size;
  batch.load_chunks = [&](std::vector<size_t> indexes) -> Task<Result<std::vector<Buffer>>> {
    std::vector<FileChunk> missing_chunks;
    missing_chunks.reserve(indexes.size());
    for (const size_t index : indexes) missing_chunks.push_back(chunks[index]);
    auto contents = co_await ReadChunks(std::move(missing_chunks));
    // The mirror would accept the upload, as it does the data that a host has journaled.
    if (uploader_.IsPoolFull()) contents = MakeFullMirrorError();
    if (contents.ok()) {
      for (const Buffer& content : *contents) copied_bytes_ += content.size();
    } else if (byte_count >= kMinOfferedBatchBytes) {
      report_outcome(contents.status());
    }
    co_return contents;
  };
  bool has_ended = false;
  TaskScope scope;
  scope.Spawn([&]() -> Task<> {
    const Status status =
        co_await uploader_.StoreChunks(std::move(batch), GetTime() + kMirrorTransferTimeout);
    has_ended = true;
    report_outcome(status.code() == ErrorCode::kNoSpace ? MakeFullMirrorError() : status);
  });
  while (!has_ended && transfer_status_.ok()) co_await transfer_ended_.Wait();
  co_return transfer_status_;
}

}  // namespace hivefs
