#pragma once

#include <functional>
#include <set>

#include "async/task_scope.h"
#include "rpc/shard_router.h"

namespace hivefs {

// Tells a shard without a leader from a slow one. Writers are paced to a slow shard, but must not
// wait for an unavailable one while the journal has space.
class ShardMonitor {
 public:
  // `on_changed` is called after a result of IsUnavailable has changed.
  ShardMonitor(ShardRouter& router, std::function<void()> on_changed)
      : router_(router), on_changed_(std::move(on_changed)) {}

  // Call these for a shard that delays the push. They send nothing unless calls have been failing.
  void ProbeMetadataShard(ShardId shard);
  void ProbeChunkShard(const ChunkHash& hash);
  // True if any of a few nodes answers, so that one failed node does not end flow control.
  Task<bool> IsHiveReachable();

  // True from a probe's timeout until the shard answers.
  bool IsUnavailable(ShardId shard) const { return unavailable_shards_.contains(shard); }
  bool IsChunkShardUnavailable(const ChunkHash& hash) const;
  bool HasUnavailableShards() const { return !unavailable_shards_.empty(); }

 private:
  template <typename Request>
  Task<> RunProbe(ShardId shard);
  Task<> WaitForMajorityLoss(ShardId shard);
  // Returns true if one node of `shard` answers or, with `needs_majority`, most of them do.
  Task<bool> ProbeNodes(ShardId shard, bool needs_majority);

  ShardRouter& router_;
  const std::function<void()> on_changed_;
  std::set<ShardId> probed_shards_;
  std::set<ShardId> unavailable_shards_;
  TaskScope scope_;
};

}  // namespace hivefs
