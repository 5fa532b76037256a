#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>

#include <optional>
#include <vector>

#include "async/notifier.h"
#include "chunk_store/container_table.h"
#include "chunk_store/table/chunk_table.h"

namespace hivefs {

// The copies of one shard in one container.
struct ContainerUsage {
  uint32_t copy_count = 0;
  uint32_t stored_bytes = 0;

  int64_t GetLiveBytes() const { return stored_bytes + (copy_count * int64_t{kRecordHeaderSize}); }
};

using ContainerUsageMap = absl::btree_map<ContainerId, ContainerUsage>;

// The local state of one chunk shard replica: the locations of its copies, and its repair queue.
// A damaged copy keeps its location until it is replaced, in case the read error was transient.
// Changes for hashes outside the table's range, which the log of a parent has, are ignored.
class CopyTable {
 public:
  // `usage` is what `containers` counts as live for this shard. It outlives the replica.
  CopyTable(ShardStore& store, ChunkTable& table, ContainerTable& containers,
            ContainerUsageMap& usage);

  // Lookups block the loop, so a request first brings its locations into memory.
  Task<> PrefetchLocations(std::vector<ChunkHash> hashes) const;
  std::optional<ChunkLocation> FindLocation(const ChunkHash& hash) const;
  // Returns fewer than `max_count` only at the end. Locations may change during the call.
  Task<std::vector<std::pair<ChunkHash, ChunkLocation>>> ListLocations(
      std::optional<ChunkHash> after_hash, size_t max_count) const;
  // For an indexed chunk: it has a copy that is not known to be damaged.
  bool HoldsIndexedChunk(const ChunkHash& hash) const;
  bool HoldsAllIndexedChunks() const { return repair_count_ == 0 && flags_ == Flags(); }
  // As ChunkTable::BeginBatch. Changes in one container also share the write of its usage.
  [[nodiscard]] auto BeginBatch() {
    is_batching_ = true;
    return absl::Cleanup([this, table_batch = table_.BeginBatch()] {
      is_batching_ = false;
      SaveUsage();
    });
  }
  // Replaces any earlier copy, and ends the repair. A copy whose disk has failed since the write
  // is queued for repair instead.
  void PutLocation(const ChunkHash& hash, const ChunkLocation& location);
  // The same, usually with no lookup, for a chunk that has just entered the index.
  void PutNewLocation(const ChunkHash& hash, const ChunkLocation& location);
  // Drops the copy, if any, and cancels the repair.
  void EraseChunk(const ChunkHash& hash);

  void EnqueueRepair(const ChunkHash& hash);
  // The same with no lookup, for a chunk that is not in the queue.
  void EnqueueNewRepair(const ChunkHash& hash);
  void DequeueRepair(const ChunkHash& hash);
  bool NeedsRepair(const ChunkHash& hash) const;
  std::vector<ChunkHash> ListRepairs(const std::optional<ChunkHash>& after_hash,
                                     size_t max_count) const;
  // Records the verdict of a repair attempt in the row of `hash`, if that is still in the queue.
  void SetUnrepairable(const ChunkHash& hash, bool is_unrepairable);
  bool IsUnrepairable(const ChunkHash& hash) const;
  // Invalidates all verdicts, because a peer may have gained a copy. So does a restart.
  void ResetVerdicts();
  // Changes at each ResetVerdicts.
  const std::string& GetVerdictId() const { return verdict_id_; }
  // Completes when a repair or a reconciliation is next requested.
  Future<> WaitForWork() { return work_requested_.Wait(); }

  // Records that this replica, as no holder, lacks an indexed chunk.
  void MarkSparse();
  bool IsSparse() const { return flags_.is_sparse; }
  // A reconciliation compares all locations with the index and with the containers' sizes.
  void RequestReconciliation();
  bool NeedsReconciliation() const { return flags_.needs_reconciliation; }
  void BeginReconciliation();
  void FinishReconciliation();

  // The child of a split inherits its parent's usage as an upper bound. So until RecountUsage this
  // is an ancestor, whose copies the usage and the counts below include.
  ShardId GetCountedShard() const { return counted_shard_; }
  Task<> RecountUsage();

  bool UsesContainer(ContainerId container) const { return usage_.contains(container); }
  uint64_t GetCopyCount() const { return copy_count_; }
  uint64_t GetStoredBytes() const { return stored_bytes_; }
  uint64_t GetRepairCount() const { return repair_count_; }
  uint64_t GetUnrepairableCount() const { return unrepairable_count_; }

 private:
  struct Flags {
    bool needs_reconciliation = false;
    bool is_sparse = false;

    bool operator==(const Flags&) const = default;
  };

  void InsertLocation(const ChunkHash& hash, const ChunkLocation& location);
  // `sign` is 1 or -1.
  void CountLocation(const ChunkLocation& location, int sign);
  void AddUsage(ContainerId container, ContainerUsage change, int sign);
  void SaveUsage();
  void SetFlags(Flags flags);

  ShardStore& store_;
  ChunkTable& table_;
  ContainerTable& containers_;
  ContainerUsageMap& usage_;
  // For each container in `usage_`: no copy ends after this offset.
  absl::btree_map<ContainerId, uint32_t> end_offsets_;
  std::optional<ContainerId> unsaved_container_;
  bool is_batching_ = false;
  Flags flags_;
  ShardId counted_shard_;
  Flags flags_since_reconciliation_began_;
  // Chunks whose copies were added while sparse. If they are all, a listing needs no table scan.
  absl::btree_set<ChunkHash> sparse_hashes_;
  // A part of the repair queue that was listed recently; a repair looks its chunk up four times.
  mutable absl::flat_hash_set<ChunkHash> listed_repairs_;
  uint64_t copy_count_ = 0;
  uint64_t stored_bytes_ = 0;
  uint64_t repair_count_ = 0;
  std::string verdict_id_;
  uint64_t unrepairable_count_ = 0;  // The rows of the repair queue whose value is `verdict_id_`.
  Notifier work_requested_;
};

}  // namespace hivefs
