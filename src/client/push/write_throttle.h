#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "base/decaying_sum.h"

namespace hivefs {

// The backlog of a change with no data.
inline constexpr uint64_t kChangeBacklogBytes = 2 * kKiB;

// Decides when writers wait. It bounds the memory of data that is not journaled yet, and keeps a
// connected host's backlog near half a second of its commits
// (journal/decisions/165-lag-control.md). It does no I/O.
class WriteThrottle {
 public:
  WriteThrottle(uint64_t memory_bytes, size_t chunk_shard_count);

  // `file_backlog_bytes` is the writer's own share of the backlog. A file with a small share has
  // higher limits, so that it does not wait behind bulk writers.
  bool AdmitsWrite(uint64_t file_backlog_bytes, TimePoint now) const;
  // The memory limit alone, for a writer whose changes cannot commit at present.
  bool HasBufferSpace(uint64_t file_backlog_bytes) const;

  // A change passes these three steps with the same `byte_count`.
  void RecordAccepted(uint64_t byte_count, TimePoint now);
  void RecordJournaled(uint64_t byte_count);
  void RecordCommitted(uint64_t byte_count, Duration lag, TimePoint now);
  // For accepted changes that will never be journaled.
  void RecordDiscarded(uint64_t byte_count);
  // A Prepare waits behind no chunk bytes, so its latency shows how far away the hive is.
  void RecordPrepared(Duration latency);
  void RecordUploaded(uint64_t byte_count, TimePoint now);
  // Lets writers fill the journal, until the next upload or commit completes.
  void RecordDisconnection() { is_disconnected_ = true; }
  // Excludes the part of the backlog that waits for unavailable shards from the backlog limit.
  void SetBlockedBytes(uint64_t byte_count) { blocked_bytes_ = byte_count; }
  // See ChunkUploader::GetFairRate.
  void SetFairRate(std::optional<uint64_t> bytes_per_second) { fair_rate_ = bytes_per_second; }

  // Returns a guard that allows `byte_count` journaled bytes to stay in memory, or nullptr.
  std::shared_ptr<void> RetainMemory(uint64_t byte_count);

  uint64_t GetMaxBufferedBytes() const { return max_buffered_bytes_; }
  uint64_t GetBacklogBytes() const { return backlog_bytes_; }
  uint64_t GetBacklogLimit(TimePoint now) const;
  // A Prepare for this many bytes is sent without delay.
  uint64_t GetBatchBytes(TimePoint now) const;
  TimePoint GetProgressTime() const { return progress_time_; }
  // True if the backlog is new, or an upload or commit has just completed.
  bool IsProgressing(TimePoint now) const;

 private:
  Duration GetUnitWeightLag() const;
  uint64_t GetPipelineWindowBytes(TimePoint now) const;
  bool ExceedsLimit(uint64_t limit) const { return backlog_bytes_ > blocked_bytes_ + limit; }
  bool IsDisconnected(TimePoint now) const;
  void RecordProgress(TimePoint now);

  const uint64_t max_batch_bytes_;
  const uint64_t min_batch_bytes_;
  const uint64_t min_pipeline_bytes_;
  const uint64_t max_buffered_bytes_;
  const uint64_t max_retained_bytes_;
  uint64_t buffered_bytes_ = 0;  // Accepted and not journaled.
  uint64_t backlog_bytes_ = 0;   // Accepted and not committed.
  uint64_t excess_bytes_ = 0;    // Accepted since the backlog exceeded its limit.
  uint64_t blocked_bytes_ = 0;
  std::optional<uint64_t> fair_rate_;
  const std::shared_ptr<uint64_t> retained_bytes_ = std::make_shared<uint64_t>();
  DecayingSum uploaded_bytes_;
  DecayingSum committed_bytes_;
  DecayingSum weighted_committed_bytes_;  // Each commit is weighted by the inverse of its lag.
  DecayingSum max_lag_ns_;
  Duration prepare_latency_{};  // Near the lowest recent one.
  TimePoint progress_time_;
  bool is_disconnected_ = false;
};

}  // namespace hivefs
