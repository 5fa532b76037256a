#pragma once

#include <memory>
#include <vector>

#include "chunk_store/coding/converter.h"
#include "chunk_store/coding/offer_checker.h"
#include "chunk_store/copy_reader.h"

namespace hivefs {

// The components that only the replica of an erasure-coded shard has: docs/erasure-coding.md.
class CodedShard {
 public:
  CodedShard(ChunkShardContext& shard, StagedCopyMap& staged, CopyReader& reader);

  RecordStage& GetStage() { return stage_; }
  BatchWriter& GetWriter() { return writer_; }
  OfferChecker& GetOfferChecker() { return offer_checker_; }
  ChunkConverter& GetConverter() { return converter_; }

 private:
  Task<Result<ReadChunksReply>> HandleGather(const Identity& caller, GatherRecordsRequest request);
  Task<Result<ConvertChunksReply>> HandleConvert();
  Task<> RunLeaderLoop();

  ChunkShardContext& shard_;
  CopyReader& reader_;
  RecordStage stage_;
  MemberMonitor members_{shard_, stage_};
  BatchWriter writer_{shard_, members_};
  OfferChecker offer_checker_{shard_, members_};
  ChunkConverter converter_{shard_, members_, writer_};
  std::vector<std::unique_ptr<HandlerRegistration>> handlers_;
  TaskScope scope_;
};

}  // namespace hivefs
