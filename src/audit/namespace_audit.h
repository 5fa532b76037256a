#pragma once

#include "protocol/audit.h"
#include "rpc/shard_router.h"

namespace hivefs::audit {

// Checks one metadata shard's directories, and lists the inodes whose links do not add up.
Task<Result<AuditFindings>> AuditMetadataShard(ShardRouter& router, ShardInfo shard, AuditId audit);

// Examines findings.suspect_inodes again, and reports those that no concurrent change explains.
// With `repair_time`, it also repairs their entries, and stamps the changes with that time.
Task<Status> ConfirmSuspectInodes(ShardRouter& router, AuditFindings& findings,
                                  std::optional<Timestamp> repair_time);

}  // namespace hivefs::audit
