#include "protocol/snapshot_catalog.h"

#include <absl/strings/ascii.h>

#include <set>

#include "protocol/inode.h"

namespace hivefs {

Status CheckSnapshotLevels(const ShardMap& map) {
  HIVEFS_TRY(CheckNodeLevel(map, kLevel1, "a snapshot"));
  if (map.GetLevels().host >= kLevel1) return {};
  return MakeError(ErrorCode::kFailedPrecondition,
                   "a snapshot needs host level {}, and the pool has level {}: mount all hosts "
                   "with hivefs {}, and then run `hivefs upgrade finish --hosts`",
                   kLevel1, map.GetLevels().host, GetReleaseName(kLevel1));
}

Status ValidateSnapshotName(std::string_view name) {
  const auto is_permitted = [](char character) {
    return absl::ascii_isalnum(character) ||
           std::string_view("._-:+@").find(character) != std::string_view::npos;
  };
  if (name.size() > kMaxNameLength) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the snapshot name has {} bytes, and the limit is {}", name.size(),
                     kMaxNameLength);
  }
  if (name.empty() || !absl::ascii_isalnum(name.front()) ||
      !std::ranges::all_of(name, is_permitted)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "invalid snapshot name {:?}: expected an ASCII letter or digit, followed by "
                     "letters, digits and any of . _ - : + @",
                     name);
  }
  return {};
}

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
