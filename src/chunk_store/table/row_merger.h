#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <vector>

#include "chunk_store/table/table_row.h"
#include "protocol/shard_split.h"

namespace hivefs {

// The hashes for which each column has values. The range of entries contains that of locations.
using TableRanges = std::array<PrefixRange, kTableColumns.size()>;

// Merges sorted sources into one row for each hash, with the newest value of each column.
class TableRowMerger {
 public:
  // Without `keeps_deletions`, a deleted value is reported as nullopt. So is any value outside its
  // column's range.
  TableRowMerger(bool keeps_deletions, const TableRanges& ranges)
      : keeps_deletions_(keeps_deletions), ranges_(ranges) {}

  // The `after_hash` with which to open a source: the given one, or the last hash before the
  // ranges.
  std::optional<ChunkHash> ClampStart(const std::optional<ChunkHash>& after_hash) const;

  // Add the sources from the oldest to the newest, before the first VisitRows. Without
  // `has_entries`, the source's kEntryColumn is ignored.
  void AddSource(TableRowSource source, bool has_entries);
  // Advances by up to `max_count` hashes, and visits the rows that have a value. Returns the last
  // hash, or nullopt if no more follow.
  Result<std::optional<ChunkHash>> VisitRows(size_t max_count,
                                             absl::FunctionRef<void(const TableRow&)> visitor);

 private:
  struct Cursor {
    TableRowSource source;
    bool has_entries = false;
    size_t index = 0;
    TableRow row;
    std::string_view later_rows;
  };

  // Reads the next row, if any, and adds the cursor to the heap.
  Status AdvanceCursor(Cursor& cursor);

  bool keeps_deletions_;
  TableRanges ranges_;
  std::deque<Cursor> cursors_;
  std::vector<Cursor*> heap_;
  std::vector<Cursor*> consumed_;  // The cursors whose rows have been visited.
};

}  // namespace hivefs
