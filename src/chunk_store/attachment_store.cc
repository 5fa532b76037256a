#include "chunk_store/attachment_store.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

namespace hivefs {
namespace {

Result<StoreChunksCommand> DecodeStoreCommand(const Buffer& bytes) {
  ChunkCommand command = HIVEFS_TRY(Decode<ChunkCommand>(bytes));
  if (auto* store = std::get_if<StoreChunksCommand>(&command)) return std::move(*store);
  return MakeError(ErrorCode::kInvalidArgument, "chunk command {} has no attachment",
                   command.index());
}

absl::flat_hash_map<ChunkHash, ChunkLocation> MapLocations(const StagedCopyMap& staged,
                                                           uint64_t log_index) {
  absl::flat_hash_map<ChunkHash, ChunkLocation> locations;
  const auto copies = staged.find(log_index);
  if (copies == staged.end()) return locations;
  locations.reserve(copies->second.size());
  for (const StagedCopy& copy : copies->second) locations[copy.hash] = copy.location;
  return locations;
}

}  // namespace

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
  for (const StoredChunkHeader& header : store.chunks) {
    records.push_back({.shard = shard_.id,
                       .log_index = log_index,
                       .chunk = {.descriptor = header.descriptor,
                                 .compression = header.compression,
                                 .bytes = std::move(attachment[records.size()])},
                       .checksum = header.checksum});
  }
  const AppendedRecords appended =
      HIVEFS_CO_TRY(co_await shard_.node.ingest_writers.AppendRecords(std::move(records)));
  std::vector<StagedCopy>& copies = staged_[log_index];
  for (size_t index = 0; index < store.chunks.size(); ++index) {
    copies.push_back({.hash = store.chunks[index].descriptor.hash,
                      .location = appended.locations[index],
                      .pin = appended.pin});
  }
  ReleaseAppliedCopies();
  co_return Status();
}

Task<Result<BufferList>> ChunkAttachmentStore::LoadAttachment(uint64_t log_index, Buffer command) {
  const StoreChunksCommand store = HIVEFS_CO_TRY(DecodeStoreCommand(command));
  const auto locations = MapLocations(staged_, log_index);
  std::vector<ChunkLocation> copies;
  for (const StoredChunkHeader& header : store.chunks) {
    const auto location = locations.find(header.descriptor.hash);
    if (location == locations.end() || location->second.checksum != header.checksum) {
      co_return MakeError(ErrorCode::kNotFound, "entry {} of shard {} has no copy of chunk {}",
                          log_index, shard_.id, header.descriptor.hash.ToHex());
    }
    copies.push_back(location->second);
  }
  BufferList attachment;
  for (Result<Buffer>& bytes : co_await shard_.node.containers.ReadCopies(std::move(copies))) {
    if (!bytes.ok()) co_return bytes.status();
    attachment.push_back(*std::move(bytes));
  }
  co_return attachment;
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
  const std::vector<bool> is_new = shard_.index.StoreChunks(command);
  const auto locations = MapLocations(staged_, log_index);
  for (size_t index = 0; index < command.chunks.size(); ++index) {
    const ChunkHash& hash = command.chunks[index].descriptor.hash;
    const auto location = locations.find(hash);
    if (location == locations.end()) {
      if (!shard_.copies.FindLocation(hash)) shard_.HandleAbsentChunk(hash);
    } else if (is_new[index]) {
      shard_.copies.PutNewLocation(hash, location->second);
    } else {
      shard_.copies.PutLocation(hash, location->second);  // The old copy may be damaged.
    }
  }
  staged_.erase(log_index);
}

void ChunkAttachmentStore::ReleaseAppliedCopies() {
  ReleaseCopies(staged_.begin(), staged_.upper_bound(shard_.replica.GetAppliedIndex()));
}

void ChunkAttachmentStore::ReleaseTruncatedCopies() {
  ReleaseCopies(staged_.upper_bound(shard_.replica.GetLastIndex()), staged_.end());
}

void ChunkAttachmentStore::ReleaseCopies(StagedCopyMap::iterator begin,
                                         StagedCopyMap::iterator end) {
  for (auto copies = begin; copies != end; ++copies) {
    for (const StagedCopy& copy : copies->second) {
      if (!shard_.copies.FindLocation(copy.hash) && shard_.index.GetEntry(copy.hash).size != 0) {
        shard_.copies.PutLocation(copy.hash, copy.location);
      }
    }
  }
  staged_.erase(begin, end);
}

}  // namespace hivefs
