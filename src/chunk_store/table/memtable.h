#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <mutex>
#include <span>
#include <vector>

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

  TableValue GetValue(LogRange range) const;
  std::span<const ChunkHash> SortHashes() const;

  std::string log_;
  absl::flat_hash_map<ChunkHash, std::array<LogRange, kTableColumns.size()>> rows_;
  mutable std::mutex sort_mutex_;
  mutable std::vector<ChunkHash> hashes_;  // The first sorted_count_ are sorted.
  mutable ptrdiff_t sorted_count_ = 0;
};

}  // namespace hivefs
