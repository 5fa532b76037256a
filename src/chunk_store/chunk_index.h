#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "chunk_store/chunk_commands.h"
#include "chunk_store/entry_cache.h"
#include "chunk_store/table/chunk_table.h"

namespace hivefs {

// Holds the numbered batches of hashes [begin, end).
struct CandidateQueue {
  uint64_t begin = 1;
  uint64_t end = 1;

  uint64_t GetBatchCount() const { return end - begin; }
};

struct CodingSummary {
  uint64_t fence = 0;              // Of the last IndexRecordsCommand.
  uint64_t unconverted_count = 0;  // See NeedsConversion.
};

// Which of a shard's ancestors its replicated state still describes.
struct SplitSummary {
  ShardId narrowed_shard;  // Entries exist only in `range`, the range of this shard.
  PrefixRange range;
  ShardId counted_shard;  // The totals include the entries that were hidden since this shard.
};

struct ChunkIndexSummary {
  uint32_t format_version = 3;
  uint64_t chunk_count = 0;
  uint64_t distinct_bytes = 0;
  uint64_t condemned_count = 0;
  uint64_t condemned_bytes = 0;

  uint64_t delivered_epoch = 0;
  std::optional<ChunkHash> delivery_watermark;  // Within delivered_epoch + 1.
  uint64_t swept_epoch = 0;
  uint64_t recount_epoch = 0;  // See StartRecountCommand.

  CandidateQueue released;  // Chunks whose count has reached 0, and condemned ones.
  CandidateQueue uploaded;  // Chunks that were stored with count 0.
  uint64_t sweep_end = 1;   // The running sweep takes the batches of `released` before this one.
  Extension<CodingSummary> coding;  // From the first IndexRecordsCommand on.
  Extension<SplitSummary> split;    // Absent until the first NarrowRangeCommand.

  CodingSummary GetCodingSummary() const {
    return coding.value_or(CodingSummary{.unconverted_count = chunk_count});
  }
  bool IsRecounting() const { return swept_epoch < recount_epoch; }
};

// The replicated state of a chunk shard: which chunks are stored, their reference counts and the
// candidates for deletion. Every stored chunk with count 0 is in a candidate queue.
class ChunkIndex {
 public:
  ChunkIndex(ShardStore& store, ChunkTable& table, uint64_t cache_bytes)
      : store_(store), table_(table), cache_(cache_bytes) {
    Reload();
  }

  // Call it after the content of the store and the table has been replaced.
  void Reload();
  // See StateMachine::NormalizeRow.
  static Result<std::string> NormalizeRow(std::string_view key, std::string_view value);

  const ChunkIndexSummary& GetSummary() const { return summary_; }
  // Until a child has applied its NarrowRangeCommand and CorrectTotalsCommand, these name
  // ancestors.
  SplitSummary GetSplitSummary() const;
  // Lookups block the loop, so a request first brings its entries into memory.
  Task<> PrefetchEntries(std::vector<ChunkHash> hashes) const;
  // All fields are 0 for an unknown hash. It omits the layout, which the cache does not keep.
  ChunkIndexEntry GetEntry(const ChunkHash& hash) const;
  // Bypasses the cache, and includes the layout.
  ChunkIndexEntry ReadEntry(const ChunkHash& hash) const;
  Task<std::vector<std::pair<ChunkHash, ChunkIndexEntry>>> ListEntries(
      const std::optional<ChunkHash>& after_hash, size_t max_count) const;

  // Returns, for each chunk, whether it was not stored before.
  std::vector<bool> StoreChunks(const StoreChunksCommand& command);
  // Returns what StoreChunks returns.
  std::vector<bool> IndexRecords(const IndexRecordsCommand& command);
  void ReviveChunks(const ReviveChunksCommand& command);
  void StartRecount(const StartRecountCommand& command);
  void DeliverDeltas(const DeliverDeltasCommand& command);
  // Returns the next page of a sweep, with its `counted_batches`.
  SweepChunksCommand PlanSweep(SweepChunksCommand command) const;
  // Returns the deleted chunks.
  std::vector<ChunkHash> SweepChunks(const SweepChunksCommand& command);
  void NarrowRange(const NarrowRangeCommand& command);
  // Counts all entries on a worker. Requires that this shard's range has been narrowed.
  Task<Result<CorrectTotalsCommand>> PlanTotalsCorrection() const;
  void CorrectTotals(const CorrectTotalsCommand& command);

 private:
  void PutEntry(const ChunkHash& hash, const ChunkIndexEntry& entry);
  void SetCondemnedEpoch(ChunkIndexEntry& entry, uint64_t epoch);
  // `sign` is -1 before a change of the entry's size or layout, and 1 after it.
  void CountUnconvertedChunk(const ChunkIndexEntry& entry, int sign);
  void SweepCandidate(const ChunkHash& hash, uint64_t epoch, std::vector<ChunkHash>& condemned,
                      std::vector<ChunkHash>& deleted);
  std::string MakeBatchKey(const CandidateQueue& queue, uint64_t number) const;
  void PushCandidates(CandidateQueue& queue, const std::vector<ChunkHash>& hashes);
  // Removes the first batch, and appends it to `hashes` unless that is nullptr.
  void PopBatch(CandidateQueue& queue, std::vector<ChunkHash>* hashes);
  void SaveSummary();

  ShardStore& store_;
  ChunkTable& table_;
  ChunkIndexSummary summary_;
  // For batches of summary_.uploaded: how many chunks have had no delta. Any batch may be absent.
  absl::flat_hash_map<uint64_t, uint32_t> uncounted_chunk_counts_;
  mutable ChunkEntryCache cache_;
};

}  // namespace hivefs
