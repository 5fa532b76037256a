#pragma once

#include <map>

#include "chunk_store/shard_context.h"

namespace hivefs {

// Tells a leader whether the other holders of its shard have a copy of every chunk. It asks them
// only on demand, and delays no caller.
class HolderMonitor {
 public:
  explicit HolderMonitor(ChunkShardContext& shard) : shard_(shard) {}

  // Counts the other holders that have confirmed this within the last second.
  size_t CountCompletePeers();

 private:
  Task<> QueryPeersWhileNeeded();
  Task<> QueryPeer(NodeInfo node, ConfirmCopiesRequest request);

  ChunkShardContext& shard_;
  std::map<NodeId, TimePoint> expiry_times_;  // Of the confirmations.
  TimePoint demand_time_;                     // Of the last CountCompletePeers.
  bool is_querying_ = false;
  TaskScope scope_;
};

}  // namespace hivefs
