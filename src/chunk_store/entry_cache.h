#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <bit>
#include <optional>

#include "protocol/chunk.h"

namespace hivefs {

// The index entries of a shard's recently offered duplicates; a lookup in a run costs a system
// call. When the young generation is full, the old one is dropped.
class ChunkEntryCache {
 public:
  // A generation fills 7/8 of a power-of-two table, the load at which the table would grow.
  explicit ChunkEntryCache(uint64_t memory_bytes)
      : generation_size_(
            std::bit_floor(std::max<uint64_t>(memory_bytes / 2 / kSlotSize, 16)) / 8 * 7 - 1) {}

  std::optional<ChunkIndexEntry> FindEntry(const ChunkHash& hash) {
    if (const auto found = young_.find(hash); found != young_.end()) return found->second;
    const auto found = old_.find(hash);
    if (found == old_.end()) return std::nullopt;
    const ChunkIndexEntry entry = found->second;
    PutEntry(hash, entry);
    return entry;
  }

  bool ContainsEntry(const ChunkHash& hash) const {
    return young_.contains(hash) || old_.contains(hash);
  }

  void PutEntry(const ChunkHash& hash, const ChunkIndexEntry& entry) {
    if (young_.size() >= generation_size_) old_ = std::exchange(young_, {});
    young_[hash] = entry;
  }

  void UpdateEntry(const ChunkHash& hash, const ChunkIndexEntry& entry) {
    for (Generation* generation : {&young_, &old_}) {
      if (const auto found = generation->find(hash); found != generation->end())
        found->second = entry;
    }
  }

  void Clear() {
    young_.clear();
    old_.clear();
  }

 private:
  using Generation = absl::flat_hash_map<ChunkHash, ChunkIndexEntry>;
  static constexpr uint64_t kSlotSize = sizeof(Generation::value_type) + 1;

  const uint64_t generation_size_;
  Generation young_;
  Generation old_;
};

}  // namespace hivefs
