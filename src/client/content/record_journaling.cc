#include "client/content/record_journaling.h"

#include <absl/container/flat_hash_map.h>

#include "client/push/record_payload.h"

namespace hivefs {
namespace {

constexpr uint64_t kMaxEncodedExtentBytes = 64;
constexpr uint64_t kMaxEncodedRangeBytes = 32;
constexpr uint64_t kEmptyWriteCost = Journal::GetAppendCost(512);

bool NeedsJournaling(const PendingChunk& chunk) {
  return chunk.state == PendingChunkState::kPushing && !chunk.location && !chunk.data.empty();
}

uint64_t GetExtentCost(const PendingChunk& chunk) {
  return kMaxEncodedExtentBytes +
         (NeedsJournaling(chunk) ? Journal::GetAppendCost(chunk.descriptor.size) : 0);
}

}  // namespace

uint64_t GetJournalCost(const StagedRecord& record) {
  const auto* write = std::get_if<WriteOperation>(&record.operation);
  if (write == nullptr) return Journal::GetAppendCost(GetMaxPayloadSize(record.operation));
  uint64_t cost = kEmptyWriteCost + (kMaxEncodedRangeBytes * write->ranges.size());
  for (const auto& chunk : record.chunks) cost += GetExtentCost(*chunk);
  return cost;
}

std::vector<StagedRecord> DivideRecord(StagedRecord record, uint64_t max_cost) {
  std::vector<StagedRecord> parts;
  const auto* whole = std::get_if<WriteOperation>(&record.operation);
  if (whole == nullptr || GetJournalCost(record) <= max_cost) {
    parts.push_back(std::move(record));
    return parts;
  }
  uint64_t part_cost = max_cost;
  const auto add_range = [&](RangeUpdate range, const std::shared_ptr<PendingChunk>& chunk) {
    const uint64_t cost = kMaxEncodedRangeBytes + (chunk ? GetExtentCost(*chunk) : 0);
    if (part_cost + cost > max_cost) {
      part_cost = kEmptyWriteCost;
      parts.push_back(
          {.operation =
               WriteOperation{
                   whole->inode, {}, 0, whole->time, whole->needs_rechunk, /*max_visible_size=*/0},
           .serial = record.serial,
           .is_partial = true});
    }
    part_cost += cost;
    auto& write = std::get<WriteOperation>(parts.back().operation);
    // Adjacent ranges are joined again, since the hive rewrites a page of the map for each.
    if (write.ranges.empty() || write.min_size != range.offset)
      write.ranges.push_back({range.offset});
    write.min_size = range.offset + range.length;
    write.ranges.back().length += range.length;
    std::ranges::copy(range.extents, std::back_inserter(write.ranges.back().extents));
    if (chunk) parts.back().chunks.push_back(chunk);
  };
  size_t chunk_index = 0;
  for (const RangeUpdate& range : whole->ranges) {
    uint64_t offset = range.offset;
    for (const Extent& extent : range.extents) {
      add_range({offset, extent.GetEnd() - offset, {extent}}, record.chunks[chunk_index++]);
      offset = extent.GetEnd();
    }
    const uint64_t end = range.offset + range.length;
    if (offset < end) add_range({offset, end - offset}, nullptr);
  }
  std::get<WriteOperation>(parts.back().operation).max_visible_size = whole->max_visible_size;
  parts.back().is_partial = false;
  parts.back().backlog_bytes = record.backlog_bytes;
  return parts;
}

void AppendUnconfirmedChunks(Journal& journal, WriteThrottle& throttle,
                             JournalReservation& reservation, const StagedRecord& record) {
  absl::flat_hash_map<ChunkHash, JournalChunkLocation> locations;
  // One chunk keeps the buffer of a whole write alive, so all chunks count.
  uint64_t memory_bytes = 0;
  for (const auto& chunk : record.chunks) memory_bytes += chunk->descriptor.size;
  const std::shared_ptr<void> memory_guard =
      throttle.RetainMemory(std::max(memory_bytes, record.backlog_bytes));
  for (const auto& chunk : record.chunks) {
    if (!NeedsJournaling(*chunk)) continue;
    const ChunkHash& hash = chunk->descriptor.hash;
    const auto [entry, is_new] = locations.try_emplace(hash);
    if (is_new) entry->second = journal.AppendChunk(reservation, hash, chunk->data);
    chunk->location = entry->second;
    chunk->memory_guard = memory_guard;
    if (!memory_guard) chunk->data.clear();
  }
}

}  // namespace hivefs
