#include "chunk_store/table/memtable.h"

#include <algorithm>
#include <vector>

namespace hivefs {

void Memtable::ReserveLike(const Memtable& model) {
  log_.reserve(model.log_.size() / 8 * 9);
  rows_.reserve(model.rows_.size());
  hashes_.reserve(model.hashes_.size() / 8 * 9);
}

void Memtable::AddRow(const TableRow& row) {
  auto& ranges = rows_[row.hash];
  if (rows_.size() > hashes_.size()) hashes_.push_back(row.hash);
  uint64_t offset = log_.size() + TableRow::kHeaderSize;
  for (const TableColumn column : kTableColumns) {
    const TableValue& value = row.values[column];
    if (!value) continue;
    ranges[column] = {offset, value->size()};
    offset += value->size();
  }
  AppendTableRow(row, log_);
}

void Memtable::ClearColumn(TableColumn column) {
  for (auto& [hash, ranges] : rows_) ranges[column] = {};
}

TableValue Memtable::FindValue(const ChunkHash& hash, TableColumn column) const {
  const auto row = rows_.find(hash);
  return row == rows_.end() ? std::nullopt : GetValue(row->second[column]);
}

TableRowSource Memtable::OpenSource(std::optional<ChunkHash> after_hash) const {
  return [self = shared_from_this(), after_hash,
          rows = std::string()]() mutable -> Result<std::string_view> {
    constexpr size_t kBatchBytes = 4096;
    const std::span hashes = self->SortHashes();
    rows.clear();
    for (auto hash = std::ranges::upper_bound(hashes, after_hash, std::less());
         hash != hashes.end() && rows.size() < kBatchBytes; after_hash = *hash++) {
      const auto& [entry, location] = self->rows_.at(*hash);
      AppendTableRow({*hash, {self->GetValue(entry), self->GetValue(location)}}, rows);
    }
    return rows;
  };
}

std::shared_ptr<Memtable> Memtable::CopyRows() const {
  auto copy = std::make_shared<Memtable>();
  copy->log_ = log_;
  copy->rows_ = rows_;
  copy->hashes_ = hashes_;
  return copy;
}

TableValue Memtable::GetValue(LogRange range) const {
  if (range.offset == 0) return std::nullopt;
  return GetLog().substr(range.offset, range.size);
}

std::span<const ChunkHash> Memtable::SortHashes() const {
  const std::lock_guard lock(sort_mutex_);
  const auto unsorted = hashes_.begin() + std::exchange(sorted_count_, std::ssize(hashes_));
  if (unsorted == hashes_.end()) return hashes_;
  std::sort(unsorted, hashes_.end());
  if (unsorted == hashes_.begin()) return hashes_;
  std::vector<ChunkHash> merged(hashes_.size());
  std::merge(hashes_.begin(), unsorted, unsorted, hashes_.end(), merged.begin());
  hashes_ = std::move(merged);
  return hashes_;
}

}  // namespace hivefs
