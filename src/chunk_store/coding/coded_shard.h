#pragma once

#include <memory>
#include <vector>

#include "chunk_store/coding/converter.h"
#include "chunk_store/coding/offer_checker.h"
#include "chunk_store/copy_reader.h"

namespace hivefs {

// The components that only an erasure-coded shard uses: docs/development/erasure-coding.md. A
// replicated shard has them too, because its pool can get a code at any time.
class CodedShard {
 public:
  CodedShard(ChunkShardContext& shard, StagedCopyMap& staged, CopyReader& reader);

  RecordStage& GetStage() { return stage_; }
  BatchWriter& GetWriter() { return writer_; }
  OfferChecker& GetOfferChecker() { return offer_checker_; }
  ChunkConverter& GetConverter() { return converter_; }
  // Starts the leader's background work, unless it is running.
  void StartLeaderLoop();
  // As CopyReader::HandleRead, but a host that does not know the erasure code gets whole chunks.
  Task<Result<ReadChunksReply>> HandleRead(const Identity& caller, ReadChunksRequest request);

 private:
  Task<Result<ReadChunksReply>> ReadWholeChunks(const Identity& caller, ReadChunksRequest request);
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
  ChunkFetcher fetcher_{shard_.node.environment, shard_.node.router};
  std::vector<std::unique_ptr<HandlerRegistration>> handlers_;
  TaskScope scope_;
};

}  // namespace hivefs
