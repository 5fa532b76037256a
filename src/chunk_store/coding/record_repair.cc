#include "chunk_store/coding/record_repair.h"

#include "chunk_store/coding/record_census.h"
#include "chunk_store/stored_rows.h"
#include "transfer/chunk_fetcher.h"

namespace hivefs {

Task<std::vector<ChunkHash>> ResolveUnassignedRecords(ChunkShardContext& shard,
                                                      std::vector<ChunkHash> hashes) {
  const ErasureCode code = GetErasureCode(*shard.node.router.GetShardMap());
  std::vector<ChunkHash> replaceable;
  std::vector<RecordQuorum> quorums;
  std::vector<std::pair<ChunkLocation, ChunkLayout>> examined;
  for (const ChunkHash& hash : hashes) {
    const std::optional<ChunkLocation> location = shard.copies.FindLocation(hash);
    const Extension<ChunkLayout> layout = shard.FindLayout(hash);
    // A replicated shard has fragments only from an abandoned history.
    if (location && !shard.is_coded) replaceable.push_back(hash);
    if (!location || !layout || !shard.is_coded) continue;
    if (!shard.GetAssignment(hash).has_record) {
      quorums.push_back({hash, CountAssignedRecords(code, *layout)});
    } else if (IsRecordOfLayout(*layout, location->fragment)) {
      // This fragment belongs to another position, whose member may lack it. So the chunk must be
      // readable from the other members alone, and the new fragment is then a spare one.
      quorums.push_back({hash, code.data_count});
    } else {
      replaceable.push_back(hash);
      continue;
    }
    examined.emplace_back(*location, *layout);
  }
  if (quorums.empty()) co_return replaceable;
  const std::vector<bool> is_confirmed =
      co_await ConfirmRecords(shard, quorums, /*verifies_records=*/true);
  std::set<ChunkHash> rewritten;
  for (size_t index = 0; index < quorums.size(); ++index) {
    const ChunkHash& hash = quorums[index].hash;
    if (shard.copies.FindLocation(hash) != examined[index].first ||
        shard.FindLayout(hash) != examined[index].second) {
      continue;
    }
    if (shard.GetAssignment(hash).has_record) {
      if (is_confirmed[index]) {
        replaceable.push_back(hash);
      } else {
        rewritten.insert(hash);
      }
    } else if (is_confirmed[index]) {
      shard.copies.EraseChunk(hash);
    }
  }
  // Members that have exchanged their positions would otherwise wait for each other.
  std::ignore = co_await StoreDecodableChunks(shard, rewritten);
  co_return replaceable;
}

Task<Status> StoreDecodableChunks(ChunkShardContext& shard, std::set<ChunkHash>& hashes) {
  constexpr Duration kRewriteTimeout = 20s;
  ChunkFetcher fetcher(shard.node.environment, shard.node.router);
  const std::vector<ChunkHash> all_hashes(hashes.begin(), hashes.end());
  for (const auto& batch : SplitHashes(all_hashes, kMaxRequestChunkBytes / kMaxChunkSize)) {
    UploadRequest upload;
    for (Result<EncodedChunk>& chunk :
         co_await fetcher.ReadEncodedChunks(batch, GetTime() + kRewriteTimeout)) {
      if (chunk.ok()) upload.chunks.push_back(*std::move(chunk));
    }
    if (upload.chunks.empty()) continue;
    HIVEFS_CO_TRY(co_await shard.node.router.Call(shard.id, upload, GetTime() + kRewriteTimeout));
    for (const EncodedChunk& chunk : upload.chunks) hashes.erase(chunk.descriptor.hash);
  }
  co_return Status();
}

Task<std::vector<bool>> ConfirmReadableChunks(ChunkShardContext& shard,
                                              std::vector<ChunkHash> hashes) {
  const ErasureCode code = GetErasureCode(*shard.node.router.GetShardMap());
  std::vector<RecordQuorum> quorums;
  quorums.reserve(hashes.size());
  for (const ChunkHash& hash : hashes) {
    const ChunkLayout layout = shard.FindLayout(hash).value_or(ChunkLayout());
    quorums.push_back({hash, CountRequiredRecords(code, layout)});
  }
  return ConfirmRecords(shard, std::move(quorums), /*verifies_records=*/true);
}

}  // namespace hivefs
