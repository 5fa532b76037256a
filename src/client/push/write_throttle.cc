#include "client/push/write_throttle.h"

#include <algorithm>

#include "base/check.h"

namespace hivefs {
namespace {

// The backlog limit is the sum of a base and of the recent commits. All hosts may use their base at
// the same moment, so it is small, and it shrinks while the lag exceeds kOverloadLag.
constexpr uint64_t kBaseBacklogBytes = 2 * kMiB;
constexpr Duration kOverloadLag = 1500ms;
constexpr Duration kLagWindow = 10s;
// A commit counts once at a lag of kUnitWeightLag, and in inverse proportion otherwise. The lag of
// a saturating writer then settles at the geometric mean of these two durations.
constexpr Duration kUnitWeightLag = 250ms;
constexpr Duration kWeightedCommitWindow = 1s;
constexpr int kMaxCommitWeight = 3;
// With no queue at all, the lag is about four times the latency of a Prepare, plus the waits for
// batches. A target below that would lower the limit to its base, so the target rises above it.
constexpr int kTargetLagPerPrepareLatency = 6;
constexpr Duration kBatchingLag = 250ms;
constexpr Duration kMaxTargetLag = 2s;
// The estimate of that latency falls at once, and rises by this fraction for each Prepare.
constexpr int kPrepareLatencyRiseDivisor = 8;
// Commits count only up to the write buffer's size plus the uploads of this window: the rate of
// duplicates says nothing about how fast new data would drain.
constexpr Duration kUploadWindow = 200ms;
// In a pool that many hosts saturate, the write buffer's size gives way to the new bytes that this
// host could store in this time. The minimum keeps duplicates, which need no credits, moving.
constexpr Duration kFairDrainDuration = 3s;
constexpr uint64_t kMinDuplicateBacklogBytes = 4 * kMiB;
constexpr Duration kCommitWindow = 400ms;
constexpr uint64_t kSmallFileBacklogBytes = 256 * kKiB;
// While the backlog moves, bulk writers get only enough buffer to keep the pipeline full. The hive
// then confirms their chunks before the journal would have to take them.
constexpr uint64_t kPipelineBatchCount = 4;
constexpr Duration kPipelineWindow = 40ms;
// A batch costs an Offer to nearly every chunk shard (journal/decisions/164-large-pool-batches.md).
constexpr uint64_t kMaxBatchBytes = 16 * kMiB;
constexpr size_t kLargePoolShardCount = 24;
constexpr uint64_t kBulkFileBacklogBytes = 2 * kMiB;
constexpr Duration kProgressTimeout = 200ms;
// A host whose backlog does not move for this long counts as disconnected.
constexpr Duration kStallTimeout = 30s;

uint64_t ScaleBytes(uint64_t byte_count, Duration numerator, Duration denominator) {
  return static_cast<uint64_t>(static_cast<double>(byte_count) * numerator / denominator);
}

}  // namespace

WriteThrottle::WriteThrottle(uint64_t memory_bytes, size_t chunk_shard_count)
    : max_batch_bytes_(std::min(kMaxBatchBytes, memory_bytes / 12)),
      min_batch_bytes_(max_batch_bytes_ / (chunk_shard_count < kLargePoolShardCount ? 2 : 1)),
      min_pipeline_bytes_(std::max(32 * kMiB, kPipelineBatchCount * min_batch_bytes_)),
      max_buffered_bytes_(memory_bytes / 5 * 2),
      max_retained_bytes_(memory_bytes / 4),
      uploaded_bytes_(kUploadWindow),
      committed_bytes_(kCommitWindow),
      weighted_committed_bytes_(kWeightedCommitWindow),
      max_lag_ns_(kLagWindow) {}

bool WriteThrottle::HasBufferSpace(uint64_t file_backlog_bytes) const {
  const bool is_small = file_backlog_bytes < kSmallFileBacklogBytes;
  return buffered_bytes_ <= max_buffered_bytes_ + (is_small ? max_buffered_bytes_ / 4 : 0);
}

bool WriteThrottle::AdmitsWrite(uint64_t file_backlog_bytes, TimePoint now) const {
  if (!HasBufferSpace(file_backlog_bytes)) return false;
  if (IsDisconnected(now)) return true;
  if (IsProgressing(now) && file_backlog_bytes > kBulkFileBacklogBytes &&
      buffered_bytes_ > min_pipeline_bytes_ + GetPipelineWindowBytes(now)) {
    return false;
  }
  const uint64_t limit = GetBacklogLimit(now);
  return !ExceedsLimit(limit) ||
         (file_backlog_bytes < kSmallFileBacklogBytes && excess_bytes_ < limit / 2);
}

uint64_t WriteThrottle::GetBacklogLimit(TimePoint now) const {
  const uint64_t base_bytes = ScaleBytes(kBaseBacklogBytes, kOverloadLag,
                                         std::max(kOverloadLag, Duration(max_lag_ns_.GetSum(now))));
  const uint64_t duplicate_bytes =
      fair_rate_
          ? std::max(kMinDuplicateBacklogBytes, ScaleBytes(*fair_rate_, kFairDrainDuration, 1s))
          : UINT64_MAX;
  return base_bytes +
         std::min(weighted_committed_bytes_.GetSum(now),
                  std::min(max_buffered_bytes_, duplicate_bytes) + uploaded_bytes_.GetSum(now));
}

uint64_t WriteThrottle::GetBatchBytes(TimePoint now) const {
  return std::min({min_batch_bytes_ + (GetPipelineWindowBytes(now) / kPipelineBatchCount),
                   max_batch_bytes_, GetBacklogLimit(now) / 2});
}

uint64_t WriteThrottle::GetPipelineWindowBytes(TimePoint now) const {
  return committed_bytes_.GetSum(now) / (kCommitWindow / kPipelineWindow);
}

bool WriteThrottle::IsDisconnected(TimePoint now) const {
  return is_disconnected_ || now - progress_time_ > kStallTimeout;
}

bool WriteThrottle::IsProgressing(TimePoint now) const {
  return now - progress_time_ < kProgressTimeout;
}

void WriteThrottle::RecordAccepted(uint64_t byte_count, TimePoint now) {
  if (backlog_bytes_ == 0) RecordProgress(now);
  excess_bytes_ = ExceedsLimit(GetBacklogLimit(now)) ? excess_bytes_ + byte_count : 0;
  buffered_bytes_ += byte_count;
  backlog_bytes_ += byte_count;
}

void WriteThrottle::RecordJournaled(uint64_t byte_count) {
  HIVEFS_CHECK(byte_count <= buffered_bytes_);
  buffered_bytes_ -= byte_count;
}

void WriteThrottle::RecordDiscarded(uint64_t byte_count) {
  RecordJournaled(byte_count);
  backlog_bytes_ -= byte_count;
}

void WriteThrottle::RecordCommitted(uint64_t byte_count, Duration lag, TimePoint now) {
  HIVEFS_CHECK(buffered_bytes_ + byte_count <= backlog_bytes_);
  backlog_bytes_ -= byte_count;
  committed_bytes_.AddTerm(byte_count, now);
  const Duration unit_lag = GetUnitWeightLag();
  weighted_committed_bytes_.AddTerm(
      ScaleBytes(byte_count, unit_lag, std::max(lag, unit_lag / kMaxCommitWeight)), now);
  max_lag_ns_.RaiseSum(lag.count(), now);
  RecordProgress(now);
}

void WriteThrottle::RecordPrepared(Duration latency) {
  const Duration rise =
      (std::min(latency, kMaxTargetLag) - prepare_latency_) / kPrepareLatencyRiseDivisor;
  prepare_latency_ = std::min(latency, prepare_latency_ + rise);
}

Duration WriteThrottle::GetUnitWeightLag() const {
  const Duration target_lag =
      std::min((kTargetLagPerPrepareLatency * prepare_latency_) + kBatchingLag, kMaxTargetLag);
  return std::max(kUnitWeightLag,
                  Duration(ScaleBytes(target_lag.count(), target_lag, kWeightedCommitWindow)));
}

void WriteThrottle::RecordUploaded(uint64_t byte_count, TimePoint now) {
  uploaded_bytes_.AddTerm(byte_count, now);
  RecordProgress(now);
}

void WriteThrottle::RecordProgress(TimePoint now) {
  if (IsDisconnected(now)) excess_bytes_ = 0;
  progress_time_ = now;
  is_disconnected_ = false;
}

std::shared_ptr<void> WriteThrottle::RetainMemory(uint64_t byte_count) {
  if (*retained_bytes_ + byte_count > max_retained_bytes_) return nullptr;
  *retained_bytes_ += byte_count;
  return {retained_bytes_.get(),
          [total = retained_bytes_, byte_count](uint64_t* /*unused*/) { *total -= byte_count; }};
}

}  // namespace hivefs
