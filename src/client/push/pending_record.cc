#include "client/push/pending_record.h"

#include <absl/container/flat_hash_map.h>

namespace hivefs {

Result<RecordsByShard> DecodeRecoveredRecords(const JournalRecovery& recovery,
                                              const ShardMap& map) {
  absl::flat_hash_map<ChunkHash, JournalChunkLocation> locations;
  for (const RecoveredChunk& chunk : recovery.chunks) locations[chunk.hash] = chunk.location;

  RecordsByShard records;
  for (const RecoveredRecord& recovered : recovery.records) {
    PendingRecord record{.payload = {{.sequence = recovered.sequence}, {recovered.inode}},
                         .position = recovered.position,
                         .payload_size = recovered.payload.size()};
    if (!recovered.is_damaged) record.payload = HIVEFS_TRY(DecodeRecordPayload(recovered.payload));
    for (const Extent& extent : ListWrittenExtents(record.payload.record.operation)) {
      PendingChunk& chunk =
          *record.chunks.emplace_back(MakePendingChunk({extent.hash, extent.chunk_size}));
      if (const auto found = locations.find(extent.hash); found != locations.end()) {
        chunk.location = found->second;
        record.position = std::min(record.position, found->second.position);
        record.byte_count += extent.chunk_size;
      }
    }
    records[map.GetMetadataShard(recovered.inode).id].push_back(std::move(record));
  }
  return records;
}

}  // namespace hivefs
