#pragma once

#include <optional>
#include <vector>

#include "async/semaphore.h"
#include "chunk_store/attachment_store.h"

namespace hivefs {

struct LocatedChunk {
  EncodedChunk chunk;
  ChunkLocation location;
};

// Reads and audits the copies of one replica. A copy that fails a check joins the repair queue.
class CopyReader {
 public:
  CopyReader(ChunkShardContext& shard, const ChunkAttachmentStore& attachments);

  // Bypasses the cache. A result is kNotFound if the replica has no copy.
  Task<std::vector<Result<LocatedChunk>>> ReadCopies(const std::vector<ChunkHash>& hashes,
                                                     bool verifies_hashes);

  Task<Result<ReadChunksReply>> HandleRead(const Identity& caller, ReadChunksRequest request);
  Task<Result<LocateChunksReply>> HandleLocate(LocateChunksRequest request);
  Task<Result<ListReplicaRecordsReply>> HandleListRecords(ListReplicaRecordsRequest request);

 private:
  struct RequestedCopy {
    ChunkHash hash;
    std::optional<ChunkLocation> location;
  };

  Task<std::vector<Result<LocatedChunk>>> ReadRequestedCopies(std::vector<RequestedCopy> copies,
                                                              bool verifies_hashes);
  // Reads one copy by itself, and follows it if compaction moves it.
  Task<Result<LocatedChunk>> ReadSingleCopy(RequestedCopy copy, bool verifies_hash);
  // Uses `bytes`, from a merged read, unless they are an error.
  Task<Result<LocatedChunk>> CompleteMergedRead(RequestedCopy copy, Result<Buffer> bytes,
                                                bool verifies_hash);
  Task<Result<LocatedChunk>> CheckCopy(ChunkHash hash, ChunkLocation location, Result<Buffer> bytes,
                                       bool verifies_hash);
  Future<> PrefetchUncachedLocations(std::vector<ChunkHash> hashes);
  Task<Status> AuditCopy(ChunkHash hash, ChunkLocation location, bool is_deep);
  Task<Status> CheckRecordHeader(ChunkHash hash, ChunkLocation location);
  void ReportDamage(const ChunkHash& hash, const Status& error);

  ChunkShardContext& shard_;
  const ChunkAttachmentStore& attachments_;

  Semaphore audit_slots_;
  TimePoint next_warning_time_;
};

}  // namespace hivefs
