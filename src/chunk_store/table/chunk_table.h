#pragma once

#include "async/notifier.h"
#include "async/semaphore.h"
#include "async/wait.h"
#include "base/codec.h"
#include "base/units.h"
#include "chunk_store/table/memtable.h"
#include "chunk_store/table/row_merger.h"
#include "chunk_store/table/sorted_run.h"
#include "io/environment.h"
#include "raft/state_machine.h"

namespace hivefs {

inline constexpr PrefixRange kAllPrefixes{0, kHashPrefixCount};

// The uses of one replica's part of ChunkStoreOptions::index_memory_bytes.
struct IndexMemory {
  uint64_t flush_bytes = 0;  // A memtable whose log has this size becomes a run.
  uint64_t entry_cache_bytes = 0;
  uint64_t page_cache_bytes = 0;  // Runs up to this total size are assumed to be cached.
};

// A memtable takes about twice the size of its log. The limit on that size bounds a restart.
constexpr IndexMemory DivideIndexMemory(uint64_t memory_bytes) {
  return {.flush_bytes = std::clamp<uint64_t>(memory_bytes / 4, 1, 4 * kMiB),
          .entry_cache_bytes = memory_bytes / 4,
          .page_cache_bytes = 4 * memory_bytes};
}

// Maps the hashes of one chunk shard replica to their replicated entries and local locations: a
// log-structured merge tree for uniformly distributed keys (journal/decisions/150-chunk-table.md).
//
// The memtable's log and the manifest of the runs are rows of the replica's local store, so a
// change reaches the disk atomically with the other writes of the replica. As in that store,
// lookups block, and an I/O error or corruption during one ends the process.
//
// The child of a split inherits all rows of its parent. Those outside `range` are hidden, and the
// next merge drops them. Only their entries stay, for lookups and snapshots, until SetEntryRange.
class ChunkTable {
 public:
  ChunkTable(Environment& environment, RunDirectory& directory, ShardStore& store, ShardId shard,
             const IndexMemory& memory, PrefixRange range = kAllPrefixes);

  // Reads the manifest of a table that is not open. Its replica's local keys start with `prefix`.
  static std::vector<RunId> ListStoredRuns(KeyValueStore& store, std::string_view prefix);

  ShardId GetShardId() const { return shard_; }
  const PrefixRange& GetRange() const { return ranges_[kLocationColumn]; }
  // `range` contains GetRange.
  void SetEntryRange(PrefixRange range);

  template <typename Value>
  std::optional<Value> FindValue(const ChunkHash& hash, TableColumn column) const {
    const std::string_view bytes = FindBytes(hash, column);
    return bytes.empty() ? std::nullopt : std::optional(*Decode<Value>(bytes));
  }
  // Empty `bytes` delete the value. kEntryColumn changes only inside Apply.
  void PutValue(const ChunkHash& hash, TableColumn column, std::string_view bytes);
  // While the result exists, changes share one row of the store. It must not span a co_await.
  [[nodiscard]] auto BeginBatch() {
    ++batch_depth_;
    return absl::Cleanup([this] { EndBatch(); });
  }

  // True while flushes fail or lag. Writers then pause between batches, which bounds the memory.
  bool IsMemtableFull() const;
  Task<> WaitForMemtableSpace();

  // Starts to load what a lookup of `hash` first reads into the processor's cache.
  void PrefetchFilters(const ChunkHash& hash) const;
  uint64_t GetStoredBytes() const { return SumRunBytes(0) + memtable_->GetLog().size(); }
  // True if lookups may read the disk.
  bool ExceedsMemory() const { return SumRunBytes(0) > memory_.page_cache_bytes; }
  // Both read the pages of `hashes` concurrently, so that lookups do not wait for each in turn.
  void StartPrefetch(std::span<const ChunkHash> hashes, TableColumn column) const;
  Task<> PrefetchValues(std::span<const ChunkHash> hashes, TableColumn column) const;

  // Visits at most `max_count` rows after `after_hash`; an absent value is nullopt. Returns the
  // hash to continue after, or nullopt at the end. The visitor must not change the table.
  std::optional<ChunkHash> VisitRows(const std::optional<ChunkHash>& after_hash, size_t max_count,
                                     absl::FunctionRef<void(const TableRow&)> visitor) const;
  // Returns fewer than `max_count` values only at the end. It may yield between rows.
  template <typename Value>
  Task<std::vector<std::pair<ChunkHash, Value>>> ListValues(TableColumn column,
                                                            std::optional<ChunkHash> after_hash,
                                                            size_t max_count) const {
    constexpr size_t kMaxRowsPerYield = 8192;
    std::vector<std::pair<ChunkHash, Value>> values;
    for (size_t row_count = std::min(max_count, kMaxRowsPerYield);;
         row_count = std::min(2 * row_count, kMaxRowsPerYield)) {
      after_hash = VisitRows(after_hash, row_count, [&](const TableRow& row) {
        const TableValue& value = row.values[column];
        if (value && values.size() < max_count)
          values.emplace_back(row.hash, *Decode<Value>(*value));
      });
      if (!after_hash || values.size() == max_count) co_return values;
      co_await YieldToLoop();
    }
  }

