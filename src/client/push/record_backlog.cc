#include "client/push/record_backlog.h"

namespace hivefs {
namespace {

constexpr uint64_t kMinRecordMemoryBytes = 8 * kMiB;

// These include the entries in the overlay of the record's file.
constexpr uint64_t kRecordMemoryBytes = 768;
constexpr uint64_t kChunkMemoryBytes = 320;
// Holes can cut a run into chunks of about this spacing.
constexpr uint64_t kMinChunkSpacing = 16 * kKiB;
// Journal space for changes that pass no admission, such as the writeback of a mapping and the last
// chunk at a close, and for appends that wait between their admission and their write.
constexpr uint64_t kMaxSlackBytes = 16 * kMiB;

uint64_t EstimateMemoryBytes(const PendingRecord& record) {
  return kRecordMemoryBytes + (kChunkMemoryBytes * record.initial_chunk_count);
}

uint64_t GetMaxChunkCount(UnjournaledChanges changes) {
  return changes.run_count + (changes.byte_count / kMinChunkSpacing);
}

uint64_t GetMaxJournalCost(UnjournaledChanges changes) {
  return changes.byte_count +
         ((changes.run_count + GetMaxChunkCount(changes)) * Journal::GetAppendCost(0));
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

void RecordBacklog::ReplaceUnjournaledChanges(UnjournaledChanges old_share,
                                              UnjournaledChanges new_share) {
  unjournaled_.byte_count += new_share.byte_count - old_share.byte_count;
  unjournaled_.run_count += new_share.run_count - old_share.run_count;
  if (GetMaxJournalCost(new_share) < GetMaxJournalCost(old_share)) capacity_changed_.NotifyAll();
}

bool RecordBacklog::CanJournalChange(uint64_t byte_count) const {
  const uint64_t capacity = journal_.GetCapacityBytes();
  const uint64_t slack_bytes = std::min(capacity / 16, kMaxSlackBytes);
  // An empty journal admits any change. One that exceeds it is journaled in parts.
  const uint64_t new_cost = std::min(GetMaxJournalCost({byte_count, 1}), capacity / 4 * 3);
  const uint64_t memory_bytes = memory_bytes_ + (kRecordMemoryBytes * unjournaled_.run_count) +
                                (kChunkMemoryBytes * GetMaxChunkCount(unjournaled_));
  return journal_.GetUsedBytes() + GetMaxJournalCost(unjournaled_) + new_cost + slack_bytes <=
             capacity &&
         memory_bytes + (max_memory_bytes_ / 16) <= max_memory_bytes_;
}

void RecordBacklog::ReleaseJournalSpace() {
  journal_.ReleaseBefore(positions_.empty() ? journal_.GetHeadPosition() : *positions_.begin());
}

}  // namespace hivefs
