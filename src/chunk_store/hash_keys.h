#pragma once

// Tables whose keys are a one-byte tag and a chunk hash.

#include <optional>
#include <utility>
#include <vector>

#include "base/codec.h"
#include "base/key.h"
#include "raft/state_machine.h"

namespace hivefs {

// The key-value store has checksums, so a value that does not decode is a fatal error.
template <typename Value>
std::optional<Value> FindStoredValue(ShardStore& store, std::string_view key) {
  const std::optional<std::string> bytes = store.Get(key);
  if (!bytes) return std::nullopt;
  return *Decode<Value>(*bytes);
}

inline void PrefetchHashRows(ShardStore& store, char tag, const std::vector<ChunkHash>& hashes,
                             Callback on_done) {
  std::vector<std::string> keys;
  keys.reserve(hashes.size());
  for (const ChunkHash& hash : hashes) keys.push_back(MakeKey(tag, hash));
  store.Prefetch(std::move(keys), std::move(on_done));
}

// Returns the first `max_count` rows of table `tag` after `after_hash`; `max_count` is at least 1.
template <typename Value>
std::vector<std::pair<ChunkHash, Value>> ListHashRows(ShardStore& store, char tag,
                                                      const std::optional<ChunkHash>& after_hash,
                                                      size_t max_count) {
  std::vector<std::pair<ChunkHash, Value>> rows;
  store.Scan(after_hash ? MakeKey(tag, *after_hash, '\0') : MakeKey(tag),
             GetPrefixEnd(MakeKey(tag)), [&](std::string_view key, std::string_view value) {
               ChunkHash hash;
               key.copy(reinterpret_cast<char*>(hash.bytes.data()), hash.bytes.size(), 1);
               rows.emplace_back(hash, *Decode<Value>(value));
               return rows.size() < max_count;
             });
  return rows;
}

template <typename Value>
std::vector<ChunkHash> GetRowHashes(const std::vector<std::pair<ChunkHash, Value>>& rows) {
  std::vector<ChunkHash> hashes;
  hashes.reserve(rows.size());
  for (const auto& row : rows) hashes.push_back(row.first);
  return hashes;
}

}  // namespace hivefs
