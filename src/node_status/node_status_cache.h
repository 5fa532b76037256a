#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "async/task_scope.h"
#include "base/mutex.h"
#include "node_status/node_space.h"
#include "rpc/shard_router.h"

namespace hivefs {

enum class NodeState : uint8_t {
  kUnknown,  // The first request has not ended.
  kReachable,
  kUnreachable,  // The last request failed.
};

// What this process knows of one node. A late reply changes nothing in it: requests have no
// timeout, so only the failure detector of the RPC layer makes a node unreachable.
struct NodeStatus {
  NodeState state = NodeState::kUnknown;
  std::optional<ChunkSpace> space;  // The last report, also of a node that is now unreachable.
  TimePoint update_time;            // When the last request ended.
  std::optional<TimePoint> request_time;  // When the outstanding request began.
  uint64_t charged_bytes = 0;  // From ChargeBytes, since the request that ended last began.

  // Returns Duration::max() in kUnknown.
  Duration GetAge() const {
    return state == NodeState::kUnknown ? Duration::max() : GetTime() - update_time;
  }
};

// Holds one status for each node, and at most one request to it, for all users in a process. It
// asks only on demand. Create it on the main loop; it is usable from any loop.
class NodeStatusCache {
 public:
  // `role` is that of this process's credential.
  NodeStatusCache(ShardRouter& router, Role role) : router_(router), role_(role) {}

  NodeStatus GetStatus(NodeId node) { return ChargeBytes(node, 0); }
  // Counts bytes that this process is about to store on `node`, and returns its status.
  NodeStatus ChargeBytes(NodeId node, uint64_t byte_count);
  // Asks `node`, unless a request is outstanding.
  void StartRefresh(NodeId node);
  // Like StartRefresh, and completes when the request ends.
  Future<> RefreshStatus(NodeId node);

 private:
  struct Entry {
    NodeStatus status;
    std::vector<Promise<>> waiters;
  };

  void StartRequest(NodeId node, NodeStatus& status) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  Task<> RunRequest(NodeId node, uint64_t charged_bytes);
  Task<Result<ChunkSpace>> FetchSpace(NodeId node);

  ShardRouter& router_;
  const Role role_;
  Mutex mutex_;
  absl::flat_hash_map<NodeId, Entry> entries_ ABSL_GUARDED_BY(mutex_);
  TaskScope scope_;
};

}  // namespace hivefs
