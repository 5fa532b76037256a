#pragma once

#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "base/codec.h"
#include "base/key.h"
#include "raft/state_machine.h"

namespace hivefs {

// The keys of a replica's local store in which a hash follows the tag. A split divides these rows.
inline constexpr char kRepairTag = 'r';
inline constexpr char kOrphanTag = 'o';

// The key-value store has checksums, so a value that does not decode is a fatal error.
template <typename Value>
std::optional<Value> FindStoredValue(ShardStore& store, std::string_view key) {
  const std::optional<std::string> bytes = store.Get(key);
  if (!bytes) return std::nullopt;
  return *Decode<Value>(*bytes);
}

template <typename Value>
std::vector<ChunkHash> GetRowHashes(const std::vector<std::pair<ChunkHash, Value>>& rows) {
  std::vector<ChunkHash> hashes;
  hashes.reserve(rows.size());
  for (const auto& row : rows) hashes.push_back(row.first);
  return hashes;
}

inline std::vector<std::vector<ChunkHash>> SplitHashes(std::span<const ChunkHash> hashes,
                                                       size_t batch_size) {
  std::vector<std::vector<ChunkHash>> batches;
  for (size_t index = 0; index < hashes.size(); index += batch_size) {
    const std::span batch = hashes.subspan(index, std::min(batch_size, hashes.size() - index));
    batches.emplace_back(batch.begin(), batch.end());
  }
  return batches;
}

}  // namespace hivefs
