#pragma once

// Keys for ordered stores: the byte order of keys equals the order of their parts.

#include <concepts>
#include <string>
#include <string_view>

#include "base/check.h"
#include "base/ids.h"

namespace hivefs {

template <std::unsigned_integral Integer>
void AppendKeyPart(std::string& key, Integer value) {
  for (size_t index = sizeof(Integer); index-- > 0;) {
    key.push_back(static_cast<char>(value >> (8 * index)));
  }
}
template <typename Tag, typename Integer>
void AppendKeyPart(std::string& key, Id<Tag, Integer> id) {
  AppendKeyPart(key, id.value);
}
inline void AppendKeyPart(std::string& key, char tag) { key.push_back(tag); }
inline void AppendKeyPart(std::string& key, std::string_view bytes) { key.append(bytes); }
inline void AppendKeyPart(std::string& key, const ChunkHash& hash) { key.append(hash.view()); }

// Concatenates tags, big-endian integers, hashes and bytes. Only the last part may vary in length.
template <typename... Parts>
std::string MakeKey(const Parts&... parts) {
  std::string key;
  (AppendKeyPart(key, parts), ...);
  return key;
}

// Reads the big-endian integer at `offset` of `key`.
template <std::unsigned_integral Integer>
Integer ParseKeyPart(std::string_view key, size_t offset) {
  HIVEFS_CHECK(offset + sizeof(Integer) <= key.size());
  uint64_t value = 0;
  for (const char byte : key.substr(offset, sizeof(Integer))) {
    value = (value << 8) | static_cast<uint8_t>(byte);
  }
  return static_cast<Integer>(value);
}

// Returns the least key above all keys that start with `prefix`, or "" if there is none.
inline std::string GetPrefixEnd(std::string_view prefix) {
  std::string end(prefix);
  while (!end.empty() && end.back() == '\xff') end.pop_back();
  if (!end.empty()) end.back() = static_cast<char>(static_cast<uint8_t>(end.back()) + 1);
  return end;
}

}  // namespace hivefs
