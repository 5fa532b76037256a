#pragma once

#include <absl/container/inlined_vector.h>

#include "chunk_store/shard_context.h"

namespace hivefs {

// Tells a replica whether the other holders of its shard have a copy of every chunk. It asks them
// only on demand, and delays no caller.
class HolderMonitor {
 public:
  // With `includes_leaving_nodes`, those count as holders, and no peer must have caught up.
  explicit HolderMonitor(ChunkShardContext& shard, bool includes_leaving_nodes = false)
      : shard_(shard), includes_leaving_nodes_(includes_leaving_nodes) {}

  // Counts the other holders that have confirmed this within the last second. While
  // `sufficient_count` of them keep confirming, the others are not asked.
  size_t CountCompletePeers(size_t sufficient_count = SIZE_MAX);

 private:
  struct Peer {
    NodeId node;
    TimePoint expiry_time = TimePoint::min();  // Of its confirmation.
    bool is_query_pending = false;
    bool has_failed = false;  // Its last answer was late, or no confirmation.
  };

  // The reference is valid until the next call.
  Peer& GetPeer(NodeId node);
  Task<> QueryPeersWhileNeeded();
  void StartQueries();
  Task<> QueryPeer(NodeInfo node, ConfirmCopiesRequest request);

  ChunkShardContext& shard_;
  const bool includes_leaving_nodes_;
  absl::InlinedVector<Peer, 2> peers_;
  TimePoint demand_time_;        // Of the last CountCompletePeers.
  size_t sufficient_count_ = 0;  // The largest one since the queries began.
  bool is_querying_ = false;
  TaskScope scope_;
};

}  // namespace hivefs
