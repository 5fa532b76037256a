#include "chunk_store/table/row_merger.h"

#include <algorithm>

namespace hivefs {
namespace {

constexpr auto kIsLaterCursor = [](const auto* left, const auto* right) {
  const std::strong_ordering order = left->row.hash <=> right->row.hash;
  return std::is_neq(order) ? std::is_gt(order) : left->index > right->index;
};

}  // namespace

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
  if (!cursor.has_entries) cursor.row.values[kEntryColumn].reset();
  heap_.push_back(&cursor);
  std::ranges::push_heap(heap_, kIsLaterCursor);
  return {};
}

}  // namespace hivefs
