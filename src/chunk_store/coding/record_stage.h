#pragma once

#include <vector>

#include "chunk_store/attachment_store.h"
#include "protocol/chunk_records.h"

namespace hivefs {

// A member's side of the write path. It syncs the records that the leader sends, keeps them staged,
// and turns them into locations when their IndexRecordsCommand is applied.
class RecordStage {
 public:
  // Uses the keys of `staged` that have kBatchIdFlag. It starts with what a restart has recovered.
  RecordStage(ChunkShardContext& shard, StagedCopyMap& staged) : shard_(shard), staged_(staged) {}

  Task<Result<PutRecordsReply>> HandlePutRecords(PutRecordsRequest request);
  // Like HandlePutRecords, for records whose checksums this process has just computed.
  Task<Status> StageRecords(PutRecordsRequest request);
  void ApplyCommand(const IndexRecordsCommand& command);
  // Ends the staging of the batches below the fence. A record that this member lacks is installed,
  // as after a snapshot that covers its entry. The others become garbage.
  Task<> ReleaseFencedRecords();
  std::vector<StagedCopy> ListStagedRecords(const std::vector<ChunkHash>& hashes) const;

 private:
  // Installs and removes the best of `candidates`, the staged records of `hash`, if one is usable.
  void ApplyChunk(const ChunkHash& hash, const ChunkLayout& layout,
                  std::span<StagedCopy* const> candidates);
  void InstallIfLacking(const StagedCopy& record);

  ChunkShardContext& shard_;
  StagedCopyMap& staged_;
};

}  // namespace hivefs
