#include "client/push/pending_record.h"

#include <absl/container/flat_hash_map.h>

namespace hivefs {

bool PendingRecord::ChangesAnyInode(const std::set<InodeId>& inodes) const {
  return std::ranges::any_of(ListChangedInodes(payload),
                             [&](InodeId inode) { return inodes.contains(inode); });
}

void PendingRecord::DiscardChunks() {
  for (const auto& chunk : std::exchange(chunks, {})) {
    chunk->prepare_guard.reset();
    chunk->is_discarded = true;
  }
}

PendingRecord PendingRecord::CopyUnpushed() const {
  PendingRecord copy{.payload = payload, .payload_size = payload_size};
  for (const Extent& extent : ListWrittenExtents(payload.record.operation)) {
    copy.chunks.push_back(MakePendingChunk({extent.hash, extent.chunk_size}));
  }
  HIVEFS_CHECK(chunks.empty() || chunks.size() == copy.chunks.size());
  for (size_t index = 0; index < chunks.size(); ++index) {
    copy.chunks[index]->data = chunks[index]->data;
    copy.chunks[index]->location = chunks[index]->location;
  }
  return copy;
}

std::vector<PendingRecord> CopyRecordsAfter(const std::vector<PendingRecord>& records,
                                            Sequence watermark) {
  std::vector<PendingRecord> copies;
  for (const PendingRecord& record : records) {
    if (record.GetSequence() > watermark) copies.push_back(record.CopyUnpushed());
  }
  return copies;
}

Result<RecordsByShard> DecodeRecoveredRecords(const JournalRecovery& recovery,
                                              const ShardMap& map) {
  absl::flat_hash_map<ChunkHash, JournalChunkLocation> locations;
  for (const RecoveredChunk& chunk : recovery.chunks) locations[chunk.hash] = chunk.location;

  RecordsByShard records;
  for (const RecoveredRecord& recovered : recovery.records) {
    PendingRecord record{.payload = {{.sequence = recovered.sequence}, {recovered.inode}},
                         .position = recovered.position,
                         .payload_size = recovered.payload.size()};
    if (recovered.second_inode) record.payload.targets.push_back(recovered.second_inode);
    if (!recovered.is_damaged) record.payload = HIVEFS_TRY(DecodeRecordPayload(recovered.payload));
    for (const Extent& extent : ListWrittenExtents(record.payload.record.operation)) {
      PendingChunk& chunk =
          *record.chunks.emplace_back(MakePendingChunk({extent.hash, extent.chunk_size}));
      if (const auto found = locations.find(extent.hash); found != locations.end()) {
        chunk.location = found->second;
        record.position = std::min(record.position, found->second.position);
        record.byte_count += extent.chunk_size;
      } else {
        chunk.was_confirmed = recovery.damage.empty();
      }
    }
    records[map.GetMetadataShard(recovered.inode).id].push_back(std::move(record));
  }
  return records;
}

}  // namespace hivefs
