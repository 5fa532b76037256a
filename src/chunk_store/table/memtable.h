#pragma once

#include <memory>
#include <span>
#include <vector>

#include "base/mutex.h"
#include "chunk_store/table/table_row.h"

namespace hivefs {

// The newest rows of a ChunkTable: a log of changes, and a hash table over it.
class Memtable : public std::enable_shared_from_this<Memtable> {
 public:
  // Avoids growing to the size of `model` in steps.
  void ReserveLike(const Memtable& model);
  void AddRow(const TableRow& row);
  void ClearColumn(TableColumn column);

  // The result is valid until the next AddRow.
  TableValue FindValue(const ChunkHash& hash, TableColumn column) const;
  void PrefetchSlot(const ChunkHash& hash) const;
  // The source is valid until the next change, and may run on another thread.
  TableRowSource OpenSource(std::optional<ChunkHash> after_hash) const;
  std::shared_ptr<Memtable> CopyRows() const;

  // The added rows, encoded in their order.
  std::string_view GetLog() const { return log_; }
  size_t GetRowCount() const { return rows_.size(); }

 private:
  struct LogRange {
    uint64_t offset : 56 = 0;  // 0 for an unchanged value.
    uint64_t size : 8 = 0;
  };

  struct Row {
    ChunkHash hash;
    std::array<LogRange, kTableColumns.size()> ranges;
  };

  // Small, so that the table stays in the processor's cache.
  struct Slot {
    uint32_t fingerprint = 0;
    uint32_t row_number = 0;  // From 1; 0 for an empty slot.
  };

  // Returns the slot of `hash`, or the empty one where it belongs.
  size_t FindSlot(const ChunkHash& hash) const;
  void ResizeSlots(size_t slot_count);
  TableValue GetValue(LogRange range) const;
  std::span<const uint32_t> SortRows() const;

  std::string log_;
  std::vector<Row> rows_;
  // Linear probing. The size is a power of 2, and at most 3/4 of the slots are used.
  std::vector<Slot> slots_ = std::vector<Slot>(4);
  mutable Mutex sort_mutex_;
  // Of a prefix of rows_, in hash order.
  mutable std::vector<uint32_t> sorted_indexes_ ABSL_GUARDED_BY(sort_mutex_);
};

}  // namespace hivefs
