#include "chunk_store/chunk_index.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/hash_sort.h"
#include "chunk_store/stored_rows.h"
#include "protocol/chunk_layout.h"

namespace hivefs {
namespace {

constexpr char kReleasedTag = 'c';
constexpr char kUploadedTag = 'n';
constexpr size_t kPrefetchDistance = 4;
constexpr size_t kMaxTrackedBatchCount = 100'000;
constexpr std::string_view kSummaryKey = "s";

Status ValidateSummary(const ChunkIndexSummary& summary) {
  if (summary.format_version == ChunkIndexSummary().format_version) return {};
  return MakeError(ErrorCode::kUnsupportedVersion,
                   "the chunk index has the unsupported format version {}", summary.format_version);
}

}  // namespace

void ChunkIndex::Reload() {
  cache_.Clear();
  uncounted_chunk_counts_.clear();
  summary_ = FindStoredValue<ChunkIndexSummary>(store_, kSummaryKey).value_or(ChunkIndexSummary());
  TakeValue(ValidateSummary(summary_));
  table_.SetEntryRange(GetSplitSummary().range);
}

SplitSummary ChunkIndex::GetSplitSummary() const {
  const ShardId original = GetOriginalShard(table_.GetShardId());
  return summary_.split.value_or(SplitSummary{original, kAllPrefixes, original});
}

Result<std::string> ChunkIndex::NormalizeRow(std::string_view key, std::string_view value) {
  if (key != kSummaryKey) return std::string(value);  // PopBatch skips a malformed batch.
  const auto summary = HIVEFS_TRY(Decode<ChunkIndexSummary>(value));
  HIVEFS_TRY(ValidateSummary(summary));
  return EncodeToString(summary);
}

Task<> ChunkIndex::PrefetchEntries(std::vector<ChunkHash> hashes) const {
  std::erase_if(hashes, [this](const ChunkHash& hash) { return cache_.ContainsEntry(hash); });
  co_await table_.PrefetchValues(hashes, kEntryColumn);
}

ChunkIndexEntry ChunkIndex::GetEntry(const ChunkHash& hash) const {
  if (const std::optional<ChunkIndexEntry> cached = cache_.FindEntry(hash)) return *cached;
  ChunkIndexEntry entry = ReadEntry(hash);
  entry.layout.reset();
  if (entry.size != 0) cache_.PutEntry(hash, entry);
  return entry;
}

ChunkIndexEntry ChunkIndex::ReadEntry(const ChunkHash& hash) const {
  return table_.FindValue<ChunkIndexEntry>(hash, kEntryColumn).value_or(ChunkIndexEntry());
}

Task<std::vector<std::pair<ChunkHash, ChunkIndexEntry>>> ChunkIndex::ListEntries(
    const std::optional<ChunkHash>& after_hash, size_t max_count) const {
  return table_.ListValues<ChunkIndexEntry>(kEntryColumn, after_hash, max_count);
}

std::vector<bool> ChunkIndex::StoreChunks(const StoreChunksCommand& command) {
  std::vector<bool> is_new;
  std::vector<ChunkHash> candidates;
  for (const StoredChunkHeader& chunk : command.chunks) {
    if (const size_t index = is_new.size() + kPrefetchDistance; index < command.chunks.size()) {
      table_.PrefetchFilters(command.chunks[index].descriptor.hash);
    }
    const auto& [hash, size] = chunk.descriptor;
    ChunkIndexEntry entry = ReadEntry(hash);
    is_new.push_back(entry.size == 0);
    CountUnconvertedChunk(entry, -1);
    if (entry.size == 0) {
      entry.size = size;
      ++summary_.chunk_count;
      summary_.distinct_bytes += size;
      if (entry.reference_count == 0) {
        entry.upload_batch = summary_.uploaded.end;
        candidates.push_back(hash);
      }
    }
    SetCondemnedEpoch(entry, 0);
    entry.layout = chunk.layout;
    CountUnconvertedChunk(entry, 1);
    PutEntry(hash, entry);
  }
  if (!candidates.empty() && uncounted_chunk_counts_.size() < kMaxTrackedBatchCount) {
    uncounted_chunk_counts_[summary_.uploaded.end] = candidates.size();
  }
  PushCandidates(summary_.uploaded, candidates);
  SaveSummary();
  return is_new;
}

std::vector<bool> ChunkIndex::IndexRecords(const IndexRecordsCommand& command) {
  CodingSummary& coding = summary_.coding.emplace(summary_.GetCodingSummary());
  coding.fence = std::max(coding.fence, command.fence);
  if (!command.is_conversion) return StoreChunks(command.store);
  for (const StoredChunkHeader& chunk : command.store.chunks) {
    ChunkIndexEntry entry = ReadEntry(chunk.descriptor.hash);
    if (entry.size == 0) continue;
    CountUnconvertedChunk(entry, -1);
    entry.layout = chunk.layout;
    CountUnconvertedChunk(entry, 1);
    PutEntry(chunk.descriptor.hash, entry);
  }
  SaveSummary();
  return std::vector<bool>(command.store.chunks.size());
}

void ChunkIndex::ReviveChunks(const ReviveChunksCommand& command) {
  // A revived chunk stays in the queue, so it is condemned again if its deltas net to 0.
  for (const ChunkHash& hash : command.hashes) {
    ChunkIndexEntry entry = ReadEntry(hash);
    if (entry.condemned_epoch == 0) continue;
    SetCondemnedEpoch(entry, 0);
    PutEntry(hash, entry);
  }
  SaveSummary();
}

void ChunkIndex::StartRecount(const StartRecountCommand& command) {
  if (command.epoch <= summary_.swept_epoch + 1) return;
  summary_.recount_epoch = command.epoch;
  summary_.delivered_epoch = summary_.swept_epoch = command.epoch - 1;
  summary_.delivery_watermark.reset();
  SaveSummary();
}

void ChunkIndex::DeliverDeltas(const DeliverDeltasCommand& command) {
  if (command.epoch != summary_.delivered_epoch + 1 || command.epoch != summary_.swept_epoch + 1 ||
      command.after_hash != summary_.delivery_watermark) {
    return;
  }
  std::vector<ChunkHash> hashes(command.deltas.size());
  std::ranges::transform(command.deltas, hashes.begin(), &ReferenceDelta::hash);
  table_.StartPrefetch(hashes, kEntryColumn);
  std::vector<ChunkHash> candidates;
  for (size_t index = kPrefetchDistance; const auto& [hash, delta] : command.deltas) {
    if (index < hashes.size()) table_.PrefetchFilters(hashes[index++]);
    ChunkIndexEntry entry = ReadEntry(hash);
    entry.reference_count += delta;
    const auto batch = uncounted_chunk_counts_.find(std::exchange(entry.upload_batch, 0));
    if (batch != uncounted_chunk_counts_.end()) --batch->second;
    if (entry.reference_count < 0) {  // The chunk is kept, and fsck reports it.
      spdlog::error("chunk {} has reference count {}", hash.ToHex(), entry.reference_count);
    }
    if (entry.reference_count != 0) {
      SetCondemnedEpoch(entry, 0);
    } else if (entry.size != 0) {
      candidates.push_back(hash);
    }
    PutEntry(hash, entry);
  }
  PushCandidates(summary_.released, candidates);
  summary_.delivery_watermark = command.last_hash;
  if (!command.last_hash) {
    summary_.delivered_epoch = command.epoch;
    summary_.sweep_end = summary_.released.end;
  }
  SaveSummary();
}

SweepChunksCommand ChunkIndex::PlanSweep(SweepChunksCommand command) const {
  const uint64_t end = std::min(summary_.uploaded.end, summary_.uploaded.begin + command.max_count);
  for (uint64_t number = summary_.uploaded.begin; number < end; ++number) {
    const auto batch = uncounted_chunk_counts_.find(number);
    if (batch != uncounted_chunk_counts_.end() && batch->second == 0) {
      command.counted_batches.push_back(number);
    }
  }
  return command;
}

std::vector<ChunkHash> ChunkIndex::SweepChunks(const SweepChunksCommand& command) {
  std::vector<ChunkHash> deleted;
  if (command.epoch != summary_.delivered_epoch || command.epoch != summary_.swept_epoch + 1) {
    return deleted;
  }
  std::vector<ChunkHash> candidates;
  CandidateQueue& uploaded = summary_.uploaded;
  const uint64_t upload_end = std::min(command.upload_end, uploaded.end);
  const uint64_t page_end = std::min(upload_end, uploaded.begin + command.max_count);
  while (candidates.size() < command.max_count && uploaded.begin < page_end) {
    uncounted_chunk_counts_.erase(uploaded.begin);
    const bool is_counted = std::ranges::binary_search(command.counted_batches, uploaded.begin);
    PopBatch(uploaded, is_counted ? nullptr : &candidates);
  }
  while (candidates.size() < command.max_count && summary_.released.begin < summary_.sweep_end) {
    PopBatch(summary_.released, &candidates);
  }
  SortByHash(candidates, std::identity());  // Lookups in key order share pages.
  table_.StartPrefetch(candidates, kEntryColumn);
  std::vector<ChunkHash> condemned;
  for (const ChunkHash& hash : candidates) {
    SweepCandidate(hash, command.epoch, condemned, deleted);
  }
  PushCandidates(summary_.released, condemned);
  if (summary_.released.begin == summary_.sweep_end && uploaded.begin >= upload_end) {
    summary_.swept_epoch = command.epoch;
  }
  SaveSummary();
  return deleted;
}

void ChunkIndex::NarrowRange(const NarrowRangeCommand& command) {
  summary_.split = SplitSummary{command.shard, command.range, GetSplitSummary().counted_shard};
  table_.SetEntryRange(command.range);
  cache_.Clear();
  SaveSummary();
}

// Later commands change only visible entries, so the difference stays valid.
Task<Result<CorrectTotalsCommand>> ChunkIndex::PlanTotalsCorrection() const {
  const auto hidden =
      std::make_shared<ChunkTotals>(summary_.chunk_count, summary_.distinct_bytes,
                                    summary_.condemned_count, summary_.condemned_bytes);
  if (summary_.coding) hidden->unconverted_count = summary_.coding->unconverted_count;
  const auto subtract_entry = [hidden](const TableRow& row) {
    const TableValue& bytes = row.values[kEntryColumn];
    const ChunkIndexEntry entry = bytes ? *Decode<ChunkIndexEntry>(*bytes) : ChunkIndexEntry();
    if (entry.size == 0) return;
    --hidden->chunk_count;
    hidden->distinct_bytes -= entry.size;
    if (hidden->unconverted_count && NeedsConversion(entry)) --*hidden->unconverted_count;
    if (entry.condemned_epoch == 0) return;
    --hidden->condemned_count;
    hidden->condemned_bytes -= entry.size;
  };
  HIVEFS_CO_TRY(co_await table_.VisitRowsOnWorker(subtract_entry));
  co_return CorrectTotalsCommand{table_.GetShardId(), *hidden};
}

void ChunkIndex::CorrectTotals(const CorrectTotalsCommand& command) {
  const SplitSummary split = GetSplitSummary();
  if (split.narrowed_shard != command.shard || split.counted_shard == command.shard ||
      summary_.coding.has_value() != command.hidden.unconverted_count.has_value()) {
    return;
  }
  summary_.split = SplitSummary{command.shard, split.range, command.shard};
  summary_.chunk_count -= command.hidden.chunk_count;
  summary_.distinct_bytes -= command.hidden.distinct_bytes;
  summary_.condemned_count -= command.hidden.condemned_count;
  summary_.condemned_bytes -= command.hidden.condemned_bytes;
  if (summary_.coding)
    summary_.coding->unconverted_count -= command.hidden.unconverted_count.value_or(0);
  SaveSummary();
}

void ChunkIndex::SweepCandidate(const ChunkHash& hash, uint64_t epoch,
                                std::vector<ChunkHash>& condemned,
                                std::vector<ChunkHash>& deleted) {
  ChunkIndexEntry entry = ReadEntry(hash);
  if (entry.size == 0 || entry.reference_count != 0 || entry.condemned_epoch == epoch) return;
  if (entry.condemned_epoch == 0) {
    SetCondemnedEpoch(entry, epoch);
    entry.upload_batch = 0;
    condemned.push_back(hash);
  } else {
    SetCondemnedEpoch(entry, 0);
    CountUnconvertedChunk(entry, -1);
    entry.layout.reset();
    --summary_.chunk_count;
    summary_.distinct_bytes -= std::exchange(entry.size, 0);
    deleted.push_back(hash);
  }
  PutEntry(hash, entry);
}

void ChunkIndex::PutEntry(const ChunkHash& hash, const ChunkIndexEntry& entry) {
  cache_.UpdateEntry(hash, entry);
  const bool is_absent = entry.size == 0 && entry.reference_count == 0;
  table_.PutValue(hash, kEntryColumn, is_absent ? "" : EncodeToString(entry));
}

void ChunkIndex::SetCondemnedEpoch(ChunkIndexEntry& entry, uint64_t epoch) {
  if (entry.condemned_epoch != 0) {
    --summary_.condemned_count;
    summary_.condemned_bytes -= entry.size;
  }
  entry.condemned_epoch = epoch;
  if (epoch != 0) {
    ++summary_.condemned_count;
    summary_.condemned_bytes += entry.size;
  }
}

void ChunkIndex::CountUnconvertedChunk(const ChunkIndexEntry& entry, int sign) {
  if (summary_.coding && NeedsConversion(entry)) summary_.coding->unconverted_count += sign;
}

std::string ChunkIndex::MakeBatchKey(const CandidateQueue& queue, uint64_t number) const {
  return MakeKey(&queue == &summary_.uploaded ? kUploadedTag : kReleasedTag, number);
}

void ChunkIndex::PushCandidates(CandidateQueue& queue, const std::vector<ChunkHash>& hashes) {
  if (!hashes.empty()) store_.Put(MakeBatchKey(queue, queue.end++), EncodeToString(hashes));
}

void ChunkIndex::PopBatch(CandidateQueue& queue, std::vector<ChunkHash>* hashes) {
  const std::string key = MakeBatchKey(queue, queue.begin++);
  if (hashes != nullptr) {
    const auto batch = Decode<std::vector<ChunkHash>>(store_.Get(key).value_or(""));
    if (batch.ok()) {
      hashes->insert(hashes->end(), batch->begin(), batch->end());
    } else {  // Its chunks are kept.
      spdlog::error("sweep skips candidate batch {}: {}", queue.begin - 1,
                    batch.status().message());
    }
  }
  store_.Delete(key);
}

void ChunkIndex::SaveSummary() { store_.Put(kSummaryKey, EncodeToString(summary_)); }

}  // namespace hivefs
