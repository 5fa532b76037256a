#pragma once

#include "async/task.h"
#include "metadata/state/planner.h"

namespace hivefs::metadata {

using ParentReader = std::function<Task<Result<InodeId>>(InodeId directory)>;

// `source` and `target` are the current values of the old and of the new name.
Result<Plan> PlanRename(const RenameOperation& rename, const StoredEntry& source,
                        const StoredEntry& target);
// Fails with EINVAL if a rename with Plan::moves_directory would make a directory its own ancestor.
// `reply` names the moved inodes. The caller holds the intent of the RenameLockStep, so no other
// directory moves meanwhile.
Task<Status> CheckNoCycle(RenameOperation rename, ExecuteReply reply, ParentReader read_parent);

}  // namespace hivefs::metadata
