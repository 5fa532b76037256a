#pragma once

// A row of a ChunkTable, encoded alike in its log, its runs and snapshots
// (docs/development/formats/chunk-index.md).

#include <absl/functional/any_invocable.h>

#include <array>
#include <cstring>
#include <optional>
#include <string>

#include "base/ids.h"
#include "base/status.h"

namespace hivefs {

enum TableColumn : uint8_t { kEntryColumn, kLocationColumn };
inline constexpr std::array kTableColumns = {kEntryColumn, kLocationColumn};

// nullopt leaves an older value in effect, and an empty value deletes it.
using TableValue = std::optional<std::string_view>;

struct TableRow {
  static constexpr size_t kHeaderSize = sizeof(ChunkHash) + kTableColumns.size();
  static constexpr uint8_t kUnchangedSize = 255;

  ChunkHash hash;
  std::array<TableValue, kTableColumns.size()> values;

  size_t GetEncodedSize() const {
    size_t size = kHeaderSize;
    for (const TableValue& value : values) size += value ? value->size() : 0;
    return size;
  }
};

inline void AppendTableRow(const TableRow& row, std::string& rows) {
  rows.append(row.hash.view());
  for (const TableValue& value : row.values) {
    rows.push_back(static_cast<char>(value ? value->size() : TableRow::kUnchangedSize));
  }
  for (const TableValue& value : row.values) {
    if (value) rows.append(*value);
  }
}

// Removes the first row from `rows`. The values are views of the same bytes.
inline TableRow PopTableRow(std::string_view& rows) {
  HIVEFS_CHECK(rows.size() >= TableRow::kHeaderSize);
  TableRow row;
  std::memcpy(row.hash.bytes.data(), rows.data(), sizeof(ChunkHash));
  size_t offset = TableRow::kHeaderSize;
  for (const TableColumn column : kTableColumns) {
    const auto size = static_cast<uint8_t>(rows[sizeof(ChunkHash) + column]);
    if (size == TableRow::kUnchangedSize) continue;
    HIVEFS_CHECK(offset + size <= rows.size());
    row.values[column] = rows.substr(offset, size);
    offset += size;
  }
  rows.remove_prefix(offset);
  return row;
}

// Each call returns the next encoded rows in hash order, valid until the following call. An empty
// result is the end.
using TableRowSource = absl::AnyInvocable<Result<std::string_view>()>;

}  // namespace hivefs
