// ShardPipeline: records that commit ahead of one whose chunk cannot be uploaded for now.

#include "client/push/shard_pipeline.h"

namespace hivefs {
namespace {

constexpr Duration kEarlyCommitInterval = 50ms;
constexpr Duration kScanIntervalPerRecord = 5us;
// Bounds the hive's rows, the work of the Commit that passes them, and a replay's memory.
constexpr size_t kMaxEarlyRecordCount = 32768;

}  // namespace

bool ShardPipeline::CanCommitEarly() const {
  return failure_.status().ok() &&
         std::ranges::any_of(GetFirstRecordChunks(),
                             [this](const auto& chunk) { return pusher_.IsBlocked(*chunk); });
}

// Records that share no inode commute. The rename of a directory also publishes the inodes below
// it, but is journaled only after all earlier records have committed.
std::vector<PendingRecord*> ShardPipeline::SelectEarlyRecords() {
  std::vector<PendingRecord*> selected;
  absl::flat_hash_set<InodeId> waiting_inodes;
  const auto is_waiting = [&](InodeId inode) { return waiting_inodes.contains(inode); };
  size_t byte_count = 0;
  for (PendingRecord& record : records_) {
    if (selected.size() == kMaxCommitRecordCount || byte_count >= kMaxCommitBytes ||
        selected.size() + early_sequences_.size() >= kMaxEarlyRecordCount) {
      break;
    }
    const std::vector<InodeId> inodes = ListChangedInodes(record.payload);
    if (record.IsSkipRecord() || record.is_refused_early ||
        std::ranges::any_of(inodes, is_waiting) || FindUnstoredChunk(record.chunks) != nullptr) {
      waiting_inodes.insert(inodes.begin(), inodes.end());
    } else {
      selected.push_back(&record);
      byte_count += record.payload_size;
    }
  }
  return selected;
}

Task<Status> ShardPipeline::SendEarlyCommit() {
  early_commit_time_ = GetTime() + kEarlyCommitInterval +
                       (static_cast<int64_t>(records_.size()) * kScanIntervalPerRecord);
  // Only this task removes elements of records_.
  const std::vector<PendingRecord*> records = SelectEarlyRecords();
  if (records.empty()) co_return Status();
  if (const Status status = co_await journal_.SyncThrough(records.back()->GetSequence());
      !status.ok()) {
    failure_.SetError(status);
    co_return Status();  // The synced records still commit in order.
  }
  CommitRequest request{.mount = mount_};
  std::vector<Record>& early_records = request.early_records.emplace();
  for (const PendingRecord* record : records) early_records.push_back(record->payload.record);
  const CommitReply reply = HIVEFS_CO_TRY(co_await CallShard(request));
  const uint64_t applied_count = reply.early_record_count.value_or(0);
  for (size_t index = 0; index < records.size(); ++index) {
    if (index < applied_count) early_sequences_.insert(records[index]->GetSequence());
    records[index]->is_refused_early = index == applied_count;
  }
  RemoveEarlyRecords();
  RemoveCommittedRecords(reply.watermark);
  early_commit_time_ = GetTime();
  co_return Status();
}

void ShardPipeline::RemoveEarlyRecords() {
  const auto is_early = [this](const PendingRecord& record) {
    return early_sequences_.contains(record.GetSequence());
  };
  for (PendingRecord& record : records_) {
    if (is_early(record)) FinishRecord(record);
  }
  std::erase_if(records_, is_early);
}

}  // namespace hivefs
