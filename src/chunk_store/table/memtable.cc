#include "chunk_store/table/memtable.h"

#include <absl/hash/hash.h>

#include <algorithm>
#include <numeric>
#include <vector>

#include "base/hash_sort.h"

namespace hivefs {
namespace {

uint32_t GetFingerprint(const ChunkHash& hash) { return static_cast<uint32_t>(absl::HashOf(hash)); }

}  // namespace

void Memtable::ReserveLike(const Memtable& model) {
  log_.reserve(model.log_.size() / 8 * 9);
  rows_.reserve(model.rows_.size() / 8 * 9);
  ResizeSlots(std::max(slots_.size(), std::bit_ceil(model.rows_.size() / 3 * 4)));
}

void Memtable::AddRow(const TableRow& row) {
  if (rows_.size() >= slots_.size() / 4 * 3) ResizeSlots(2 * slots_.size());
  Slot& slot = slots_[FindSlot(row.hash)];
  if (slot.row_number == 0) {
    rows_.push_back({row.hash});
    slot = {GetFingerprint(row.hash), static_cast<uint32_t>(rows_.size())};
  }
  auto& ranges = rows_[slot.row_number - 1].ranges;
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
  const uint32_t row_number = slots_[FindSlot(hash)].row_number;
  return row_number == 0 ? std::nullopt : GetValue(rows_[row_number - 1].ranges[column]);
}

void Memtable::PrefetchSlot(const ChunkHash& hash) const {
  __builtin_prefetch(&slots_[GetFingerprint(hash) & (slots_.size() - 1)]);
}

TableRowSource Memtable::OpenSource(std::optional<ChunkHash> after_hash) const {
  return [self = shared_from_this(), after_hash,
          rows = std::string()]() mutable -> Result<std::string_view> {
    constexpr size_t kBatchBytes = 4096;
    constexpr size_t kPrefetchDistance = 8;
    const std::vector<Row>& all_rows = self->rows_;
    std::span indexes = self->SortRows();
    const auto get_hash = [&](uint32_t index) -> const ChunkHash& { return all_rows[index].hash; };
    indexes = {std::ranges::upper_bound(indexes, after_hash, std::less(), get_hash), indexes.end()};
    for (rows.clear(); !indexes.empty() && rows.size() < kBatchBytes;
         indexes = indexes.subspan(1)) {
      if (indexes.size() > 2 * kPrefetchDistance) {
        __builtin_prefetch(&all_rows[indexes[2 * kPrefetchDistance]].ranges);
        for (const LogRange range : all_rows[indexes[kPrefetchDistance]].ranges) {
          __builtin_prefetch(&self->log_[range.offset]);
        }
      }
      const auto& [hash, ranges] = all_rows[indexes.front()];
      AppendTableRow(
          {hash, {self->GetValue(ranges[kEntryColumn]), self->GetValue(ranges[kLocationColumn])}},
          rows);
      after_hash = hash;
    }
    return rows;
  };
}

std::shared_ptr<Memtable> Memtable::CopyRows() const {
  auto copy = std::make_shared<Memtable>();
  copy->log_ = log_;
  copy->rows_ = rows_;
  copy->slots_ = slots_;
  return copy;
}

TableValue Memtable::GetValue(LogRange range) const {
  if (range.offset == 0) return std::nullopt;
  return GetLog().substr(range.offset, range.size);
}

size_t Memtable::FindSlot(const ChunkHash& hash) const {
  const uint32_t fingerprint = GetFingerprint(hash);
  for (size_t index = fingerprint;; ++index) {
    index &= slots_.size() - 1;
    const Slot slot = slots_[index];
    if (slot.row_number == 0 ||
        (slot.fingerprint == fingerprint && rows_[slot.row_number - 1].hash == hash)) {
      return index;
    }
  }
}

void Memtable::ResizeSlots(size_t slot_count) {
  slots_.assign(slot_count, {});
  for (uint32_t row_number = 0; const Row& row : rows_) {
    slots_[FindSlot(row.hash)] = {GetFingerprint(row.hash), ++row_number};
  }
}

std::span<const uint32_t> Memtable::SortRows() const {
  const MutexLock lock(sort_mutex_);
  if (sorted_indexes_.size() == rows_.size()) return sorted_indexes_;
  const auto get_hash = [this](uint32_t index) -> const ChunkHash& { return rows_[index].hash; };
  std::vector<uint32_t> added(rows_.size() - sorted_indexes_.size());
  std::iota(added.begin(), added.end(), sorted_indexes_.size());
  SortByHash(added, get_hash);
  std::vector<uint32_t> merged(rows_.size());
  std::ranges::merge(sorted_indexes_, added, merged.begin(), {}, get_hash, get_hash);
  sorted_indexes_ = std::move(merged);
  return sorted_indexes_;
}

}  // namespace hivefs
