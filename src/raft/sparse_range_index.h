#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <string>
#include <string_view>
#include <vector>

namespace hivefs {

// A cursor steps over each deleted row until a compaction drops it, so repeated scans of a range
// with many deletions would take quadratic time. This cache lists all live keys of such ranges, and
// a scan then reads those rows by their keys. It changes no result.
class SparseRangeIndex {
 public:
  // The part of a scan that is read in one way.
  struct Part {
    bool is_indexed = false;  // Otherwise it needs a cursor.
    // An indexed part ends at its first live key, if it has one.
    bool ends_at_live_key = false;
    std::string end;
  };

  // Returns the first part of the non-empty range [begin, end).
  Part FindFirstPart(std::string_view begin, std::string_view end) const;
  // `live_keys` are all keys that exist in [begin, end).
  void AddRange(std::string begin, std::string end, std::vector<std::string> live_keys);
  // Call it for each write.
  void UpdateKey(std::string_view key, bool is_live);
  void Clear();

 private:
  absl::btree_map<std::string, std::string, std::less<>> ends_by_begin_;  // Disjoint ranges.
  absl::btree_set<std::string, std::less<>> live_keys_;
};

}  // namespace hivefs
