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

  // For stores to a mapping, which the kernel has already accepted. Fails with EDQUOT once they
  // have added `max_excess_bytes` to `project` since it reached its size limit. It uses the state
  // that the last CheckWrite has fetched.
  Status CheckExcess(ProjectId project, uint64_t max_excess_bytes) const;
  // Counts the `byte_count` by which such stores have enlarged `project`.
  void RecordGrowth(ProjectId project, uint64_t byte_count);

 private:
  Task<Status> CheckQuota(ProjectId project, QuotaState refusing_state);
  QuotaState GetState(ProjectId project) const;
  Task<> RefreshStates();

  ShardRouter& router_;
  absl::flat_hash_map<ProjectId, QuotaState> states_;
  absl::flat_hash_map<ProjectId, uint64_t> excess_bytes_;  // Only in kSizeExhausted.
  uint64_t digest_ = 0;
  std::optional<TimePoint> request_time_;  // Of the last answered request.
  bool is_unreachable_ = false;            // The wait for the running request has timed out.
  Notifier refreshed_;
  TaskScope scope_;
};

}  // namespace hivefs
