#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "async/semaphore.h"
#include "protocol/project.h"
#include "rpc/shard_router.h"

namespace hivefs {

// Sums the projects' usage over the metadata shards. It keeps the last report of each shard, and a
// new report replaces that, so each shard counts once whichever of its replicas answers.
class UsagePoll {
 public:
  using Usages = absl::flat_hash_map<ProjectId, ProjectUsage>;  // Without those that are 0.

  explicit UsagePoll(ShardRouter& router) : router_(router) {}

  // Waits for as long as the shard has no leader.
  Task<Status> PollShard(ShardId shard, bool is_linearizable);
  // Returns true if all shards have given a linearizable answer within `timeout`.
  Task<bool> PollAllShards(Duration timeout);

  // False while some shard has never answered. The totals are then lower bounds.
  bool IsComplete() const;
  const Usages& totals() const { return totals_; }
  ProjectUsage GetTotal(ProjectId project) const;
  uint64_t change_count() const { return change_count_; }

 private:
  struct ShardReport {
    UsageCursor cursor;
    Usages usages;
    Semaphore mutex{1};  // Keeps the replies in order.
  };

  void ReplaceUsage(ShardReport& report, ProjectId project, const ProjectUsage& usage);

  ShardRouter& router_;
  std::map<ShardId, ShardReport> reports_;
  size_t answered_shard_count_ = 0;
  Usages totals_;
  uint64_t change_count_ = 0;
};

}  // namespace hivefs
