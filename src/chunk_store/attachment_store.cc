#include "chunk_store/attachment_store.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "base/key.h"
#include "protocol/voter_roles.h"

namespace hivefs {
namespace {

constexpr char kUnreadableTag = 'd';

struct UnreadableMark {
  uint64_t log_index = 0;
  ChunkLocation location;

  std::string GetKey() const {
    return MakeKey(kUnreadableTag, location.container, location.offset);
  }
};

Result<StoreChunksCommand> DecodeStoreCommand(const Buffer& bytes) {
  ChunkCommand command = HIVEFS_TRY(Decode<ChunkCommand>(bytes));
  if (auto* store = std::get_if<StoreChunksCommand>(&command)) return std::move(*store);
  return MakeError(ErrorCode::kInvalidArgument, "chunk command {} has no attachment",
                   command.index());
}

// The pointers are valid until `staged` changes.
absl::flat_hash_map<ChunkHash, const StagedCopy*> MapStagedCopies(const StagedCopyMap& staged,
                                                                  uint64_t log_index) {
  absl::flat_hash_map<ChunkHash, const StagedCopy*> copies_by_hash;
  const auto copies = staged.find(log_index);
  if (copies == staged.end()) return copies_by_hash;
  copies_by_hash.reserve(copies->second.size());
  for (const StagedCopy& copy : copies->second) copies_by_hash[copy.hash] = &copy;
  return copies_by_hash;
}

}  // namespace

ChunkAttachmentStore::ChunkAttachmentStore(ChunkShardContext& shard, StagedCopyMap& staged)
    : shard_(shard), staged_(staged) {
  ShardStore& store = shard_.replica.GetLocalStore();
  std::vector<UnreadableMark> marks;
  store.Scan(MakeKey(kUnreadableTag), GetPrefixEnd(MakeKey(kUnreadableTag)),
             [&](std::string_view /*key*/, std::string_view value) {
               marks.push_back(*Decode<UnreadableMark>(value));
               return true;
             });
  for (const UnreadableMark& mark : marks) {
    store.Delete(mark.GetKey());
    MarkUnreadable(mark.log_index, mark.location);
  }
}

Task<Status> ChunkAttachmentStore::PersistAttachment(uint64_t log_index, Buffer command,
                                                     BufferList attachment) {
  const StoreChunksCommand store = HIVEFS_CO_TRY(DecodeStoreCommand(command));
  if (attachment.size() != store.chunks.size() || attachment.size() > kMaxRequestChunkCount) {
    co_return MakeError(ErrorCode::kInvalidArgument, "{} attachment segments for {} chunks",
                        attachment.size(), store.chunks.size());
  }
  // A chunk that is held already is written too: an earlier entry may still delete that copy.
  std::vector<ContainerRecord> records;
  records.reserve(attachment.size());
  std::vector<ChunkHash> hashes;
  for (size_t index = 0; index < attachment.size(); ++index) {
    if (attachment[index].empty()) continue;
    const StoredChunkHeader& header = store.chunks[index];
    hashes.push_back(header.descriptor.hash);
    records.push_back({.shard = shard_.id,
                       .log_index = log_index,
                       .chunk = {.descriptor = header.descriptor,
                                 .compression = header.compression,
                                 .bytes = std::move(attachment[index])},
                       .checksum = header.checksum});
  }
  if (records.empty()) co_return Status();
  ContainerWriterSet& writers =
      shard_.IsHolder() ? shard_.node.ingest_writers : shard_.node.surplus_writers;
  const AppendedRecords appended =
      HIVEFS_CO_TRY(co_await writers.AppendRecords(std::move(records)));
  std::vector<StagedCopy>& copies = staged_[log_index];
  for (size_t index = 0; index < hashes.size(); ++index) {
    copies.push_back(
        {.hash = hashes[index], .location = appended.locations[index], .pin = appended.pin});
  }
  if (log_index <= shard_.replica.GetAppliedIndex()) ReleaseCopies(log_index);
  co_return Status();
}

Task<Result<BufferList>> ChunkAttachmentStore::LoadAttachment(uint64_t log_index, Buffer command) {
  const StoreChunksCommand store = HIVEFS_CO_TRY(DecodeStoreCommand(command));
  const auto staged_copies = MapStagedCopies(staged_, log_index);
  std::vector<size_t> indexes;
  std::vector<ChunkLocation> copies;
  for (size_t index = 0; index < store.chunks.size(); ++index) {
    const StoredChunkHeader& header = store.chunks[index];
    const auto copy = staged_copies.find(header.descriptor.hash);
    if (copy == staged_copies.end() || copy->second->location.checksum != header.checksum) continue;
    indexes.push_back(index);
    copies.push_back(copy->second->location);
  }
  std::vector<Result<Buffer>> reads = co_await shard_.node.containers.ReadCopies(copies);
  BufferList attachment(store.chunks.size());
  for (size_t position = 0; position < reads.size(); ++position) {
    if (reads[position].ok()) {
      attachment[indexes[position]] = *std::move(reads[position]);
    } else {
      MarkUnreadable(log_index, copies[position]);
    }
  }
  // The entry may commit without these bytes, and a restart may then apply it again.
  if (!std::ranges::all_of(reads, &Result<Buffer>::ok)) co_await shard_.replica.FlushStores();
  co_return attachment;
}

void ChunkAttachmentStore::MarkUnreadable(uint64_t log_index, const ChunkLocation& location) {
  const auto copies = staged_.find(log_index);
  if (copies == staged_.end()) return;
  shard_.node.AddToCounter(&ChunkStoreCounters::damaged_count, 1);
  const UnreadableMark mark{log_index, location};
  for (StagedCopy& copy : copies->second) {
    if (copy.location != location) continue;
    copy.is_unreadable = true;
    shard_.replica.GetLocalStore().Put(mark.GetKey(), EncodeToString(mark));
  }
}

void ChunkAttachmentStore::DeleteUnreadableMark(uint64_t log_index, const StagedCopy& copy) {
  if (copy.is_unreadable)
    shard_.replica.GetLocalStore().Delete(UnreadableMark{log_index, copy.location}.GetKey());
}

std::map<ChunkHash, ChunkLocation> ChunkAttachmentStore::FindStagedCopies(
    const std::vector<ChunkHash>& hashes) const {
  const absl::flat_hash_set<ChunkHash> requested(hashes.begin(), hashes.end());
  std::map<ChunkHash, ChunkLocation> locations;
  for (const auto& [log_index, copies] : staged_) {
    for (const StagedCopy& copy : copies) {
      if (requested.contains(copy.hash)) locations[copy.hash] = copy.location;
    }
  }
  return locations;
}

void ChunkAttachmentStore::ApplyCommand(uint64_t log_index, const StoreChunksCommand& command) {
  const bool is_holder = shard_.IsHolder();
  const std::vector<bool> is_new = shard_.index.StoreChunks(command);
  const auto staged_copies = MapStagedCopies(staged_, log_index);
  for (size_t index = 0; index < command.chunks.size(); ++index) {
    const ChunkHash& hash = command.chunks[index].descriptor.hash;
    const auto copy = staged_copies.find(hash);
    if (copy == staged_copies.end()) {
      // Only a snapshot leaves locations and repairs of chunks that are not indexed.
      if (is_new[index] && is_holder && !shard_.copies.NeedsReconciliation()) {
        shard_.copies.EnqueueNewRepair(hash);
        if (shard_.GetShardInfo().nodes.size() > kReplaceableBaseVoterCount)
          shard_.node.bypass_time = GetTime();
      } else if (shard_.copies.NeedsRepair(hash)) {
        shard_.copies.ResetVerdicts();  // The replicas that got the attachment have a copy now.
      } else if (!shard_.copies.FindLocation(hash)) {
        shard_.HandleAbsentChunk(hash);
      }
    } else if (copy->second->is_unreadable ||
               !shard_.node.containers.IsAvailable(copy->second->location.container)) {
      InstallIfAbsent(*copy->second);
    } else if (is_new[index]) {
      shard_.copies.PutNewLocation(hash, copy->second->location);
    } else {
      shard_.copies.PutLocation(hash, copy->second->location);  // The old copy may be damaged.
    }
  }
  if (const auto copies = staged_.extract(log_index)) {
    for (const StagedCopy& copy : copies.mapped()) DeleteUnreadableMark(log_index, copy);
  }
}

Task<> ChunkAttachmentStore::ReleaseAppliedCopies() {
  const CopyTable& table = shard_.copies;
  while (!staged_.empty() && staged_.begin()->first <= shard_.replica.GetAppliedIndex()) {
    const uint64_t log_index = staged_.begin()->first;
    if (table.HoldsAllIndexedChunks()) {  // The usual case after a restart.
      staged_.erase(log_index);
      continue;
    }
    std::vector<ChunkHash> hashes;
    for (const StagedCopy& copy : staged_.begin()->second) hashes.push_back(copy.hash);
    if (table.NeedsReconciliation() || table.IsSparse()) co_await table.PrefetchLocations(hashes);
    ReleaseCopies(log_index);
    co_await YieldToLoop();
  }
}

void ChunkAttachmentStore::ReleaseTruncatedCopies() {
  const auto find_truncated_entry = [&] {
    return staged_.upper_bound(shard_.replica.GetLastIndex());
  };
  for (auto entry = find_truncated_entry(); entry != staged_.end() && entry->first < kBatchIdFlag;
       entry = find_truncated_entry()) {
    ReleaseCopies(entry->first);
  }
}

void ChunkAttachmentStore::ReleaseCopies(uint64_t log_index) {
  for (const StagedCopy& copy : staged_[log_index]) {
    if (!shard_.copies.HoldsIndexedChunk(copy.hash)) InstallIfAbsent(copy);
  }
  staged_.erase(log_index);
}

void ChunkAttachmentStore::InstallIfAbsent(const StagedCopy& copy) {
  if (shard_.copies.FindLocation(copy.hash) || shard_.index.GetEntry(copy.hash).size == 0) return;
  shard_.copies.PutLocation(copy.hash, copy.location);
  // The chunk may have been converted to fragments since this copy was staged.
  if (copy.is_unreadable || shard_.index.ReadEntry(copy.hash).layout)
    shard_.copies.EnqueueRepair(copy.hash);
}

}  // namespace hivefs
