#pragma once

#include <map>

#include "audit/project_parents.h"
#include "protocol/audit.h"
#include "protocol/inode.h"
#include "rpc/shard_router.h"

namespace hivefs::audit {

struct LinkRepair {
  Timestamp time;
  ProjectParents projects;
  // Each is created in its project's root for the first unreachable inode, with access only for
  // root.
  std::map<ProjectId, InodeId> directories;
};

// Makes `inode`, which is a default Inode if it is absent, agree with `entries`, which are all that
// name it. No step lowers a link count, so a repeated or interrupted repair frees nothing.
Task<Status> RepairLinks(ShardRouter& router, const Inode& inode,
                         const std::vector<FoundEntry>& entries, LinkRepair& repair);

}  // namespace hivefs::audit
