#pragma once

// Which member of a coded shard stores which record of a chunk: docs/development/erasure-coding.md.
// A record is a whole copy or one fragment. A position is an index of ShardInfo::positions.

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/chunk.h"
#include "protocol/shard_map.h"

namespace hivefs {

inline constexpr uint32_t kMaxFragmentCount = 16;
inline constexpr uint32_t kMaxParityCount = 4;
// With fewer stored bytes, the headers and lookups of fragments would outweigh the saved space.
inline constexpr uint32_t kMinCodedChunkSize = 2 * kKiB;

// Parses "K+M". Fails for a code whose shards would lose their Raft majority with M nodes.
Result<ErasureCode> ParseErasureCode(std::string_view text);
std::string FormatErasureCode(ErasureCode code);
// Fails for a code that ParseErasureCode refuses, and if `nodes` are too few or in too few racks
// for it. The error names the minimum.
Status CheckErasureCode(ErasureCode code, std::span<const NodeInfo> nodes);

// Whole copies tolerate as many failures as fragments, and any `data_count` positions include one.
constexpr uint32_t GetCopyCount(ErasureCode code) { return code.parity_count + 1; }

constexpr bool HasPosition(uint32_t positions, uint32_t position) {
  return (positions >> position & 1) != 0;
}

// True if the chunk has whole copies only because a member was unusable when it was stored.
constexpr bool NeedsConversion(const ChunkLayout& layout) {
  return layout.copy_positions != 0 && layout.encoding.stored_size >= kMinCodedChunkSize;
}

// For an entry of an erasure-coded shard. A stored chunk has no layout if it was stored before the
// pool got its code.
inline bool NeedsConversion(const ChunkIndexEntry& entry) {
  return entry.size != 0 && (!entry.layout || NeedsConversion(*entry.layout));
}

// True if no read or write should wait for `node`.
inline bool IsMarkedNode(const NodeInfo& node) {
  return node.is_slow || node.is_lost || node.is_stopping;
}

// These two return empty values for a replicated pool, and the second also for an unknown shard.
inline ErasureCode GetErasureCode(const ShardMap& map) {
  return map.erasure_code.value_or(ErasureCode());
}
std::span<const NodeId> GetPositions(const ShardMap& map, ShardId shard);
// Returns nullopt for a leaving node, and in a replicated shard.
std::optional<uint32_t> FindPosition(const ShardInfo& shard, NodeId node);

// Returns the layout of `entry`. If the pool got its code after the chunk was stored, that is whole
// copies at the first `replica_count` positions, which were the holders, and its encoding has only
// the uncompressed size. Absent for a chunk that is not stored, and in a replicated pool.
Extension<ChunkLayout> GetChunkLayout(const ShardMap& map, const ChunkIndexEntry& entry);

// The hash rotates the fragments over the positions, so that all members serve data fragments.
uint32_t GetFragmentIndex(ErasureCode code, const ChunkHash& hash, uint32_t position);
uint32_t GetFragmentPosition(ErasureCode code, const ChunkHash& hash, uint32_t fragment_index);

// What one position stores of one chunk.
struct RecordAssignment {
  bool has_record = false;
  Extension<FragmentId> fragment;  // Absent for a whole copy, which may have any encoding.

  bool Matches(const Extension<FragmentId>& record) const {
    return has_record && fragment == record;
  }
};

RecordAssignment GetRecordAssignment(ErasureCode code, const ChunkHash& hash,
                                     const ChunkLayout& layout, uint32_t position);
// True if `layout` assigns such a record to some position. Absent `record` means a whole copy.
bool IsRecordOfLayout(const ChunkLayout& layout, const Extension<FragmentId>& record);
// The records that `layout` assigns, and those that a read needs.
uint32_t CountAssignedRecords(ErasureCode code, const ChunkLayout& layout);
uint32_t CountRequiredRecords(ErasureCode code, const ChunkLayout& layout);

// Returns the `data_count` positions that a reader asks first: those with the lowest fragment
// indexes outside `avoided_positions`.
uint32_t SelectReadPositions(ErasureCode code, const ChunkHash& hash, uint32_t avoided_positions);
// True if such a reader asks a position that has a whole copy before it asks `position`.
bool HasEarlierCopy(ErasureCode code, const ChunkHash& hash, const ChunkLayout& layout,
                    uint32_t avoided_positions, uint32_t position);

}  // namespace hivefs
