#include "chunk_store/coding/record_stage.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include "base/checksum.h"
#include "transfer/coding/fragment_codec.h"

namespace hivefs {
namespace {

Status CheckReceivedRecords(const std::vector<ChecksummedRecord>& records) {
  for (const auto& [chunk, checksum] : records) {
    if (chunk.bytes.empty() || chunk.bytes.size() > chunk.descriptor.size ||
        chunk.descriptor.size > kMaxChunkSize || (chunk.fragment && !IsWellFormedFragment(chunk)) ||
        ComputeCrc32c(chunk.bytes.view()) != checksum) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "the record of chunk {} has a wrong size or checksum",
                       chunk.descriptor.hash.ToHex());
    }
  }
  return {};
}

}  // namespace

Task<Result<PutRecordsReply>> RecordStage::HandlePutRecords(PutRecordsRequest request) {
  std::vector<ChunkHash> hashes;
  hashes.reserve(request.records.size());
  for (const ChecksummedRecord& record : request.records)
    hashes.push_back(record.chunk.descriptor.hash);
  HIVEFS_CO_TRY(shard_.CheckHashes(hashes));
  HIVEFS_CO_TRY(CheckReceivedRecords(request.records));
  HIVEFS_CO_TRY(co_await StageRecords(std::move(request)));
  co_return PutRecordsReply{shard_.node.options.node};
}

Task<Status> RecordStage::StageRecords(PutRecordsRequest request) {
  if (request.records.empty()) {
    if (shard_.node.containers.ListUnwritableDirectories().empty()) co_return Status();
    co_return Status(ErrorCode::kUnavailable, "appends fail on all data disks");
  }
  const uint64_t key = kBatchIdFlag | request.batch_id;
  std::vector<ChunkHash> hashes;
  std::vector<ContainerRecord> records;
  hashes.reserve(request.records.size());
  records.reserve(request.records.size());
  for (auto& [chunk, checksum] : request.records) {
    hashes.push_back(chunk.descriptor.hash);
    records.push_back(
        {.shard = shard_.id, .log_index = key, .chunk = std::move(chunk), .checksum = checksum});
  }
  const AppendedRecords appended =
      HIVEFS_CO_TRY(co_await shard_.node.ingest_writers.AppendRecords(std::move(records)));
  std::vector<StagedCopy>& batch = staged_[key];
  for (size_t index = 0; index < hashes.size(); ++index) {
    batch.push_back(
        {.hash = hashes[index], .location = appended.locations[index], .pin = appended.pin});
  }
  co_return Status();
}

void RecordStage::ApplyCommand(const IndexRecordsCommand& command) {
  shard_.RefreshPlacement();
  shard_.index.IndexRecords(command);
  if (command.store.chunks.empty()) return;
  // Concurrent batches can share an id, so only the records of these chunks leave the stage.
  const auto batch = staged_.try_emplace(kBatchIdFlag | command.batch_id).first;
  absl::flat_hash_map<ChunkHash, absl::InlinedVector<StagedCopy*, 1>> candidates;
  candidates.reserve(batch->second.size());
  for (StagedCopy& record : batch->second) candidates[record.hash].push_back(&record);
  for (const StoredChunkHeader& chunk : command.store.chunks) {
    const ChunkHash& hash = chunk.descriptor.hash;
    if (command.is_conversion && shard_.index.ReadEntry(hash).size == 0) continue;
    // A cached record of an earlier layout would cost each read a surplus copy or a second round.
    shard_.node.cache.EraseChunk(hash);
    if (chunk.layout) ApplyChunk(hash, *chunk.layout, candidates[hash]);
  }
  std::erase_if(batch->second, [](const StagedCopy& record) { return !record.pin; });
  if (batch->second.empty()) staged_.erase(batch);
}

void RecordStage::ApplyChunk(const ChunkHash& hash, const ChunkLayout& layout,
                             std::span<StagedCopy* const> candidates) {
  CopyTable& copies = shard_.copies;
  const std::optional<RecordAssignment> assignment = shard_.FindAssignment(hash, layout);
  // If this node and the leader disagree about its position, the pool may rely on the record that
  // the leader has sent. So that record is installed, and repair later replaces or drops it.
  StagedCopy* selected = nullptr;
  for (StagedCopy* record : candidates) {
    if (!record->pin || record->is_unreadable ||
        !IsRecordOfLayout(layout, record->location.fragment) ||
        !shard_.node.containers.IsAvailable(record->location.container)) {
      continue;
    }
    if (selected == nullptr || (assignment && assignment->Matches(record->location.fragment)))
      selected = record;
  }
  if (selected != nullptr) {
    copies.PutLocation(hash, selected->location);
    selected->pin.reset();
    if (assignment && !assignment->Matches(selected->location.fragment)) copies.EnqueueRepair(hash);
  } else if (!assignment) {
    copies.MarkSparse();
  } else if (!assignment->has_record) {
    copies.EraseChunk(hash);  // The records of `layout` were synced before this entry.
  } else if (copies.NeedsRepair(hash)) {
    copies.ResetVerdicts();  // The other members have their records now.
  } else if (!shard_.HoldsRecord(hash, *assignment)) {
    copies.EnqueueNewRepair(hash);
  }
}

Task<> RecordStage::ReleaseFencedRecords() {
  const auto find_fenced_batch = [this] {
    const auto batch = staged_.lower_bound(kBatchIdFlag);
    const uint64_t fence = shard_.index.GetSummary().GetCodingSummary().fence;
    return batch != staged_.end() && batch->first < (kBatchIdFlag | fence) ? batch : staged_.end();
  };
  for (auto batch = find_fenced_batch(); batch != staged_.end(); batch = find_fenced_batch()) {
    shard_.RefreshPlacement();
    if (shard_.copies.HoldsAllIndexedChunks()) {
      staged_.erase(batch);
      continue;
    }
    for (const StagedCopy& record : batch->second) InstallIfLacking(record);
    staged_.erase(batch);
    co_await YieldToLoop();
  }
}

void RecordStage::InstallIfLacking(const StagedCopy& record) {
  const Extension<ChunkLayout> layout = shard_.index.ReadEntry(record.hash).layout;
  if (!layout || !IsRecordOfLayout(*layout, record.location.fragment)) return;
  const std::optional<ChunkLocation> location = shard_.copies.FindLocation(record.hash);
  const std::optional<RecordAssignment> assignment = shard_.FindAssignment(record.hash, *layout);
  const bool is_assigned = !assignment || assignment->Matches(record.location.fragment);
  if (location && IsRecordOfLayout(*layout, location->fragment) &&
      (!assignment || !is_assigned || assignment->Matches(location->fragment))) {
    return;
  }
  // An unassigned copy is from an abandoned batch. An unassigned fragment may be the only one with
  // its index, if this member had another position when the batch was sent.
  if (!is_assigned && !record.location.fragment) return;
  shard_.copies.PutLocation(record.hash, record.location);
  if (record.is_unreadable || !is_assigned) shard_.copies.EnqueueRepair(record.hash);
}

std::vector<StagedCopy> RecordStage::ListStagedRecords(const std::vector<ChunkHash>& hashes) const {
  const absl::flat_hash_set<ChunkHash> requested(hashes.begin(), hashes.end());
  std::vector<StagedCopy> records;
  for (const auto& [key, batch] : staged_) {
    std::ranges::copy_if(batch, std::back_inserter(records),
                         [&](const StagedCopy& record) { return requested.contains(record.hash); });
  }
  return records;
}

}  // namespace hivefs
