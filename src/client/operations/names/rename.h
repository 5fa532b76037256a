#pragma once

#include "client/operations/names/name_change.h"

namespace hivefs {

// The writer of an older file gains little from an early rename, and has more to lose.
inline constexpr Duration kMaxEarlyRenameAge = 2s;
// A file below this many mean chunk sizes is renamed only after its commit, so it always has a
// name.
inline constexpr uint64_t kMinEarlyRenameChunkCount = 16;

// Precedes the sync of `file`. If a rename will probably wait for the commit of `file`, starts that
// commit, so that it overlaps the sync, the close and the kernel's lookup of the new name.
void StartCommitBeforeRename(NameChangeContext& context, const HostInode& file);

// Returns once the operation is durable.
Task<Status> RenameEntry(NameChangeContext& context, RenameOperation operation,
                         InterruptFlag interrupt, NameConditions conditions);

}  // namespace hivefs
