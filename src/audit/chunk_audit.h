#pragma once

#include "protocol/audit.h"
#include "rpc/shard_router.h"

namespace hivefs::audit {

// Compares one chunk shard's index with the recounted references and with every node's containers.
Task<Result<AuditFindings>> AuditChunkShard(Environment& environment, ShardRouter& router,
                                            ShardInfo shard, AuditShardRequest request);

}  // namespace hivefs::audit
