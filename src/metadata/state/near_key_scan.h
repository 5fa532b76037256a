#pragma once

#include <span>

#include "base/key.h"
#include "raft/state_machine.h"

namespace hivefs::metadata {

// Calls `visitor(index, key, value)` for the rows that start with `prefix` and `keys[index]`. The
// sorted keys of one change are usually near each other, and a step costs far less than a seek.
template <typename Visitor>
void ScanNearKeys(ShardStore& store, std::string_view prefix,
                  std::span<const std::string_view> keys, Visitor visitor) {
  constexpr size_t kMaxSkippedRowCount = 8;
  for (size_t index = 0; index < keys.size();) {
    size_t skipped_count = 0;
    store.Scan(
        MakeKey(prefix, keys[index]), GetPrefixEnd(MakeKey(prefix, keys.back())),
        [&](std::string_view key, std::string_view value) {
          const std::string_view rest = key.substr(prefix.size());
          while (index + 1 < keys.size() && keys[index] < rest && !rest.starts_with(keys[index]))
            ++index;
          if (!rest.starts_with(keys[index])) return ++skipped_count <= kMaxSkippedRowCount;
          skipped_count = 0;
          visitor(index, key, value);
          return true;
        });
    if (skipped_count <= kMaxSkippedRowCount) break;
  }
}

}  // namespace hivefs::metadata
