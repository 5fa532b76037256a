#include "chunk_store/coding/orphan_records.h"

#include <set>

#include "chunk_store/coding/record_census.h"
#include "chunk_store/coding/record_repair.h"
#include "chunk_store/stored_rows.h"

namespace hivefs {
namespace {

std::string MakeOrphanKey(const ScannedRecord& record) {
  return MakeKey(kOrphanTag, record.hash, record.location.container, record.location.offset);
}

bool HasOrphanRecords(ChunkShardContext& shard) {
  bool has_row = false;
  shard.replica.GetLocalStore().Scan(MakeKey(kOrphanTag), GetPrefixEnd(MakeKey(kOrphanTag)),
                                     [&](std::string_view /*key*/, std::string_view /*value*/) {
                                       has_row = true;
                                       return false;
                                     });
  return has_row;
}

// A record is normally unassigned because its batch was abandoned or its chunk converted. It is an
// orphan unless the assigned records prove that.
Task<std::set<ChunkHash>> SelectOrphanHashes(ChunkShardContext& shard,
                                             std::span<const ScannedRecord> records,
                                             std::span<const ChunkIndexEntry> entries) {
  const ErasureCode code = GetErasureCode(*shard.node.router.GetShardMap());
  std::set<ChunkHash> hashes;
  std::vector<RecordQuorum> quorums;
  for (auto entry = entries.begin(); const ScannedRecord& record : records) {
    const Extension<ChunkLayout> layout = shard.GetLayout(*entry);
    if (!layout && entry->reference_count != 0) hashes.insert(record.hash);
    ++entry;
    if (!layout) continue;
    const std::optional<RecordAssignment> assignment = shard.FindAssignment(record.hash, *layout);
    const Extension<FragmentId>& fragment = record.location.fragment;
    if (assignment ? !assignment->Matches(fragment) : !IsRecordOfLayout(*layout, fragment))
      quorums.push_back({record.hash, CountRequiredRecords(code, *layout)});
  }
  const std::vector<bool> is_readable =
      co_await ConfirmRecords(shard, quorums, /*verifies_records=*/true);
  for (size_t index = 0; index < quorums.size(); ++index) {
    if (!is_readable[index]) hashes.insert(quorums[index].hash);
  }
  co_return hashes;
}

// The members confirm no record of a chunk that GC has deleted since its entry was read. Storing
// that chunk again would leave garbage, and its fragments would keep their container. A chunk that
// had references stays, because the leader may have lost its index since.
Task<Status> OmitDeletedChunks(ChunkShardContext& shard, std::span<const ScannedRecord> records,
                               std::span<const ChunkIndexEntry> entries,
                               std::set<ChunkHash>& hashes) {
  constexpr Duration kLookupTimeout = 5s;
  LookupChunksRequest request;
  for (size_t index = 0; index < records.size(); ++index) {
    if (entries[index].reference_count == 0 && hashes.contains(records[index].hash))
      request.hashes.push_back(records[index].hash);
  }
  if (request.hashes.empty()) co_return Status();
  const LookupChunksReply reply =
      HIVEFS_CO_TRY(co_await shard.node.router.Call(shard.id, request, GetTime() + kLookupTimeout));
  for (size_t index = 0; index < std::min(reply.entries.size(), request.hashes.size()); ++index) {
    const ChunkIndexEntry& entry = reply.entries[index];
    if (entry.size == 0 && entry.reference_count == 0) hashes.erase(request.hashes[index]);
  }
  co_return Status();
}

}  // namespace

Task<Result<uint64_t>> RecoverOrphanRecords(ChunkShardContext& shard,
                                            std::span<const ScannedRecord> records,
                                            std::span<const ChunkIndexEntry> entries) {
  shard.RefreshPlacement();
  std::set<ChunkHash> hashes = co_await SelectOrphanHashes(shard, records, entries);
  HIVEFS_CO_TRY(co_await OmitDeletedChunks(shard, records, entries, hashes));
  const uint64_t orphan_count = hashes.size();
  if (orphan_count == 0 && !HasOrphanRecords(shard)) co_return 0;
  ShardStore& store = shard.replica.GetLocalStore();
  for (const ScannedRecord& record : records) {
    if (hashes.contains(record.hash))
      store.Put(MakeOrphanKey(record), EncodeToString(record.location));
  }
  HIVEFS_CO_TRY(co_await StoreDecodableChunks(shard, hashes));
  for (const ScannedRecord& record : records) {
    if (!hashes.contains(record.hash)) store.Delete(MakeOrphanKey(record));
  }
  if (hashes.empty()) co_return orphan_count;
  co_return MakeError(ErrorCode::kConflict,
                      "the other nodes have not found enough fragments of chunk {} so far",
                      hashes.begin()->ToHex());
}

std::vector<RequestedCopy> ListOrphanRecords(ChunkShardContext& shard,
                                             const std::vector<ChunkHash>& hashes) {
  std::vector<RequestedCopy> records;
  if (!HasOrphanRecords(shard)) return records;
  for (const ChunkHash& hash : hashes) {
    const std::string prefix = MakeKey(kOrphanTag, hash);
    shard.replica.GetLocalStore().Scan(prefix, GetPrefixEnd(prefix),
                                       [&](std::string_view /*key*/, std::string_view value) {
                                         records.push_back({hash, *Decode<ChunkLocation>(value)});
                                         return true;
                                       });
  }
  return records;
}

}  // namespace hivefs
