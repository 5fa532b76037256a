#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <cstdint>
#include <optional>

namespace hivefs {

// Maps disjoint ranges [begin, end) to values. Both parts of a divided range keep its value, so a
// value must not depend on where its range begins.
template <typename Value>
class RangeMap {
 public:
  void AssignRange(uint64_t begin, uint64_t end, Value value) {
    if (begin >= end) return;
    EraseRange(begin, end);
    entries_.emplace(end, Entry{begin, std::move(value)});
  }

  void EraseRange(uint64_t begin, uint64_t end) {
    auto position = entries_.upper_bound(begin);
    if (begin >= end || position == entries_.end()) return;
    std::optional<Entry> prefix;
    if (position->second.begin < begin) prefix = position->second;
    position = entries_.erase(position, entries_.upper_bound(end));
    if (position != entries_.end()) position->second.begin = std::max(position->second.begin, end);
    if (prefix) entries_.emplace(begin, *std::move(prefix));
  }

  // Calls `visitor(begin, end, value)` for consecutive parts of [begin, end), with nullptr for an
  // unassigned one. Stops and returns false when the visitor returns false.
  template <typename Visitor>
  bool VisitRange(uint64_t begin, uint64_t end, Visitor visitor) const {
    for (auto position = entries_.upper_bound(begin); begin < end;) {
      const bool is_last_gap = position == entries_.end();
      const Value* value = nullptr;
      uint64_t part_end = is_last_gap ? end : std::min(end, position->second.begin);
      if (part_end <= begin) {
        value = &position->second.value;
        part_end = std::min(end, position->first);
        ++position;
      }
      if (!visitor(begin, part_end, value)) return false;
      begin = part_end;
    }
    return true;
  }

  size_t size() const { return entries_.size(); }

 private:
  struct Entry {
    uint64_t begin;
    Value value;
  };

  absl::btree_map<uint64_t, Entry> entries_;  // By end.
};

}  // namespace hivefs
