#pragma once

#include <vector>

#include "chunk_store/chunk_index.h"
#include "chunk_store/copy_table.h"
#include "chunk_store/node_context.h"
#include "protocol/chunk_layout.h"

namespace hivefs {

// The state that the components of one chunk shard replica share.
class ChunkShardContext {
 public:
  // `map` has the shard.
  ChunkShardContext(ChunkNodeContext& node_context, Replica& raft_replica,
                    std::shared_ptr<const ShardMap> map, ContainerUsageMap& usage);

  // The node's current map, or the last one with this shard if that has been split.
  std::shared_ptr<const ShardMap> GetShardMap();
  // This shard in that map. Valid until the next call.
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
  // Fails with kUnavailable if the index has layouts, but this node's map has no erasure code yet.
  Status CheckMapHasCode();
  // See GetChunkLayout.
  Extension<ChunkLayout> GetLayout(const ChunkIndexEntry& entry);
  Extension<ChunkLayout> FindLayout(const ChunkHash& hash) {
    return GetLayout(index.ReadEntry(hash));
  }
  // The record that this replica must have of a chunk with `layout`, in an erasure-coded shard.
  // Returns nullopt if the replica is leaving, and so has no position.
  std::optional<RecordAssignment> FindAssignment(const ChunkHash& hash, const ChunkLayout& layout);
  // The same by the index. A leaving replica is assigned the record of the layout that it has, and
  // any replica of a replicated shard a whole copy.
  RecordAssignment GetAssignment(const ChunkHash& hash);
  // True if the location of `hash` names that record, and it is not known to be damaged.
  bool HoldsRecord(const ChunkHash& hash, const RecordAssignment& assignment) const;
  // For a replica that is no holder. Returns for each hash whether all holders, or with
  // `needs_all_holders` false any of them, have a durable copy under the present shard map.
  // See also ConfirmCopiesRequest::verifies_copies and is_background.
  Task<std::vector<bool>> ConfirmHolderCopies(std::vector<ChunkHash> hashes, bool needs_all_holders,
                                              bool verifies_copies = true,
                                              bool is_background = false);
  Task<Result<ConfirmCopiesReply>> CallHolder(NodeInfo holder, ConfirmCopiesRequest request);
  Task<Status> ProposeCommand(ChunkCommand command, BufferList attachment = {});

  ChunkNodeContext& node;
  Replica& replica;
  const ShardId id;
  bool is_coded;  // By the map of the last RefreshPlacement.
  ChunkTable table;
  ChunkIndex index;
  CopyTable copies;
  // Of repaired and adopted copies. See ChunkRepairer::FlushRepairs.
  uint64_t installed_batch_count = 0;
  LossScanResult loss_scan;
  // Copies were adopted for the leader's chunk index as of this log index.
  uint64_t adoption_log_index = 0;

 private:
  // Requests a reconciliation if the copies were last compared for another position, or if the map
  // has lost its erasure code with an abandoned history.
  void RefreshPosition();

  std::shared_ptr<const ShardMap> map_;
  const ShardInfo* info_ = nullptr;  // Set by the first RefreshPlacement.
  std::optional<uint32_t> position_;
  std::vector<NodeId> holders_;
  std::vector<NodeId> source_nodes_;  // The replicas whose nodes are not lost.
};

}  // namespace hivefs
