#include "control/snapshot_retention.h"

#include <fmt/chrono.h>

#include <map>
#include <ranges>

namespace hivefs {
namespace {

bool IsTakenFor(const SnapshotInfo& snapshot, const RetentionRule& rule) {
  return std::ranges::count(snapshot.interval_seconds, rule.interval_seconds) > 0;
}

}  // namespace

std::vector<uint64_t> ListDueIntervals(const SnapshotSchedule& schedule,
                                       std::span<const SnapshotInfo* const> snapshots,
                                       Timestamp now) {
  std::vector<uint64_t> intervals;
  for (const RetentionRule& rule : schedule) {
    const auto interval = static_cast<int64_t>(rule.interval_seconds);
    const auto newest = std::find_if(snapshots.rbegin(), snapshots.rend(),
                                     [&](const auto* other) { return IsTakenFor(*other, rule); });
    // After a clock has been set back, a comparison by age would suspend the schedule.
    if (newest == snapshots.rend() ||
        (*newest)->create_time.seconds / interval != now.seconds / interval) {
      intervals.push_back(rule.interval_seconds);
    }
  }
  return intervals;
}

std::optional<SnapshotId> FindExpiredSnapshot(const SnapshotSchedule& schedule,
                                              std::span<const SnapshotInfo* const> snapshots) {
  std::map<uint64_t, uint32_t> counts;  // By interval.
  std::optional<SnapshotId> oldest;
  for (const SnapshotInfo* snapshot : std::views::reverse(snapshots)) {
    bool has_rule = false;
    bool is_kept = snapshot->is_held;
    for (const RetentionRule& rule : schedule) {
      if (!IsTakenFor(*snapshot, rule)) continue;
      has_rule = true;
      is_kept |= ++counts[rule.interval_seconds] <= rule.keep_count;
    }
    if (has_rule && !is_kept) oldest = snapshot->id;
  }
  return oldest;
}

std::string MakeScheduledName(Timestamp time, ProjectId project) {
  return fmt::format("{}-{:%Y-%m-%d-%H%M%S}", project == kRootProject ? "auto" : "project",
                     fmt::gmtime(time.seconds));
}

}  // namespace hivefs
