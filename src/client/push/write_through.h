#pragma once

#include "async/notifier.h"
#include "async/task.h"
#include "base/status.h"
#include "protocol/snapshot_id.h"

namespace hivefs {

// While the hive takes a snapshot, a sync also awaits the commit of its records. Otherwise a change
// that depends on the sync could be in the snapshot without them.
class WriteThrough {
 public:
  bool IsActive() const { return number_ && GetTime() < deadline_; }
  // Fails if a later cut is running.
  Status Begin(SnapshotNumber number);
  // Returns true if every sync since Begin of `number` has awaited its commit.
  bool End(SnapshotNumber number);

  // Returns the outcome of `sync`. Its success also waits for `commit`, unless that fails or times
  // out, or the write-through ends.
  Task<Status> AwaitSync(Task<Status> sync, Task<Status> commit);

 private:
  SnapshotNumber number_;
  TimePoint deadline_;
  bool has_missed_commit_ = false;
  Notifier changed_;
};

}  // namespace hivefs
