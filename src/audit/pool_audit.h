#pragma once

#include <functional>

#include "protocol/audit.h"
#include "rpc/shard_router.h"

namespace hivefs {

struct PoolAudit {
  AuditFindings findings;
  std::vector<InodeId> damaged_files;   // They use a chunk with no intact replica.
  std::vector<InodeId> affected_files;  // They use a chunk with any problem.
};

// Sends a CompareReplicasRequest to every shard, and describes each replica that differs.
Task<Result<std::vector<std::string>>> CompareAllReplicas(ShardRouter& router);

// Audits all that was committed before the call, while the pool keeps serving. The nodes do the
// work. It needs a leader for every shard. For `repair_time`, see ConfirmSuspectInodes.
Task<Result<PoolAudit>> AuditPool(ShardRouter& router, bool is_deep,
                                  std::function<void(std::string)> report_step,
                                  std::optional<Timestamp> repair_time = std::nullopt);

}  // namespace hivefs
