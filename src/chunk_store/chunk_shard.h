#pragma once

#include <memory>
#include <vector>

#include "chunk_store/attachment_store.h"
#include "chunk_store/coding/coded_shard.h"
#include "chunk_store/collector.h"
#include "chunk_store/copy_auditor.h"
#include "chunk_store/repairer.h"
#include "chunk_store/shard_registry.h"
#include "chunk_store/upload_service.h"

namespace hivefs {

// One replica of a chunk shard. It applies commands, routes requests to its components, and
// schedules their background work.
class ChunkShard final : public StateMachine {
 public:
  ChunkShard(ChunkNodeContext& node, ChunkShardRegistry& registry, Replica& replica,
             std::shared_ptr<const ShardMap> map);
  ~ChunkShard() override;

  std::any Apply(uint64_t log_index, const Buffer& command) override;
  bool IsBacklogged() const override { return context_.table.IsMemtableFull(); }
  Task<Status> PersistAttachment(uint64_t log_index, Buffer command,
                                 BufferList attachment) override;
  Task<Result<BufferList>> LoadAttachment(uint64_t log_index, Buffer command) override;
  bool IsNodeNearlyFull(NodeId node) override { return context_.node.space.IsNodeNearlyFull(node); }
  void StartLeading() override;
  void StopLeading() override {
    leader_scope_.CancelAll();
    uploads_.StopLeading();
  }
  Result<std::string> NormalizeRow(std::string_view key, std::string_view value) const override {
    return ChunkIndex::NormalizeRow(key, value);
  }
  Status VisitNormalizedRows(const SnapshotPart& part, RowVisitor visitor) const override;
  bool HasSnapshotParts() const override { return true; }
  SnapshotPartSource OpenSnapshotParts() override { return context_.table.OpenSnapshotParts(); }
  Task<Status> StageSnapshotPart(SnapshotPart part) override {
    return context_.table.StageSnapshotPart(std::move(part));
  }
  bool LacksSnapshotPart() const override { return !context_.table.HasStagedSnapshot(); }
  void ReloadState() override;

  ChunkShardStatistics GetStatistics();
  // The replica's part of SettleChunksRequest. Fails if it is outdated, or as RunUrgentPasses.
  Task<Status> Settle(bool scrubs);
  ChunkShardContext& GetContext() { return context_; }
  CopyReader& GetReader() { return reader_; }

 private:
  template <typename Request, typename Component>
  void ServeRequest(Component& component,
                    Task<Result<typename Request::Reply>> (Component::*handler)(Request));

  Task<Result<LookupChunksReply>> HandleLookup(LookupChunksRequest request);
  Task<Result<ListChunkIndexReply>> HandleListIndex(ListChunkIndexRequest request);
  Task<Result<ListReplicaRecordsReply>> HandleListRecords(ListReplicaRecordsRequest request);
  Task<Result<ChunkShardStatistics>> HandleCollect(CollectChunksRequest request);
  Task<Result<ChunkShardStatistics>> HandleGetStatistics(GetChunkShardStatisticsRequest request);

  // Waits until this replica has applied every entry that committed before the call.
  Task<Status> CatchUpWithLeader();
  Task<> CatchUpAfterStart();
  // On the leader of a child: limits the index and its totals to the shard's range.
  Task<> CompleteSplit();
  Task<> ReleaseStagedCopies();
  Task<> RunRepairLoop();
  Task<> RunScrubLoop();
  // Verifies up to `copy_count` copies after `cursor`. Returns the next cursor, nullopt at the end.
  Task<std::optional<ChunkHash>> ScrubCopies(std::optional<ChunkHash> cursor, uint64_t copy_count);

  ChunkShardRegistry& registry_;
  const std::shared_ptr<ShardContainerState> container_state_;
  ChunkShardContext context_;
  ChunkAttachmentStore attachments_{context_, container_state_->staged};
  CopyReader reader_{context_, attachments_};
  CodedShard coded_{context_, container_state_->staged, reader_};
  ChunkUploadService uploads_{context_, reader_, coded_};
  CopyAuditor auditor_{context_, reader_};
  ChunkCollector collector_{context_};
  ChunkRepairer repairer_{context_, reader_};
  // Until then the index may lack chunks that the pool had before this replica was opened.
  bool has_caught_up_ = false;
  std::vector<std::unique_ptr<HandlerRegistration>> handlers_;
  TaskScope leader_scope_;
  TaskScope scope_;
};

}  // namespace hivefs
