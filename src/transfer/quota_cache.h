#pragma once

#include <absl/container/flat_hash_map.h>

#include "async/notifier.h"
#include "async/task_scope.h"
#include "protocol/project.h"
#include "rpc/shard_router.h"

namespace hivefs {

// Knows which projects have reached a limit. It asks the control leader only while it is used, and
// a steady writer never waits for that. While the control leader is unreachable, the last known
// states apply.
class QuotaCache {
 public:
  explicit QuotaCache(ShardRouter& router) : router_(router) {}

  // These fail with EDQUOT.
  Task<Status> CheckCreate(ProjectId project) {
    return CheckQuota(project, QuotaState::kInodesExhausted);
  }
  Task<Status> CheckWrite(ProjectId project) {
    return CheckQuota(project, QuotaState::kSizeExhausted);
  }

 private:
  Task<Status> CheckQuota(ProjectId project, QuotaState refusing_state);
  QuotaState GetState(ProjectId project) const;
  Task<> RefreshStates();

  ShardRouter& router_;
  absl::flat_hash_map<ProjectId, QuotaState> states_;
  uint64_t digest_ = 0;
  std::optional<TimePoint> request_time_;  // Of the last answered request.
  bool is_unreachable_ = false;            // The wait for the running request has timed out.
  Notifier refreshed_;
  TaskScope scope_;
};

}  // namespace hivefs
