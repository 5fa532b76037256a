#pragma once

#include <functional>

#include "audit/snapshot_survey.h"
#include "protocol/audit.h"
#include "rpc/shard_router.h"

namespace hivefs {

struct PoolAudit {
  AuditFindings findings;
  // All that use a chunk with no intact replica.
  std::vector<InodeId> damaged_files;
  // All that use a chunk of which only an unchecked node may have an intact replica.
  std::vector<InodeId> unreachable_files;
  // Both of those, and the files that use a chunk of `findings.chunk_problems`.
  std::vector<InodeId> affected_files;
  SnapshotAudit snapshots;
};

// Sends a CompareReplicasRequest to every shard, and describes each replica that differs.
Task<Result<std::vector<std::string>>> CompareAllReplicas(ShardRouter& router);

// Audits all that was committed before the call, while the pool keeps serving. The nodes do the
// work. It needs a leader for every shard. For `repair_time`, see ConfirmSuspectInodes.
Task<Result<PoolAudit>> AuditPool(ShardRouter& router, bool is_deep,
                                  std::function<void(std::string)> report_step,
                                  std::optional<Timestamp> repair_time = std::nullopt,
                                  uint32_t page_count = kAuditPageCount);

}  // namespace hivefs
