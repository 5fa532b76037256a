#include "chunk_store/table/row_merger.h"

#include <algorithm>

namespace hivefs {
namespace {

constexpr auto kIsLaterCursor = [](const auto* left, const auto* right) {
  const std::strong_ordering order = left->row.hash <=> right->row.hash;
  return std::is_neq(order) ? std::is_gt(order) : left->index > right->index;
};

}  // namespace

std::optional<ChunkHash> TableRowMerger::ClampStart(
    const std::optional<ChunkHash>& after_hash) const {
  const uint32_t begin = ranges_[kEntryColumn].begin;
  if (begin == 0) return after_hash;
  ChunkHash last_excluded;
  last_excluded.bytes.fill(UINT8_MAX);
  last_excluded.bytes[0] = static_cast<uint8_t>((begin - 1) >> 8);
  last_excluded.bytes[1] = static_cast<uint8_t>(begin - 1);
  return std::max(after_hash.value_or(last_excluded), last_excluded);
}

void TableRowMerger::AddSource(TableRowSource source, bool has_entries) {
  cursors_.push_back({std::move(source), has_entries, cursors_.size()});
  consumed_.push_back(&cursors_.back());
}

Result<std::optional<ChunkHash>> TableRowMerger::VisitRows(
    size_t max_count, absl::FunctionRef<void(const TableRow&)> visitor) {
  TableRow merged;
  for (size_t count = 0;; ++count) {
    for (Cursor* cursor : consumed_) HIVEFS_TRY(AdvanceCursor(*cursor));
    consumed_.clear();
    if (heap_.empty()) return std::nullopt;
    if (count == max_count) return merged.hash;
    merged = {heap_.front()->row.hash};
    do {
      std::ranges::pop_heap(heap_, kIsLaterCursor);
      consumed_.push_back(heap_.back());
      for (const TableColumn column : kTableColumns) {
        const TableValue& value = heap_.back()->row.values[column];
        if (value)
          merged.values[column] = keeps_deletions_ || !value->empty() ? value : std::nullopt;
      }
      heap_.pop_back();
    } while (!heap_.empty() && heap_.front()->row.hash == merged.hash);
    if (merged.values[kEntryColumn] || merged.values[kLocationColumn]) visitor(merged);
  }
}

Status TableRowMerger::AdvanceCursor(Cursor& cursor) {
  if (cursor.later_rows.empty()) cursor.later_rows = HIVEFS_TRY(cursor.source());
  if (cursor.later_rows.empty()) return {};
  cursor.row = PopTableRow(cursor.later_rows);
  if (cursor.row.hash.GetPrefix() >= ranges_[kEntryColumn].end) return {};
  if (!ranges_[kLocationColumn].Contains(cursor.row.hash))
    cursor.row.values[kLocationColumn].reset();
  if (!cursor.has_entries) cursor.row.values[kEntryColumn].reset();
  heap_.push_back(&cursor);
  std::ranges::push_heap(heap_, kIsLaterCursor);
  return {};
}

}  // namespace hivefs
