#pragma once

#include <map>

#include "protocol/metadata.h"
#include "rpc/shard_router.h"

namespace hivefs {

using ShardRegistrations = std::map<ShardId, RegisterReply>;

inline JournalId GenerateJournalId() { return {GenerateRandom() | 1}; }

// Sends `request` to all metadata shards. Those that do not answer until `deadline` are absent.
Task<Result<ShardRegistrations>> RegisterWithShards(ShardRouter& router, RegisterRequest request,
                                                    TimePoint deadline = kNoDeadline);

// Changes `request` so that a shard that answered kOutdated accepts it. The epoch is so high that
// every later mount of any copy of the journal is outdated too.
void SupersedeRegistration(const RegisterReply& reply, RegisterRequest& request);

bool HasOutcome(const ShardRegistrations& registrations, RegisterOutcome outcome);

}  // namespace hivefs
