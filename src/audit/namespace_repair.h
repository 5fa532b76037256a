#pragma once

#include "protocol/audit.h"
#include "protocol/inode.h"
#include "rpc/shard_router.h"

namespace hivefs::audit {

// Makes `inode`, which is a default Inode if it is absent, agree with `entries`, which are all that
// name it. No step lowers a link count, so a repeated or interrupted repair frees nothing.
Task<Status> RepairLinks(ShardRouter& router, const Inode& inode,
                         const std::vector<FoundEntry>& entries, Timestamp time);

}  // namespace hivefs::audit
