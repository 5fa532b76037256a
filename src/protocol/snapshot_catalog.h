#pragma once

// Requests to the control leader about the pool's snapshots. All are idempotent. Those that change
// anything need CheckSnapshotLevels to pass.

#include <string>
#include <vector>

#include "base/status.h"
#include "base/units.h"
#include "protocol/shard_map.h"
#include "protocol/snapshot_id.h"

namespace hivefs {

inline constexpr size_t kMaxSnapshotCount = 256;  // Of the pool, or of one project.
// Of all projects together. Each metadata shard has a row in memory for each.
inline constexpr size_t kMaxProjectSnapshotCount = 8192;
inline constexpr size_t kMaxCutProjectCount = 256;  // The projects whose snapshots share one cut.
inline constexpr size_t kMaxRetentionRuleCount = 16;
inline constexpr uint64_t kMaxRetentionIntervalSeconds = uint64_t{3660} * 86400;
// A snapshot's index fills the 10 high bits of its inode numbers. That of the pool's snapshots is
// from 1 to this value, and that of a project's is in the following range of the same length.
inline constexpr uint32_t kMaxSnapshotIndex = 511;
static_assert(kMaxSnapshotIndex > kMaxSnapshotCount);
// A host may use a snapshot's name for this long after it sent its request. The name is given to no
// other snapshot meanwhile.
inline constexpr Duration kSnapshotNameLease = 1s;

// `mirror run` creates its snapshots of the source with this request id, which is also its hold on
// them. So SnapshotInfo::is_held is the operator's alone, under a control leader of any release.
inline constexpr uint64_t kMirrorHoldRequestId = 0x6d69'7272'6f72'0001;

enum class SnapshotState : uint8_t { kCreating, kComplete, kDeleting };

// A host whose uncommitted changes a snapshot may lack.
struct LackingHost {
  std::string name;
  JournalId journal;
};

struct SnapshotInfo {
  SnapshotId id;
  std::string name;
  SnapshotState state = SnapshotState::kCreating;
  Timestamp create_time;
  uint32_t index = 0;  // Unique among the complete snapshots that have a given file.
  uint64_t request_id = 0;
  bool is_held = false;
  std::vector<uint64_t> interval_seconds;   // Of the retention rules for which it was taken.
  std::vector<LackingHost> lacking_hosts;   // Empty if the snapshot is exact.
  std::string project_name;                 // Empty in a snapshot of the pool.
  std::vector<ProjectId> omitted_projects;  // Of a snapshot of the pool. Sorted.

  // The name, with that of its project.
  std::string GetLabel() const;
  bool CoversProject(ProjectId project) const;
  bool IsHeldByMirror() const { return request_id == kMirrorHoldRequestId; }
};

// Takes a snapshot in each period of `interval_seconds`, and keeps the newest `keep_count`.
struct RetentionRule {
  uint64_t interval_seconds = 0;
  uint32_t keep_count = 0;
};
using SnapshotSchedule = std::vector<RetentionRule>;

// kFailedPrecondition below node level 1 or host level 1.
Status CheckSnapshotLevels(const ShardMap& map);
Status ValidateSnapshotName(std::string_view name);
Status ValidateSnapshotSchedule(const SnapshotSchedule& schedule);

// Returns once the snapshot is complete.
struct CreateSnapshotRequest {
  static constexpr Method kMethod{
      .name = "control.CreateSnapshot", .allowed_roles = kAdminRoles, .min_level = kLevel1};
  using Reply = SnapshotInfo;

  ProjectId project;
  std::string name;
  uint64_t request_id = 0;  // Random. A repeated request gets the snapshot of the first.
  bool is_strict = false;   // Fails instead of listing a lacking host.
  // Each gets a snapshot of the same instant as `project`, which is then not kRootProject.
  std::vector<ProjectId> further_projects;
  // For a mirror's copy: the hosts of the source that it lacks. The snapshot lists them as its own.
  Extension<std::vector<LackingHost>> lacking_hosts;
};

// Starts the deletion, also of a snapshot that only metadata shards know. RunGcRequest awaits it.
struct RemoveSnapshotRequest {
  static constexpr Method kMethod{
      .name = "control.RemoveSnapshot", .allowed_roles = kAdminRoles, .min_level = kLevel1};
  using Reply = EmptyReply;

  SnapshotId snapshot;
  Extension<bool> ignores_mirror_hold;
};

// Neither RemoveSnapshotRequest nor retention deletes a held snapshot. A release also ends the hold
// of a mirror.
struct HoldSnapshotRequest {
  static constexpr Method kMethod{
      .name = "control.HoldSnapshot", .allowed_roles = kAdminRoles, .min_level = kLevel1};
  using Reply = EmptyReply;

  SnapshotId snapshot;
  bool is_held = false;
};

struct SetSnapshotScheduleRequest {
  static constexpr Method kMethod{
      .name = "control.SetSnapshotSchedule", .allowed_roles = kAdminRoles, .min_level = kLevel1};
  using Reply = EmptyReply;

  ProjectId project;
  SnapshotSchedule schedule;
};

struct ListSnapshotsReply {
  std::vector<SnapshotInfo> snapshots;  // Oldest first.
  SnapshotNumber last_number;
  SnapshotSchedule schedule;
  std::string schedule_error;  // Why the last scheduled snapshot has failed, if it has.
};

struct ListSnapshotsRequest {
  static constexpr Method kMethod{
      .name = "control.ListSnapshots", .allowed_roles = kAdminRoles, .min_level = kLevel1};
  using Reply = ListSnapshotsReply;

  ProjectId project;  // kRootProject also selects the snapshots of all projects.
};

struct NamedSnapshot {
  std::string name;
  SnapshotId id;
  uint32_t index = 0;
};

// For hosts: the complete snapshots of the project, and those of the pool that have it, oldest
// first.
struct ListSnapshotNamesRequest {
  static constexpr Method kMethod{
      .name = "control.ListSnapshotNames", .allowed_roles = kAllRoles, .min_level = kLevel1};
  using Reply = std::vector<NamedSnapshot>;

  ProjectId project;
};

}  // namespace hivefs
