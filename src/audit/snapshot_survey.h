#pragma once

#include "protocol/snapshot_catalog.h"
#include "protocol/snapshot_cut.h"
#include "rpc/shard_router.h"

namespace hivefs {

struct SurveyedSnapshot {
  SnapshotInfo info;
  SnapshotUsage usage;
  // Only metadata shards know it, because some group has lost log entries. Its name is made up.
  bool is_unknown = false;
  std::vector<ShardId> lost_shards;  // These should retain it, and do not.
  // The pool is a mirror, and this is the newest of its copies that no shard has lost.
  bool is_last_mirror_copy = false;

  // "complete", "creating", "deleting", "damaged" or "unknown".
  std::string_view GetStateName() const;
};

struct SnapshotSurvey {
  std::vector<SurveyedSnapshot> snapshots;  // Oldest first.
  SnapshotSchedule schedule;
  std::string schedule_error;
  Status shard_error;  // Unless it is a success, the usage omits some metadata shards.
};

// Compares the control group's list of snapshots with those of the metadata shards. Each of the
// rounds of requests gets `timeout`, if that is set. kRootProject also selects the snapshots
// of all projects.
Task<Result<SnapshotSurvey>> SurveySnapshots(ShardRouter& router, ProjectId project,
                                             std::optional<Duration> timeout);

struct SnapshotAudit {
  std::vector<std::string> problems;
  std::vector<std::string> damaged_snapshots;  // Their names. Some of their files cannot be read.
};

// Checks the versions of all snapshots, and finds those that use one of `missing_hashes`.
Task<Result<SnapshotAudit>> AuditSnapshots(ShardRouter& router,
                                           std::span<const ChunkHash> missing_hashes,
                                           uint32_t page_count);

}  // namespace hivefs
