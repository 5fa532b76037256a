#pragma once

#include "async/notifier.h"
#include "async/task_scope.h"
#include "client/inodes/filesystem_types.h"
#include "node_status/node_status_cache.h"
#include "node_status/pool_space.h"
#include "protocol/project.h"
#include "rpc/shard_router.h"

namespace hivefs {

// Answers statfs from the nodes' space reports, in bytes of one replica.
class SpaceReporter {
 public:
  explicit SpaceReporter(ShardRouter& router) : router_(router) {}

  // Returns within a second, with the last known figures of the nodes that do not answer.
  // While it knows none, it waits for the hive, unless the hive refuses this host's connections.
  Task<Result<FilesystemSpace>> GetSpace();
  // The same, with the limits and usage of `project` where it has limits.
  Task<Result<FilesystemSpace>> GetSpace(ProjectId project);

 private:
  StorageSpace ComputeSpace();
  bool HasFigures() { return ComputeSpace().capacity_bytes > 0; }
  // All callers share one refresh, so the number of waiting callers adds no requests.
  Task<> RefreshFigures();
  Task<> QueryPool();
  Task<> QueryNode(NodeId node);
  Task<> QueryShard(ShardId shard);

  ShardRouter& router_;
  NodeStatusCache node_statuses_{router_, Role::kHost};
  std::map<ShardId, uint64_t> inode_counts_;
  std::map<ProjectId, ProjectSpace> project_spaces_;  // The last answers.
  TimePoint expiry_;
  Status refusal_;  // Set if the hive has refused a connection during the last refresh.
  Notifier refreshed_;
  TaskScope scope_;
};

}  // namespace hivefs
