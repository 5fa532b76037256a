#pragma once

#include "metadata/state/planner.h"

namespace hivefs::metadata {

// `entry` is the current value of the removed name.
Result<Plan> PlanUnlink(const UnlinkOperation& unlink, const StoredEntry& entry);
// Checks that an operation which removes a directory, or else a non-directory, may remove `entry`.
Status CheckEntryType(const StoredEntry& entry, bool expects_directory);

}  // namespace hivefs::metadata
