#include "node_status/node_space.h"

#include <algorithm>

#include "base/units.h"

namespace hivefs {
namespace {

constexpr uint64_t kCopyOverheadBytes = 64;

}  // namespace

uint64_t GetCompactionReserve(uint64_t capacity_bytes) {
  return std::max(capacity_bytes / 50, std::min(capacity_bytes / 16, 64 * kMiB));
}

uint64_t GetJournalReserve(uint64_t capacity_bytes) {
  return std::clamp(capacity_bytes / 32, std::min(capacity_bytes / 8, 512 * kMiB), 128 * kGiB);
}

uint64_t GetWritableBytes(uint64_t capacity_bytes) {
  return capacity_bytes - GetCompactionReserve(capacity_bytes) - GetJournalReserve(capacity_bytes);
}

SpaceLevel GetSpaceLevel(const ChunkSpace& space) {
  if (space.available_bytes > 0) return SpaceLevel::kAvailable;
  return space.uploadable_bytes > 0 ? SpaceLevel::kReserveOnly : SpaceLevel::kExhausted;
}

bool IsNearlyFull(const ChunkSpace& space) {
  return space.available_bytes < space.capacity_bytes / 100 * kLowSpacePercent;
}

bool HasSpaceForConversion(const ChunkSpace& space) {
  return space.available_bytes > space.capacity_bytes / 100;
}

ChunkSpace GetChunkSpace(const ChunkNodeStatistics& statistics) {
  const uint64_t limit =
      statistics.capacity_bytes - GetCompactionReserve(statistics.capacity_bytes);
  ChunkSpace space{.capacity_bytes = statistics.capacity_bytes,
                   .available_bytes = statistics.available_bytes,
                   .uploadable_bytes = limit - std::min(limit, statistics.container_bytes)};
  if (statistics.is_first_disk_low) space.first_disk_level = FirstDiskLevel::kReserveOnly;
  if (statistics.is_first_disk_full) space.first_disk_level = FirstDiskLevel::kFull;
  return space;
}

uint64_t GetLiveBytes(const ChunkShardStatistics& replica) {
  return replica.stored_bytes + (replica.held_count * kCopyOverheadBytes);
}

uint64_t GetAvailableBytesAfterCompaction(const ChunkNodeStatistics& statistics) {
  if (statistics.is_first_disk_low) return statistics.available_bytes;
  uint64_t live_bytes = 0;
  for (const ChunkShardStatistics& replica : statistics.shards) live_bytes += GetLiveBytes(replica);
  const auto container_bytes =
      static_cast<uint64_t>(static_cast<double>(live_bytes) / kMaxCompactedLiveFraction);
  const uint64_t writable_bytes = GetWritableBytes(statistics.capacity_bytes);
  return std::max(statistics.available_bytes,
                  writable_bytes - std::min(writable_bytes, container_bytes));
}

}  // namespace hivefs
