#pragma once

#include <endian.h>
#include <fmt/format.h>

#include <array>
#include <compare>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>
#include <utility>

namespace hivefs {

// An integer identifier that does not convert to other identifiers. 0 means "none".
template <typename Tag, typename Integer = uint64_t>
struct Id {
  Integer value = 0;

  explicit operator bool() const { return value != 0; }
  auto operator<=>(const Id&) const = default;
  template <typename State>
  friend State AbslHashValue(State state, Id id) {
    return State::combine(std::move(state), id.value);
  }
};

using PoolId = Id<struct PoolIdTag>;              // Random.
using NodeId = Id<struct NodeIdTag, uint32_t>;    // From 1.
using ShardId = Id<struct ShardIdTag, uint32_t>;  // A Raft group, from 1.
using JournalId = Id<struct JournalIdTag>;        // Random; the identity that owns inodes.
using InodeId = Id<struct InodeIdTag>;            // Never reused.

// The position of a record in a host journal. Both fields start at 1; {0, 0} precedes every record.
struct Sequence {
  uint64_t mount_epoch = 0;
  uint64_t counter = 0;

  auto operator<=>(const Sequence&) const = default;
};

// The BLAKE3-256 hash of a chunk's uncompressed bytes.
struct ChunkHash {
  std::array<uint8_t, 32> bytes{};

  // The first 16 bits, which select the chunk shard.
  uint32_t GetPrefix() const { return (uint32_t{bytes[0]} << 8) | bytes[1]; }
  // The big-endian integer in the bytes [8 * index, 8 * index + 8).
  uint64_t GetWord(size_t index) const {
    uint64_t word = 0;
    std::memcpy(&word, &bytes[sizeof(word) * index], sizeof(word));
    return be64toh(word);
  }
  std::string_view view() const {
    return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
  }
  std::string ToHex() const { return fmt::format("{:02x}", fmt::join(bytes, "")); }

  bool operator==(const ChunkHash& other) const {
    return GetWord(0) == other.GetWord(0) && bytes == other.bytes;
  }
  // Byte order. The first word almost always decides, with no call of memcmp.
  std::strong_ordering operator<=>(const ChunkHash& other) const {
    return GetWord(0) != other.GetWord(0) ? GetWord(0) <=> other.GetWord(0) : bytes <=> other.bytes;
  }
  template <typename State>
  friend State AbslHashValue(State state, const ChunkHash& hash) {
    return State::combine_contiguous(std::move(state), hash.bytes.data(), 16);
  }
};

}  // namespace hivefs

template <typename Tag, typename Integer>
struct fmt::formatter<hivefs::Id<Tag, Integer>> : fmt::formatter<Integer> {
  auto format(hivefs::Id<Tag, Integer> id, fmt::format_context& context) const {
    return fmt::formatter<Integer>::format(id.value, context);
  }
};
