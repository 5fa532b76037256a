#pragma once

// The meaning of a node's space report, for the node itself and for every reader of the report.

#include "protocol/chunk_admin.h"

namespace hivefs {

inline constexpr uint64_t kLowSpacePercent = 10;
// A node without available space compacts the containers that are less live than this. It then
// writes up to 32 bytes for each that it frees.
inline constexpr double kMaxCompactedLiveFraction = 0.97;

enum class SpaceLevel : uint8_t {
  kAvailable,
  kReserveOnly,  // Writers get ENOSPC, and journaled data is still accepted.
  kExhausted,
};

// Only compaction may use this part of a node's capacity.
uint64_t GetCompactionReserve(uint64_t capacity_bytes);
// Only data that hosts have already journaled may use this part.
uint64_t GetJournalReserve(uint64_t capacity_bytes);
// The size that a node's containers can reach before writers get ENOSPC.
uint64_t GetWritableBytes(uint64_t capacity_bytes);

SpaceLevel GetSpaceLevel(const ChunkSpace& space);
// True below kLowSpacePercent of the capacity.
bool IsNearlyFull(const ChunkSpace& space);
// True unless the node has only the reserve for chunks or that for metadata left.
inline bool HasSpaceForSnapshot(const ChunkSpace& space) {
  return GetSpaceLevel(space) == SpaceLevel::kAvailable &&
         space.first_disk_level == FirstDiskLevel::kAvailable;
}
// A conversion to fragments leaves 1% of the capacity available, so that it causes no ENOSPC.
bool HasSpaceForConversion(const ChunkSpace& space);
ChunkSpace GetChunkSpace(const ChunkNodeStatistics& statistics);
// The size of the records that a replica holds, with their headers.
uint64_t GetLiveBytes(const ChunkShardStatistics& replica);
// The available bytes that a node has at least, once it has compacted as far as it does when full.
uint64_t GetAvailableBytesAfterCompaction(const ChunkNodeStatistics& statistics);

}  // namespace hivefs
