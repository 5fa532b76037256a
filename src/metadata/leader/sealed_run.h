#pragma once

#include "async/semaphore.h"
#include "metadata/leader/delta_sorter.h"
#include "metadata/leader/shard_context.h"

namespace hivefs::metadata {

// kFailedPrecondition unless `epoch` is the last sealed one.
Status CheckSealedEpoch(Tables& tables, uint64_t epoch);

// Serves the sealed outbox, sorted and netted. The run is a function of replicated state, so a
// leader builds it when it is first pulled.
class SealedRun {
 public:
  explicit SealedRun(const ShardContext& context) : context_(context) {}

  Task<Result<PullDeltasReply>> Handle(PullDeltasRequest request);

 private:
  Task<Status> BuildRun(uint64_t epoch);

  const ShardContext& context_;
  std::shared_ptr<const DeltaSorter> sorter_;
  uint64_t built_epoch_ = 0;
  Semaphore mutex_{1};
};

}  // namespace hivefs::metadata
