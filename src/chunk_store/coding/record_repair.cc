#include "chunk_store/coding/record_repair.h"

#include "chunk_store/coding/record_census.h"

namespace hivefs {

Task<std::vector<ChunkHash>> ResolveUnassignedRecords(ChunkShardContext& shard,
                                                      std::vector<ChunkHash> hashes) {
  const ErasureCode code = GetErasureCode(*shard.node.router.GetShardMap());
  std::vector<ChunkHash> replaceable;
  std::vector<RecordQuorum> quorums;
  std::vector<std::pair<ChunkLocation, ChunkLayout>> examined;
  for (const ChunkHash& hash : hashes) {
    const std::optional<ChunkLocation> location = shard.copies.FindLocation(hash);
    const Extension<ChunkLayout> layout = shard.index.ReadEntry(hash).layout;
    if (!location || !layout) continue;
    if (!shard.GetAssignment(hash).has_record) {
      quorums.push_back({hash, CountAssignedRecords(code, *layout)});
    } else if (IsRecordOfLayout(*layout, location->fragment)) {
      // This fragment belongs to another position, whose member may lack it. So the chunk must be
      // readable from the new fragment and those that the other members confirm.
      quorums.push_back({hash, code.data_count - 1});
    } else {
      replaceable.push_back(hash);
      continue;
    }
    examined.emplace_back(*location, *layout);
  }
  if (quorums.empty()) co_return replaceable;
  const std::vector<bool> is_confirmed =
      co_await ConfirmRecords(shard, quorums, /*verifies_records=*/true);
  for (size_t index = 0; index < quorums.size(); ++index) {
    const ChunkHash& hash = quorums[index].hash;
    if (!is_confirmed[index] || shard.copies.FindLocation(hash) != examined[index].first ||
        shard.index.ReadEntry(hash).layout != examined[index].second) {
      continue;
    }
    if (shard.GetAssignment(hash).has_record) {
      replaceable.push_back(hash);
    } else {
      shard.copies.EraseChunk(hash);
    }
  }
  co_return replaceable;
}

Task<std::vector<bool>> ConfirmReadableChunks(ChunkShardContext& shard,
                                              std::vector<ChunkHash> hashes) {
  const ErasureCode code = GetErasureCode(*shard.node.router.GetShardMap());
  std::vector<RecordQuorum> quorums;
  quorums.reserve(hashes.size());
  for (const ChunkHash& hash : hashes) {
    const ChunkLayout layout = shard.index.ReadEntry(hash).layout.value_or(ChunkLayout());
    quorums.push_back({hash, CountRequiredRecords(code, layout)});
  }
  return ConfirmRecords(shard, std::move(quorums), /*verifies_records=*/true);
}

}  // namespace hivefs
