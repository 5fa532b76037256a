#pragma once

#include "node_status/node_status_cache.h"

namespace hivefs {

// Lets a leader refuse an upload that its followers could not store: such an entry would block the
// log, and with it deletion. Every node may lead shards that store bytes on a given node, so each
// gets an equal share of the space that the node last reported, and asks again once it has used it.
// While that report is late, uploads continue into the share of the node's reserve, and then wait.
// An unreachable node receives no bytes, and limits nothing.
class SpaceMonitor {
 public:
  SpaceMonitor(ShardRouter& router, NodeStatusCache& statuses)
      : router_(router), statuses_(statuses) {}

  // Returns the worst level among the nodes of `shard`, which are about to store `upload_bytes`.
  // Callable from any loop.
  Task<SpaceLevel> CheckSpace(ShardId shard, uint64_t upload_bytes);
  // True if the cached report of each node of `shard` satisfies HasSpaceForConversion.
  bool AllowsConversion(ShardId shard);
  // By the cached report.
  bool IsNodeNearlyFull(NodeId node);

 private:
  Task<NodeStatus> WaitForReport(NodeId node, NodeStatus status, bool is_upload);

  ShardRouter& router_;
  NodeStatusCache& statuses_;
};

}  // namespace hivefs
