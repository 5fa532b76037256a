#pragma once

#include <map>

#include "async/task_scope.h"
#include "base/mutex.h"
#include "chunk_store/container_table.h"
#include "rpc/shard_router.h"

namespace hivefs {

enum class SpaceLevel : uint8_t {
  kAvailable,
  kReserveOnly,  // Writers get ENOSPC, and journaled data is still accepted.
  kExhausted,
};

// Tracks the free space of this node and its peers, so that a leader refuses an upload that its
// followers could not store: such an entry would block the log, and with it deletion. It asks only
// on demand, and more often as a node fills. While a report is late, the
// previous one holds. A node whose request fails or times out does not limit uploads.
class SpaceMonitor {
 public:
  SpaceMonitor(ShardRouter& router, NodeId local_node, const ContainerTable& containers)
      : router_(router), local_node_(local_node), containers_(containers) {}

  // Returns the worst level among the nodes of `shard`, which are about to store `upload_bytes`.
  // Callable from any loop.
  Task<SpaceLevel> CheckSpace(ShardId shard, uint64_t upload_bytes);

 private:
  struct NodeSpace {
    SpaceLevel level = SpaceLevel::kAvailable;
    int64_t budget_bytes = -1;  // What this node may upload before it must ask again.
    TimePoint expiry_time;
    bool is_refreshing = false;
    bool is_report_late = false;  // Uploads use `level` instead of waiting for the report.
    std::vector<Promise<SpaceLevel>> waiters;

    void ResumeWaiters();
  };

  Future<SpaceLevel> CheckNode(NodeId node, uint64_t upload_bytes);
  Task<> RefreshNode(NodeId node);
  Task<> MarkReportLateAfterDelay(NodeId node);
  Task<std::optional<ChunkSpace>> FetchSpace(NodeId node);

  ShardRouter& router_;
  const NodeId local_node_;
  const ContainerTable& containers_;
  Mutex mutex_;
  std::map<NodeId, NodeSpace> nodes_ ABSL_GUARDED_BY(mutex_);
  TaskScope scope_;
};

}  // namespace hivefs
