#pragma once

// The administrator's view of snapshots (docs/administration/snapshots.md).

#include "admin/formatting.h"
#include "audit/snapshot_survey.h"

namespace hivefs {

struct PoolWarning;

// CheckSnapshotLevels for a command. Its error also names the nodes or hosts that hold a level
// back.
Task<Status> RequireSnapshotLevels(ShardRouter& router);

// Accepts "15m:8,1h:24": each rule is an interval and the number of snapshots to keep.
Result<SnapshotSchedule> ParseSnapshotSchedule(std::string_view text);
// The inverse of ParseSnapshotSchedule.
std::string FormatSnapshotSchedule(const SnapshotSchedule& schedule);

std::vector<std::string> ListLackingHostNames(const SnapshotInfo& snapshot);
JsonValue ConvertSnapshotToJson(const SnapshotInfo& snapshot);
JsonValue ConvertSnapshotsToJson(const SnapshotSurvey& survey);
std::string FormatSnapshotTable(const SnapshotSurvey& survey);
// One line with the number of snapshots, and those that hold the most space.
std::string SummarizeSnapshots(const SnapshotSurvey& survey);
// Appends the warnings about `survey`, given the others.
void CheckSnapshots(const SnapshotSurvey& survey, std::vector<PoolWarning>& warnings);

}  // namespace hivefs
