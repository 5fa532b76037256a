#pragma once

#include <map>

#include "protocol/snapshot_catalog.h"
#include "raft/state_machine.h"

namespace hivefs {

// The driver checks each change before it proposes it, so a change has no precondition.
struct SnapshotCatalogCommand {
  std::vector<SnapshotInfo> stored_snapshots;
  std::optional<SnapshotId> erased_snapshot;
  std::optional<std::pair<ProjectId, SnapshotSchedule>> schedule;  // An empty one is erased.
};

// The control group's replicated list of snapshots and schedules.
class SnapshotCatalog {
 public:
  explicit SnapshotCatalog(ShardStore& store) : store_(store) { LoadFromStore(); }

  void ApplyCommand(const SnapshotCatalogCommand& command);
  void LoadFromStore();
  static bool IsCatalogKey(std::string_view key);
  // See StateMachine::NormalizeRow.
  static Result<std::string> NormalizeRow(std::string_view key, std::string_view value);

  const std::map<SnapshotId, SnapshotInfo>& snapshots() const { return snapshots_; }
  const std::map<ProjectId, SnapshotSchedule>& schedules() const { return schedules_; }
  SnapshotNumber last_number() const { return last_number_; }
  // The project's complete snapshots, oldest first. The pointers are valid until the next command.
  std::vector<const SnapshotInfo*> ListCompleteSnapshots(ProjectId project) const;

  // The number of snapshots of single projects, in any state.
  size_t CountProjectSnapshots() const;

 private:
  ShardStore& store_;
  std::map<SnapshotId, SnapshotInfo> snapshots_;
  std::map<ProjectId, SnapshotSchedule> schedules_;
  SnapshotNumber last_number_;
};

}  // namespace hivefs
