#pragma once

#include "async/semaphore.h"
#include "metadata/leader/coordinator.h"
#include "protocol/snapshot_cut.h"

namespace hivefs::metadata {

// Answers the control leader's requests that take, list and delete snapshots.
class CutService {
 public:
  CutService(const ShardContext& context, const Coordinator& coordinator)
      : context_(context), coordinator_(coordinator) {}

  Task<Result<EmptyReply>> Handle(BeginCutRequest request);
  Task<Result<std::vector<CutOwner>>> Handle(CutRequest request);
  Task<Result<EmptyReply>> Handle(EndCutRequest request);
  Task<Result<EmptyReply>> Handle(DeleteVersionsRequest request);
  Task<Result<std::vector<ShardSnapshotReport>>> Handle(ListShardSnapshotsRequest request);

 private:
  const ShardContext& context_;
  const Coordinator& coordinator_;
  Semaphore merge_mutex_{1};  // Other commands wait behind at most one step of a deletion.
};

}  // namespace hivefs::metadata
