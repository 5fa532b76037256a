#pragma once

#include "async/notifier.h"
#include "metadata/leader/delta_scanner.h"
#include "metadata/leader/delta_sorter.h"
#include "metadata/leader/shard_context.h"

namespace hivefs::metadata {

// kFailedPrecondition unless `epoch` is the last sealed one.
Status CheckSealedEpoch(Tables& tables, uint64_t epoch);

// Serves the sealed outbox, sorted and netted. The run is a function of replicated state, so a
// leader builds it when it is first pulled. The work outlasts the leadership, so that frequent
// elections cannot prevent an epoch.
class SealedRun {
 public:
  explicit SealedRun(const ShardContext& context) : context_(context) {}

  Task<Result<PullDeltasReply>> Handle(PullDeltasRequest request);
  void DiscardRun();
  // Frees the run of an epoch that is no longer the sealed one.
  void DiscardOutdatedRun();

 private:
  Task<Status> BuildRun();
  Task<Status> SortOutbox();
  std::unique_ptr<KeyValueIterator> OpenSealedRows() const;

  const ShardContext& context_;
  std::shared_ptr<const DeltaSorter> sorter_;
  std::shared_ptr<DeltaScanner> scanner_;  // Replaces a sorter that does not fit the disk.
  uint64_t built_epoch_ = 0;               // Of `sorter_`, or of the running build.
  Status build_status_;
  Notifier build_ended_;
  TaskScope build_;
};

}  // namespace hivefs::metadata
