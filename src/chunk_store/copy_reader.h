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

  // Bypasses the cache. Fails with kNotFound if the replica has no copy.
  Task<Result<LocatedChunk>> ReadCopy(ChunkHash hash, bool verifies_hash);
  Task<std::vector<Result<LocatedChunk>>> ReadCopies(const std::vector<ChunkHash>& hashes,
                                                     bool verifies_hashes);

  Task<Result<ReadChunksReply>> HandleRead(ReadChunksRequest request);
  Task<Result<LocateChunksReply>> HandleLocate(LocateChunksRequest request);
  Task<Result<ListReplicaRecordsReply>> HandleListRecords(ListReplicaRecordsRequest request);

 private:
  Task<Result<LocatedChunk>> ReadLocatedCopy(ChunkHash hash, std::optional<ChunkLocation> location,
                                             bool verifies_hash);
  Task<Result<EncodedChunk>> ReadLocation(ChunkHash hash, ChunkLocation location,
                                          bool verifies_hash);
  Task<Status> AuditCopy(ChunkHash hash, ChunkLocation location, bool is_deep);
  Task<Status> CheckRecordHeader(ChunkHash hash, ChunkLocation location);
  void ReportDamage(const ChunkHash& hash, const Status& error);

  ChunkShardContext& shard_;
  const ChunkAttachmentStore& attachments_;
  Semaphore read_slots_;
  Semaphore audit_slots_;
  TimePoint next_warning_time_;
};

}  // namespace hivefs
