#include "chunk_store/chunk_index.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "chunk_store/stored_rows.h"

namespace hivefs {
namespace {

constexpr char kCandidateTag = 'c';
constexpr std::string_view kSummaryKey = "s";

}  // namespace

void ChunkIndex::Reload() {
  cache_.Clear();
  summary_ = FindStoredValue<ChunkIndexSummary>(store_, kSummaryKey).value_or(ChunkIndexSummary());
  HIVEFS_CHECK(summary_.format_version == ChunkIndexSummary().format_version,
               "the chunk index has the unsupported format version {}", summary_.format_version);
}

Task<> ChunkIndex::PrefetchEntries(std::vector<ChunkHash> hashes) const {
  std::erase_if(hashes, [this](const ChunkHash& hash) { return cache_.ContainsEntry(hash); });
  co_await table_.PrefetchValues(hashes, kEntryColumn);
}

ChunkIndexEntry ChunkIndex::GetEntry(const ChunkHash& hash) const {
  if (const std::optional<ChunkIndexEntry> cached = cache_.FindEntry(hash)) return *cached;
  const ChunkIndexEntry entry = ReadEntry(hash);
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
    const auto& [hash, size] = chunk.descriptor;
    ChunkIndexEntry entry = ReadEntry(hash);
    is_new.push_back(entry.size == 0);
    if (entry.size == 0) {
      entry.size = size;
      ++summary_.chunk_count;
      summary_.distinct_bytes += size;
      if (entry.reference_count == 0) candidates.push_back(hash);
    }
    SetCondemnedEpoch(entry, 0);
    PutEntry(hash, entry);
  }
  PushCandidates(candidates);
  SaveSummary();
  return is_new;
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
  for (const auto& [hash, delta] : command.deltas) {
    ChunkIndexEntry entry = ReadEntry(hash);
    entry.reference_count += delta;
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
  PushCandidates(candidates);
  summary_.delivery_watermark = command.last_hash;
  if (!command.last_hash) {
    summary_.delivered_epoch = command.epoch;
    summary_.sweep_end = summary_.queue_end;
  }
  SaveSummary();
}

std::vector<ChunkHash> ChunkIndex::SweepChunks(const SweepChunksCommand& command) {
  std::vector<ChunkHash> deleted;
  if (command.epoch != summary_.delivered_epoch || command.epoch != summary_.swept_epoch + 1) {
    return deleted;
  }
  const std::vector<ChunkHash> candidates = PopCandidates(command.max_count);
  table_.StartPrefetch(candidates, kEntryColumn);
  std::vector<ChunkHash> condemned;
  for (const ChunkHash& hash : candidates) {
    SweepCandidate(hash, command.epoch, condemned, deleted);
  }
  PushCandidates(condemned);
  if (summary_.queue_begin == summary_.sweep_end) summary_.swept_epoch = command.epoch;
  SaveSummary();
  return deleted;
}

void ChunkIndex::SweepCandidate(const ChunkHash& hash, uint64_t epoch,
                                std::vector<ChunkHash>& condemned,
                                std::vector<ChunkHash>& deleted) {
  ChunkIndexEntry entry = ReadEntry(hash);
  if (entry.size == 0 || entry.reference_count != 0 || entry.condemned_epoch == epoch) return;
  if (entry.condemned_epoch == 0) {
    SetCondemnedEpoch(entry, epoch);
    condemned.push_back(hash);
  } else {
    SetCondemnedEpoch(entry, 0);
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

void ChunkIndex::PushCandidates(const std::vector<ChunkHash>& hashes) {
  if (hashes.empty()) return;
  store_.Put(MakeKey(kCandidateTag, summary_.queue_end++), EncodeToString(hashes));
  summary_.candidate_count += hashes.size();
}

std::vector<ChunkHash> ChunkIndex::PopCandidates(size_t max_count) {
  std::vector<ChunkHash> hashes;
  if (summary_.queue_begin == summary_.sweep_end) return hashes;
  uint64_t batch_count = 0;
  store_.Scan(MakeKey(kCandidateTag, summary_.queue_begin),
              MakeKey(kCandidateTag, summary_.sweep_end),
              [&](std::string_view /*key*/, std::string_view value) {
                const auto batch = *Decode<std::vector<ChunkHash>>(value);
                hashes.insert(hashes.end(), batch.begin(), batch.end());
                ++batch_count;
                return hashes.size() < max_count;
              });
  for (; batch_count > 0; --batch_count)
    store_.Delete(MakeKey(kCandidateTag, summary_.queue_begin++));
  summary_.candidate_count -= hashes.size();
  std::ranges::sort(hashes);  // Lookups in key order share blocks.
  return hashes;
}

void ChunkIndex::SaveSummary() { store_.Put(kSummaryKey, EncodeToString(summary_)); }

}  // namespace hivefs
