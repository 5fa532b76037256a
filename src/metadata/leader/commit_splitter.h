#pragma once

#include "metadata/state/tables.h"
#include "protocol/metadata.h"

namespace hivefs::metadata {

// Every replica applies a log entry without a pause, on a loop that other shards share. So a leader
// proposes a Commit in parts whose estimated cost is at most this, plus that of one record.
inline constexpr Duration kMaxCommitPartCost = 50ms;

// Removes and returns the first part of `request`, or returns nullopt if all of it is one part.
// Applying the parts in order, until one fails, has the effect of the whole request.
std::optional<CommitRequest> SplitCommit(Tables& tables, CommitRequest& request);

}  // namespace hivefs::metadata
