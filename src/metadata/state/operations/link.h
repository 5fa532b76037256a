#pragma once

#include "metadata/state/planner.h"

namespace hivefs::metadata {

// `entry` is the current value of the new name, and `source` describes the linked inode.
Result<Plan> PlanLink(const LinkOperation& link, const StoredEntry& entry,
                      const StoredEntry& source);

}  // namespace hivefs::metadata
