#pragma once

#include <map>

#include "chunk_store/shard_context.h"

namespace hivefs {

// Tells a replica whether the other holders of its shard have a copy of every chunk. It asks them
// only on demand, and delays no caller.
class HolderMonitor {
 public:
  // With `includes_leaving_nodes`, those count as holders, and no peer must have caught up.
  explicit HolderMonitor(ChunkShardContext& shard, bool includes_leaving_nodes = false)
      : shard_(shard), includes_leaving_nodes_(includes_leaving_nodes) {}

  // Counts the other holders that have confirmed this within the last second.
  size_t CountCompletePeers();

 private:
  Task<> QueryPeersWhileNeeded();
  Task<> QueryPeer(NodeInfo node, ConfirmCopiesRequest request);

  ChunkShardContext& shard_;
  const bool includes_leaving_nodes_;
  std::map<NodeId, TimePoint> expiry_times_;  // Of the confirmations.
  TimePoint demand_time_;                     // Of the last CountCompletePeers.
  bool is_querying_ = false;
  TaskScope scope_;
};

}  // namespace hivefs
