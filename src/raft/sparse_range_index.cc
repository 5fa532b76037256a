#include "raft/sparse_range_index.h"

namespace hivefs {
namespace {

// Bounds the memory to about 1 MiB. A range is scanned again at most once for this many additions.
constexpr size_t kMaxIndexedKeyCount = 12288;

}  // namespace

SparseRangeIndex::Part SparseRangeIndex::FindFirstPart(std::string_view begin,
                                                       std::string_view end) const {
  const auto next = ends_by_begin_.upper_bound(begin);
  if (next == ends_by_begin_.begin() || std::prev(next)->second <= begin) {
    if (next != ends_by_begin_.end()) end = std::min<std::string_view>(end, next->first);
    return {.end = std::string(end)};
  }
  end = std::min<std::string_view>(end, std::prev(next)->second);
  const auto key = live_keys_.lower_bound(begin);
  const bool has_key = key != live_keys_.end() && *key < end;
  return {
      .is_indexed = true, .ends_at_live_key = has_key, .end = has_key ? *key : std::string(end)};
}

void SparseRangeIndex::AddRange(std::string begin, std::string end,
                                std::vector<std::string> live_keys) {
  if (ends_by_begin_.size() + live_keys_.size() + live_keys.size() >= kMaxIndexedKeyCount) Clear();
  auto range = ends_by_begin_.upper_bound(begin);
  if (range != ends_by_begin_.begin() && std::prev(range)->second >= begin) --range;
  for (; range != ends_by_begin_.end() && range->first <= end;
       range = ends_by_begin_.erase(range)) {
    begin = std::min(begin, range->first);
    end = std::max(end, range->second);
  }
  ends_by_begin_.emplace(std::move(begin), std::move(end));
  for (std::string& key : live_keys) live_keys_.insert(std::move(key));
}

void SparseRangeIndex::UpdateKey(std::string_view key, bool is_live) {
  const auto next = ends_by_begin_.upper_bound(key);
  if (next == ends_by_begin_.begin() || std::prev(next)->second <= key) return;
  if (!is_live) {
    live_keys_.erase(key);
  } else if (ends_by_begin_.size() + live_keys_.size() < kMaxIndexedKeyCount) {
    live_keys_.emplace(key);
  } else {
    Clear();
  }
}

void SparseRangeIndex::Clear() {
  ends_by_begin_.clear();
  live_keys_.clear();
}

}  // namespace hivefs
