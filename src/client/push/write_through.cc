#include "client/push/write_through.h"

#include "async/wait.h"
#include "protocol/snapshot_cut.h"

namespace hivefs {

Status WriteThrough::Begin(SnapshotNumber number) {
  if (IsActive() && number <= number_) {
    if (number == number_) return {};
    return MakeError(ErrorCode::kConflict, "cut {} has superseded cut {}", number_, number);
  }
  number_ = number;
  deadline_ = GetTime() + kMaxWriteThroughDuration;
  has_missed_commit_ = false;
  return {};
}

bool WriteThrough::End(SnapshotNumber number) {
  if (!IsActive() || number != number_) return false;
  number_ = {};
  changed_.NotifyAll();
  return !has_missed_commit_;
}

// The BeginWriteThroughRequest of a later cut awaits the records of this sync by itself.
Task<Status> WriteThrough::AwaitSync(Task<Status> sync, Task<Status> commit) {
  const SnapshotNumber number = number_;
  const TimePoint deadline = GetTime() + kWriteThroughSyncTimeout;
  std::optional<Status> outcome;
  TaskScope scope;
  scope.Spawn([&]() -> Task<> {
    outcome = co_await commit;
    changed_.NotifyAll();
  });
  HIVEFS_CO_TRY(co_await sync);
  while (!outcome && number_ == number && GetTime() < deadline)
    co_await AwaitUntil(deadline, changed_.Wait());
  if (number_ == number && !(outcome && outcome->ok())) has_missed_commit_ = true;
  co_return Status();
}

}  // namespace hivefs
