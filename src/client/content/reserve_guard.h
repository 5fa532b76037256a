#pragma once

#include "async/semaphore.h"
#include "client/push/record_pipeline.h"
#include "node_status/node_status_cache.h"

namespace hivefs {

// Decides which new bytes a host accepts while the pool is full. A write call is refused. The
// kernel has already accepted the stores of a writeback, so writebacks may use the first half of
// each node's journal reserve. The other half is left to the writes that hosts have confirmed.
//
// The hosts share that half through the nodes' space reports. Between two reports, a host keeps at
// most a fraction of what remains uncommitted, so that concurrent hosts exceed it only slightly.
class ReserveGuard {
 public:
  ReserveGuard(ShardRouter& router, RecordPipeline& pipeline)
      : router_(router), pipeline_(pipeline) {}

  // Fails with ENOSPC. Only a writeback in a full pool waits, for reports and earlier commits.
  Task<Status> AdmitBytes(uint64_t byte_count, bool is_writeback);

 private:
  // What a host may write back without a report, each time that the pool becomes full. It equals
  // the backlog that any writer can have when its host learns of the full pool.
  static constexpr uint64_t kInitialAllowanceBytes = 2 * kMiB;

  Task<Status> RenewAllowance(uint64_t byte_count);
  // Returns the least space that a reachable node has for writebacks, or UINT64_MAX without one.
  Task<uint64_t> FetchRemainingBytes();

  ShardRouter& router_;
  RecordPipeline& pipeline_;
  NodeStatusCache node_statuses_{router_, Role::kHost};
  Semaphore renewal_mutex_{1};
  uint64_t allowance_bytes_ = kInitialAllowanceBytes;
  TimePoint refusal_end_time_;  // Until then, RenewAllowance fails without asking the nodes.
};

}  // namespace hivefs
