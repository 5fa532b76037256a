#pragma once

// The preconditions and effects of steps on one shard.

#include "metadata/state/tables.h"

namespace hivefs::metadata {

// Checks that `journal` may apply all `steps` to the current state. Intents are not considered.
// A kConflict with a detail names an inode that has lost its last link.
Status CheckSteps(Tables& tables, JournalId journal, const Steps& steps);

// Applies checked steps. Returns the first serial of a GrantSerialsStep, or 0.
uint64_t ApplySteps(Tables& tables, JournalId journal, const Steps& steps);

// The cache groups in which other hosts may hold something that `steps` change.
std::vector<InodeId> ListCacheGroups(Tables& tables, const Steps& steps);

}  // namespace hivefs::metadata
