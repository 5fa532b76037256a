#pragma once

#include "client/inodes/host_context.h"
#include "protocol/pool_space.h"

namespace hivefs {

// Answers statfs from the nodes' statistics, in bytes of one replica.
class SpaceReporter {
 public:
  explicit SpaceReporter(HostContext& host) : host_(host) {}

  // Returns within a second, with the last known figures of the nodes that do not answer.
  // While it knows none, it waits longer, and then fails with EAGAIN.
  Task<Result<FilesystemSpace>> GetSpace();

 private:
  Task<> QueryNode(NodeInfo node);
  Task<> QueryShard(ShardId shard);

  HostContext& host_;
  std::map<NodeId, StorageSpace> node_spaces_;
  std::map<ShardId, uint64_t> inode_counts_;
  TimePoint expiry_;
};

}  // namespace hivefs
