#pragma once

#include <set>

#include "async/semaphore.h"
#include "async/task_scope.h"
#include "metadata/leader/delta_sorter.h"
#include "metadata/leader/shard_context.h"
#include "protocol/audit.h"

namespace hivefs::metadata {

// Answers an audit from scans of the stored keys. It uses neither the file map code nor the
// statistics, whose results it is there to check.
class AuditSource {
 public:
  explicit AuditSource(const ShardContext& context) : context_(context) {}

  Task<Result<PullDeltasReply>> Handle(PullRecountRequest request);
  Task<Result<std::vector<InodeId>>> Handle(FindChunkUsersRequest request);
  Task<Result<AuditSnapshotsReply>> Handle(AuditSnapshotsRequest request);
  Task<Result<std::vector<FoundEntry>>> Handle(FindEntriesRequest request);
  Task<Result<std::vector<DirectorySummary>>> Handle(ListDirectoriesRequest request);

 private:
  struct Recount {
    std::shared_ptr<const DeltaSorter> sorter;
    uint64_t epoch = 0;
    std::set<uint64_t> audit_numbers;  // The audits that started before the sorter's scan.
    Semaphore mutex{1};
    TimePoint last_read_time;
  };

  Task<Status> CountReferences(DeltaSorter& sorter, RecountKind kind, uint64_t epoch);
  // A sorter takes about as much disk space as the file maps.
  Task<> ClearWhenUnused(Recount& recount);
  Task<Status> CountLinks(DeltaSorter& sorter);

  const ShardContext& context_;
  std::array<Recount, 3> recounts_;  // By RecountKind.
  TaskScope scope_;
};

}  // namespace hivefs::metadata
