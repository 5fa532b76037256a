#pragma once

#include <absl/container/flat_hash_set.h>

#include <optional>
#include <vector>

#include "async/notifier.h"
#include "chunk_store/attachment_store.h"

namespace hivefs {

struct LocatedChunk {
  EncodedChunk chunk;
  ChunkLocation location;
};

struct RequestedCopy {
  ChunkHash hash;
  std::optional<ChunkLocation> location;
};

// True if a read has failed because the replica has no copy.
bool IsAbsenceError(const Status& status);

// Reads the copies of one replica. A copy that fails a check joins the repair queue.
class CopyReader {
 public:
  CopyReader(ChunkShardContext& shard, const ChunkAttachmentStore& attachments);

  // Bypasses the cache. A result is kNotFound if the replica has no copy.
  Task<std::vector<Result<LocatedChunk>>> ReadCopies(const std::vector<ChunkHash>& hashes,
                                                     bool verifies_hashes);
  // As ReadCopies, at the given locations. A fragment has only its checksum verified.
  Task<std::vector<Result<LocatedChunk>>> ReadRequestedCopies(std::vector<RequestedCopy> copies,
                                                              bool verifies_hashes);
  // Reads one copy by itself, and follows it if compaction moves it.
  Task<Result<LocatedChunk>> ReadSingleCopy(RequestedCopy copy, bool verifies_hash);

  // Reads the copies and checks their checksums, so that each damaged one is in the repair queue.
  // It takes the read credits of `caller_name`.
  Task<Status> VerifyCopies(std::string caller_name, std::vector<ChunkHash> hashes);

  Task<Result<ReadChunksReply>> HandleRead(const Identity& caller, ReadChunksRequest request);
  Task<Result<LocateChunksReply>> HandleLocate(LocateChunksRequest request);

 private:
  // Uses `bytes`, from a merged read, unless they are an error.
  Task<Result<LocatedChunk>> CompleteMergedRead(RequestedCopy copy, Result<Buffer> bytes,
                                                bool verifies_hash);
  Task<Result<LocatedChunk>> CheckCopy(ChunkHash hash, ChunkLocation location, Result<Buffer> bytes,
                                       bool verifies_hash);
  // See ReadChunksRequest::avoided_positions.
  bool IsCopySentByOtherMember(const ChunkHash& hash, uint32_t avoided_positions);
  Task<> PrefetchUncachedLocations(std::vector<ChunkHash> hashes);
  void ReportDamage(const ChunkHash& hash, const Status& error);

  ChunkShardContext& shard_;
  const ChunkAttachmentStore& attachments_;
  TimePoint next_warning_time_;
  absl::flat_hash_set<ChunkHash> loading_hashes_;  // HandleRead is reading them from disk.
  Notifier loaded_;
};

}  // namespace hivefs
