#pragma once

// The decisions of a schedule. Each function takes one project's complete snapshots, oldest first.

#include <span>

#include "protocol/snapshot_catalog.h"

namespace hivefs {

// Returns the intervals of the rules whose newest snapshot is not from the period of `now`. Periods
// count from the Unix epoch, so those of a day begin at midnight UTC.
std::vector<uint64_t> ListDueIntervals(const SnapshotSchedule& schedule,
                                       std::span<const SnapshotInfo* const> snapshots,
                                       Timestamp now);

// Returns the oldest snapshot that is not held, was taken for a rule of `schedule`, and is among
// the newest of no such rule. Retention counts snapshots, so no clock can expire them all.
std::optional<SnapshotId> FindExpiredSnapshot(const SnapshotSchedule& schedule,
                                              std::span<const SnapshotInfo* const> snapshots);

// Returns a name such as "auto-2027-01-10-041500", in UTC.
// That of a project's snapshot begins with "project" instead, because a project also shows the
// pool's.
std::string MakeScheduledName(Timestamp time, ProjectId project = kRootProject);

}  // namespace hivefs
