#pragma once

#include <map>

#include "protocol/metadata.h"
#include "rpc/shard_router.h"

namespace hivefs {

using ShardRegistrations = std::map<ShardId, RegisterReply>;

// Sends `request` to all metadata shards. Those that do not answer until `deadline` are absent.
Task<Result<ShardRegistrations>> RegisterWithShards(ShardRouter& router, RegisterRequest request,
                                                    TimePoint deadline = kNoDeadline);

bool HasOutcome(const ShardRegistrations& registrations, RegisterOutcome outcome);

}  // namespace hivefs
