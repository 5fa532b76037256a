#pragma once

#include "protocol/audit.h"
#include "rpc/shard_router.h"

namespace hivefs {

// Lets this node check shards for AuditPool.
[[nodiscard]] std::unique_ptr<HandlerRegistration> ServeAuditRequests(Environment& environment,
                                                                      ShardRouter& router);

}  // namespace hivefs
