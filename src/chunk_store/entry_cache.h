#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <bit>
#include <optional>
#include <tuple>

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
    if (const auto found = young_.find(hash); found != young_.end())
      return MakeEntry(found->second);
    const auto found = old_.find(hash);
    if (found == old_.end()) return std::nullopt;
    const ChunkIndexEntry entry = MakeEntry(found->second);
    PutEntry(hash, entry);
    return entry;
  }

  bool ContainsEntry(const ChunkHash& hash) const {
    return young_.contains(hash) || old_.contains(hash);
  }

  void PutEntry(const ChunkHash& hash, const ChunkIndexEntry& entry) {
    if (young_.size() >= generation_size_) old_ = std::exchange(young_, {});
    young_[hash] = MakeSlot(entry);
  }

  void UpdateEntry(const ChunkHash& hash, const ChunkIndexEntry& entry) {
    for (Generation* generation : {&young_, &old_}) {
      if (const auto found = generation->find(hash); found != generation->end())
        found->second = MakeSlot(entry);
    }
  }

  void Clear() {
    young_.clear();
    old_.clear();
  }

 private:
  // The fields of an entry without its layout, which would enlarge each slot by a third.
  using Slot = std::tuple<uint32_t, int64_t, uint64_t, uint64_t>;
  static Slot MakeSlot(const ChunkIndexEntry& entry) {
    return {entry.size, entry.reference_count, entry.condemned_epoch, entry.upload_batch};
  }
  static ChunkIndexEntry MakeEntry(const Slot& slot) {
    const auto& [size, reference_count, condemned_epoch, upload_batch] = slot;
    return {size, reference_count, condemned_epoch, upload_batch};
  }

  using Generation = absl::flat_hash_map<ChunkHash, Slot>;
  static constexpr uint64_t kSlotSize = sizeof(Generation::value_type) + 1;

  const uint64_t generation_size_;
  Generation young_;
  Generation old_;
};

}  // namespace hivefs
