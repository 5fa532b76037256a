#pragma once

#include <vector>

#include "chunk_store/chunk_index.h"
#include "chunk_store/copy_table.h"
#include "chunk_store/node_context.h"

namespace hivefs {

// The state that the components of one chunk shard replica share.
class ChunkShardContext {
 public:
  ChunkShardContext(ChunkNodeContext& node_context, Replica& raft_replica,
                    ContainerUsageMap& usage);

  // This shard in the node's current map. Valid until the next call.
  const ShardInfo& GetShardInfo();
  bool IsHolder();
  bool IsLeaving();
  // False while the local index may lack a chunk whose copy was adopted for a move.
  bool CanDropUnindexedCopies() {
    return !IsLeaving() && replica.GetAppliedIndex() >= adoption_log_index;
  }
  // Adopts the node's current map. If that names other sources for repairs, it resets the verdicts
  // of `copies`.
  void RefreshPlacement();
  // Fails with kInvalidArgument for too many hashes, or one of another shard.
  Status CheckHashes(const std::vector<ChunkHash>& hashes);
  // Records that an indexed chunk has no copy here.
  void HandleAbsentChunk(const ChunkHash& hash);
  // For a replica that is no holder. Returns for each hash whether all holders, or with
  // `needs_all_holders` false any of them, have a durable copy under the present shard map.
  // See also ConfirmCopiesRequest::verifies_copies.
  Task<std::vector<bool>> ConfirmHolderCopies(std::vector<ChunkHash> hashes, bool needs_all_holders,
                                              bool verifies_copies = true);
  Task<Result<ConfirmCopiesReply>> CallHolder(NodeInfo holder, ConfirmCopiesRequest request);
  Task<Status> ProposeCommand(ChunkCommand command, BufferList attachment = {});

  ChunkNodeContext& node;
  Replica& replica;
  const ShardId id;
  ChunkTable table;
  ChunkIndex index;
  CopyTable copies;
  // Of repaired and adopted copies. See ChunkRepairer::FlushRepairs.
  uint64_t installed_batch_count = 0;
  LossScanResult loss_scan;
  // Copies were adopted for the leader's chunk index as of this log index.
  uint64_t adoption_log_index = 0;

 private:
  std::shared_ptr<const ShardMap> map_;
  const ShardInfo* info_ = nullptr;
  std::vector<NodeId> holders_;
  std::vector<NodeId> source_nodes_;  // The replicas whose nodes are not lost.
};

}  // namespace hivefs
