#pragma once

#include <set>

#include "async/notifier.h"
#include "async/task_scope.h"
#include "control/control_state.h"

namespace hivefs {

// Takes and deletes snapshots, and runs their schedules, for as long as this node leads the control
// group. It deletes the unfinished snapshots of earlier leaders.
class SnapshotDriver {
 public:
  SnapshotDriver(Environment& environment, ShardRouter& router, Replica& replica,
                 ControlState& state);

  Task<Result<SnapshotInfo>> HandleRequest(CreateSnapshotRequest request);
  Task<Result<EmptyReply>> HandleRequest(RemoveSnapshotRequest request);
  Task<Result<EmptyReply>> HandleRequest(HoldSnapshotRequest request);
  Task<Result<EmptyReply>> HandleRequest(SetSnapshotScheduleRequest request);
  Task<Result<ListSnapshotsReply>> HandleRequest(ListSnapshotsRequest request);
  Task<Result<std::vector<NamedSnapshot>>> HandleRequest(ListSnapshotNamesRequest request);
  // Returns once the deletions that have started before this call are complete.
  Task<> AwaitDeletions();

 private:
  // Runs `change` in `tasks_`, so that a closed connection cannot cancel it.
  template <typename Value>
  Task<Value> RunDetached(Task<Value> change);
  // Confirms the leadership, and that the pool can have snapshots of `project`.
  Task<Status> AdmitRequest(ProjectId project);
  Task<> CommitChange(SnapshotCatalogCommand command);

  // Takes `snapshots` in one cut, and returns the first. They have one name, and the fields that
  // their request or schedule determines. A snapshot of the pool has its own cut.
  Task<Result<SnapshotInfo>> CreateSnapshots(std::vector<SnapshotInfo> snapshots, bool is_strict);
  // Checks the name, and the limits with `added_count` new snapshots of projects.
  Status CheckNewSnapshot(const SnapshotInfo& snapshot, size_t added_count) const;
  Task<Status> CheckPoolForCut();
  Task<Result<SnapshotInfo>> TryCut(std::vector<SnapshotInfo> snapshots, bool is_strict,
                                    Duration max_delay);
  uint32_t ChooseIndex(ProjectId project) const;

  // Fails if the pool is a mirror, and `snapshot` is the newest of its copies that all metadata
  // shards retain.
  Task<Status> CheckLastMirrorCopy(const SnapshotInfo& snapshot);
  Task<Result<EmptyReply>> RemoveSnapshot(RemoveSnapshotRequest request);
  Task<Result<EmptyReply>> HoldSnapshot(HoldSnapshotRequest request);
  Task<Result<EmptyReply>> SetSchedule(SetSnapshotScheduleRequest request);
  Task<> BeginDeletion(SnapshotInfo snapshot);
  Task<> FinishDeletion(SnapshotId id);

  Task<> RunSchedules();
  // Returns the due snapshots of the next cut, from the schedules of `first_project` and later
  // ones.
  std::vector<SnapshotInfo> ListDueSnapshots(ProjectId first_project);
  void SetScheduleError(ProjectId project, const Status& status);
  Task<> RemoveExpiredSnapshots(ProjectId project);

  Environment& environment_;
  ShardRouter& router_;
  Replica& replica_;
  ControlState& state_;
  const SnapshotCatalog& catalog_ = state_.snapshots();
  const TimePoint start_time_ = GetTime();
  Semaphore cut_mutex_{1};
  Semaphore change_mutex_{1};  // Held from the check of a complete snapshot to its change.
  TimePoint next_cut_time_;
  SnapshotNumber last_shard_number_;  // The latest cut that a shard has reported.
  std::map<std::string, TimePoint> name_reuse_times_;
  std::map<ProjectId, std::string> schedule_errors_;
  std::set<ProjectId> unchecked_projects_;  // Their snapshots may have expired.
  Notifier catalog_changed_;
  TaskScope tasks_;
};

}  // namespace hivefs
