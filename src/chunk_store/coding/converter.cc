#include "chunk_store/coding/converter.h"

#include <spdlog/spdlog.h>

#include "base/checksum.h"
#include "chunk_store/stored_rows.h"
#include "transfer/coding/parity_check.h"

namespace hivefs {
namespace {

constexpr size_t kConversionScanCount = 2048;
constexpr uint64_t kConversionBatchBytes = 2 * kMiB;
// A member with a queue of conversions is late for uploads, which then get whole copies too. So
// beside uploads a node converts one shard at a time, in batches that take about this long.
constexpr Duration kSlowConversionBatchDuration = 200ms;
constexpr uint64_t kMinConversionBatchBytes = 128 * kKiB;
constexpr Duration kConversionReadTimeout = 20s;
// A pass scans the whole index, so the pause after it is a multiple of its duration, in limits.
constexpr int kConversionPauseFactor = 10;
constexpr Duration kMinConversionPause = 5s;
constexpr Duration kMaxConversionPause = 10min;
constexpr Duration kUrgentConversionTimeout = 10s;
constexpr Duration kUrgentConversionRetryInterval = 100ms;

}  // namespace

uint64_t ChunkConverter::GetUnconvertedCount() const {
  return shard_.index.GetSummary().GetCodingSummary().unconverted_count;
}

// A slow mark outlasts its cause, and repair also uses a slow node when it is urgent. Once whole
// copies limit the uploads, a marked member must store fragments at its own rate.
bool ChunkConverter::AcceptsMarkedMembers() const {
  return urgent_pass_count_ > 0 || shard_.node.upload_limiter.HasRate(GetTime());
}

Task<> ChunkConverter::ConvertInBackground() {
  // The target of a move repairs first, since whole copies already have their full redundancy.
  if (GetUnconvertedCount() == 0 || GetTime() < next_pass_time_ ||
      !shard_.GetShardInfo().leaving_nodes.empty()) {
    co_return;
  }
  if (!members_.AreAllUsable(AcceptsMarkedMembers())) co_return;
  std::atomic<bool>& is_converting = shard_.node.has_paced_conversion;
  if (shard_.node.upload_limiter.HasRecentBatch(GetTime()) || AcceptsMarkedMembers()) {
    if (is_converting.exchange(true)) co_return;
    paced_batch_bytes_ = kMinConversionBatchBytes;
  }
  const absl::Cleanup end_pass = [&] {
    if (std::exchange(paced_batch_bytes_, std::nullopt)) is_converting = false;
  };
  const TimePoint start_time = GetTime();
  const Status status = co_await RunPass(background_cursor_);
  // A pass that has failed continues at its cursor, and so repeats no scan.
  const Duration pause = status.ok() && !AcceptsMarkedMembers()
                             ? kConversionPauseFactor * (GetTime() - start_time)
                             : 0s;
  next_pass_time_ = GetTime() + std::clamp(pause, kMinConversionPause, kMaxConversionPause);
}

Task<Status> ChunkConverter::ConvertUrgently() {
  ++urgent_pass_count_;
  const absl::Cleanup end_urgency = [this] { --urgent_pass_count_; };
  std::optional<ChunkHash> cursor;
  Status status = co_await RunPass(cursor);
  for (const TimePoint deadline = GetTime() + kUrgentConversionTimeout;
       status.code() == ErrorCode::kUnavailable && GetTime() < deadline;) {
    co_await SleepFor(kUrgentConversionRetryInterval);
    status = co_await RunPass(cursor);
  }
  co_return status;
}

Task<Status> ChunkConverter::RunPass(std::optional<ChunkHash>& cursor) {
  const Semaphore::Permit lock = co_await mutex_.Acquire();
  while (GetUnconvertedCount() > 0) {
    HIVEFS_CO_TRY(shard_.replica.CheckLeader());
    const auto entries = co_await shard_.index.ListEntries(cursor, kConversionScanCount);
    std::vector<ChunkHash> hashes;
    uint64_t byte_count = 0;
    for (const auto& [hash, entry] : entries) {
      if (!NeedsConversion(entry) || entry.condemned_epoch != 0) continue;
      hashes.push_back(hash);
      byte_count += entry.layout ? entry.layout->encoding.stored_size : entry.size;
      if (byte_count < paced_batch_bytes_.value_or(kConversionBatchBytes)) continue;
      const TimePoint start_time = GetTime();
      HIVEFS_CO_TRY(co_await ConvertChunks(std::exchange(hashes, {})));
      byte_count = 0;
      if (!paced_batch_bytes_) continue;
      const bool is_quick = GetTime() - start_time < kSlowConversionBatchDuration;
      paced_batch_bytes_ = std::clamp(is_quick ? *paced_batch_bytes_ * 2 : *paced_batch_bytes_ / 2,
                                      kMinConversionBatchBytes, kConversionBatchBytes);
    }
    if (!hashes.empty()) HIVEFS_CO_TRY(co_await ConvertChunks(std::move(hashes)));
    if (entries.size() < kConversionScanCount) break;
    cursor = entries.back().first;
    co_await YieldToLoop();
  }
  cursor.reset();
  co_return Status();
}

Task<Status> ChunkConverter::ConvertChunks(std::vector<ChunkHash> hashes) {
  if (!members_.AreAllUsable(AcceptsMarkedMembers())) {
    co_return MakeError(ErrorCode::kUnavailable,
                        "{} chunks keep whole copies while a member is silent or unwritable",
                        GetUnconvertedCount());
  }
  // The fragments add to the used space until compaction has removed the copies.
  const SpaceLevel level = co_await shard_.node.space.CheckSpace(shard_.id, kConversionBatchBytes);
  if (level != SpaceLevel::kAvailable || !shard_.node.space.AllowsConversion(shard_.id)) {
    co_return MakeError(ErrorCode::kNoSpace,
                        "no space to encode {} chunks; delete files, or add disks or nodes",
                        GetUnconvertedCount());
  }
  uint64_t byte_count = 0;
  {
    const Result<TransferCredit> credit =
        co_await shard_.node.repair_credits.Acquire({}, kConversionBatchBytes, 0);
    std::vector<EncodedChunk> copies;
    // An unreadable chunk is left to repair.
    for (Result<EncodedChunk>& copy : co_await fetcher_.ReadEncodedChunks(
             std::move(hashes), GetTime() + kConversionReadTimeout)) {
      if (copy.ok()) byte_count += copies.emplace_back(*std::move(copy)).bytes.size();
    }
    HIVEFS_CO_TRY(co_await StoreFragments(std::move(copies)));
  }
  if (urgent_pass_count_ == 0)
    co_await SleepUntil(shard_.node.repair_limiter.ChargeBytes(byte_count));
  co_return Status();
}

Task<Status> ChunkConverter::StoreFragments(std::vector<EncodedChunk> copies) {
  if (copies.empty()) co_return Status();
  StoreChunksCommand command;
  BufferList chunk_bytes;
  for (EncodedChunk& copy : copies) {
    command.chunks.push_back({copy.descriptor, copy.compression, ComputeCrc32c(copy.bytes.view())});
    chunk_bytes.push_back(std::move(copy.bytes));
  }
  co_return co_await writer_.CommitBatch(std::move(command), std::move(chunk_bytes),
                                         /*is_conversion=*/true);
}

Task<> ChunkConverter::ScrubParity(std::vector<ChunkHash> hashes) {
  std::vector<CodedChunk> chunks;
  for (const ChunkHash& hash : hashes) {
    const Extension<ChunkLayout> layout = shard_.index.ReadEntry(hash).layout;
    if (layout && layout->copy_positions == 0) chunks.push_back({hash, layout->encoding});
  }
  std::vector<EncodedChunk> copies;
  for (ParityProblem& problem : co_await FindParityProblems(
           shard_.node.environment, shard_.node.router, shard_.id, std::move(chunks))) {
    spdlog::warn("chunk {} has {} wrong fragments with valid checksums", problem.hash.ToHex(),
                 problem.wrong_count);
    shard_.node.AddToCounter(&ChunkStoreCounters::damaged_count, problem.wrong_count);
    if (problem.copy) copies.push_back(*std::move(problem.copy));
  }
  const Status status = co_await StoreFragments(std::move(copies));
  if (!status.ok()) spdlog::warn("cannot replace the wrong fragments: {}", status.message());
}

}  // namespace hivefs