  // Passes the rows as of this call to `visitor`, on a worker. The visitor must own its state,
  // because it can outlive a cancelled task.
  Task<Status> VisitRowsOnWorker(std::function<void(const TableRow&)> visitor) const;

  // Merges everything into one run, unless `live_row_count` rows account for most of the space,
  // or the disk lacks the space for that run.
  Task<> CompactTable(uint64_t live_row_count);

  // kEntryColumn in a Raft snapshot; see StateMachine.
  SnapshotPartSource OpenSnapshotParts() const;
  // Stops at the first malformed row or error of `visitor`.
  static Status VisitSnapshotRows(const SnapshotPart& part,
                                  absl::FunctionRef<Status(const TableRow&)> visitor);
  // An error discards the parts that were staged before.
  Task<Status> StageSnapshotPart(SnapshotPart part);
  bool HasStagedSnapshot() const { return staged_run_ != nullptr; }
  // Replaces all entries with the staged ones, and keeps the locations.
  void ActivateSnapshot();

 private:
  struct RunLayer {
    std::shared_ptr<SortedRun> run;
    bool has_entries = true;  // False once a snapshot has replaced them.
  };
  class NewRun;

  void LoadState();
  void SaveManifest();
  void EndBatch();
  std::string_view FindBytes(const ChunkHash& hash, TableColumn column) const;
  TableValue FindInMemtables(const ChunkHash& hash, TableColumn column) const;
  // Visits the pages that lookups of `hashes` may read, unless they are probably cached.
  void VisitUncachedPages(std::span<const ChunkHash> hashes, TableColumn column,
                          absl::FunctionRef<void(File&, uint64_t offset)> visitor) const;
  // Merges all layers, with `newest` in the place of memtable_.
  TableRowMerger OpenMerger(const Memtable& newest, const TableRanges& ranges,
                            std::optional<ChunkHash> after_hash) const;
  uint64_t SumRunBytes(size_t first_index) const;

  Task<> RunFlushLoop();
  Task<Status> FlushMemtable();
  Task<> DeleteFlushedLog();
  Task<> RunMergeLoop();
  // Returns false if a merge is due but has failed or must wait.
  Task<bool> MergeDueRuns();
  bool IsMergeDue(size_t first_index) const;
  // Returns false if the merge has failed, or its output does not fit the TemporarySpace.
  Task<bool> MergeRuns(size_t first_index);
  TableRowMerger OpenRunMerger(std::span<const RunLayer> inputs, bool keeps_deletions) const;
  // The size of the runs' rows in the range of this table, which bounds the output of their merge.
  uint64_t SumBytesInRange(std::span<const RunLayer> inputs) const;
  // Returns nullptr if the output of the merge does not fit.
  Task<std::shared_ptr<SpaceReservation>> ReserveMergeOutput(std::vector<RunLayer> inputs,
                                                             bool keeps_deletions);
  Task<Result<RunLayer>> WriteRun(TableRowMerger merger, uint64_t max_row_count,
                                  std::shared_ptr<SpaceReservation> reservation);
  Task<Status> WriteSnapshotPart(SnapshotPart part);
  // Returns `status.ok()`, after logging an I/O error or ending the process for corruption.
  bool CheckBackgroundStatus(const Status& status) const;
  void ExitWithError(const Status& error) const;

  Environment& environment_;
  RunDirectory& directory_;
  ShardStore& store_;
  const ShardId shard_;
  const IndexMemory memory_;
  TableRanges ranges_;

  std::vector<RunLayer> runs_;  // From the oldest to the newest.
  std::shared_ptr<const Memtable> flushing_memtable_;
  std::shared_ptr<Memtable> memtable_ = std::make_shared<Memtable>();
  std::shared_ptr<NewRun> staging_run_;  // The last part makes it staged_run_.
  std::optional<ChunkHash> last_staged_hash_;
  std::shared_ptr<NewRun> staged_run_;
  uint64_t snapshot_count_ = 0;
  bool flushing_memtable_has_entries_ = true;

  // Numbers of log rows, in ascending order.
  uint64_t stored_log_begin_ = 0;
  uint64_t unflushed_log_begin_ = 0;
  uint64_t memtable_log_begin_ = 0;
  uint64_t log_end_ = 0;
  uint64_t snapshot_log_end_ = 0;  // A snapshot has replaced the entries of earlier rows.
  size_t saved_log_bytes_ = 0;     // Of memtable_.
  int batch_depth_ = 0;

  Notifier flush_requested_;
  Notifier memtable_replaced_;
  Notifier run_added_;
  Semaphore flush_mutex_{1};
  Semaphore merge_mutex_{1};
  TaskScope scope_;
};

}  // namespace hivefs
