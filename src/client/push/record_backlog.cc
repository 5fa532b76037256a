#include "client/push/record_backlog.h"

namespace hivefs {
namespace {

constexpr uint64_t kMinRecordMemoryBytes = 8 * kMiB;

// Includes the record's entries in the overlay of its file.
uint64_t EstimateMemoryBytes(const PendingRecord& record) {
  return 768 + (320 * record.initial_chunk_count);
}

}  // namespace

RecordBacklog::RecordBacklog(Journal& journal, uint64_t memory_bytes, size_t chunk_shard_count)
    : journal_(journal),
      throttle_(memory_bytes, chunk_shard_count),
      max_memory_bytes_(std::max(memory_bytes / 3, kMinRecordMemoryBytes)) {}

void RecordBacklog::RetainRecord(const PendingRecord& record) {
  positions_.insert(record.position);
  memory_bytes_ += EstimateMemoryBytes(record);
  throttle_.RecordJournaled(record.byte_count);
  capacity_changed_.NotifyAll();
}

void RecordBacklog::ReleaseRecord(const PendingRecord& record) {
  const auto position = positions_.find(record.position);
  HIVEFS_CHECK(position != positions_.end(), "position {} is not retained", record.position);
  positions_.erase(position);
  memory_bytes_ -= EstimateMemoryBytes(record);
  HIVEFS_CHECK(!positions_.empty() || memory_bytes_ == 0);
  const TimePoint now = GetTime();
  throttle_.RecordCommitted(record.byte_count, now - record.GetStartTime(), now);
  capacity_changed_.NotifyAll();
}

void RecordBacklog::ReleaseJournalSpace() {
  journal_.ReleaseBefore(positions_.empty() ? journal_.GetHeadPosition() : *positions_.begin());
}

}  // namespace hivefs
