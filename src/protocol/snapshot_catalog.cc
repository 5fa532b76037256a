#include "protocol/snapshot_catalog.h"

#include <set>

#include "protocol/project.h"

namespace hivefs {

std::string SnapshotInfo::GetLabel() const {
  return project_name.empty() ? name : fmt::format("{} of project {}", name, project_name);
}

bool SnapshotInfo::CoversProject(ProjectId project) const {
  return id.project ? id.project == project
                    : !std::ranges::binary_search(omitted_projects, project);
}

Status CheckSnapshotLevels(const ShardMap& map) { return CheckProjectLevels(map, "a snapshot"); }

Status ValidateSnapshotName(std::string_view name) { return ValidateObjectName("snapshot", name); }

Status ValidateSnapshotSchedule(const SnapshotSchedule& schedule) {
  if (schedule.size() > kMaxRetentionRuleCount) {
    return MakeError(ErrorCode::kInvalidArgument, "the schedule has {} rules, and the limit is {}",
                     schedule.size(), kMaxRetentionRuleCount);
  }
  std::set<uint64_t> intervals;
  uint64_t total_count = 0;
  for (const auto& [interval_seconds, keep_count] : schedule) {
    if (interval_seconds == 0 || interval_seconds > kMaxRetentionIntervalSeconds) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "the interval of {} s is outside the range from 1 s to {} days",
                       interval_seconds, kMaxRetentionIntervalSeconds / 86400);
    }
    if (!intervals.insert(interval_seconds).second) {
      return MakeError(ErrorCode::kInvalidArgument, "the interval of {} s has two rules",
                       interval_seconds);
    }
    if (keep_count == 0) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "the rule with the interval of {} s must keep at least 1 snapshot",
                       interval_seconds);
    }
    total_count += keep_count;
  }
  // A snapshot expires only after its successor is complete.
  if (total_count >= kMaxSnapshotCount) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the schedule keeps {} snapshots, and the limit is {}", total_count,
                     kMaxSnapshotCount - 1);
  }
  return {};
}

}  // namespace hivefs
