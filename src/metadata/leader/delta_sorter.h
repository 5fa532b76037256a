#pragma once

#include "async/yield_budget.h"
#include "io/environment.h"
#include "io/spill_file.h"
#include "protocol/references.h"

namespace hivefs::metadata {

inline constexpr Duration kStoredRowCost = 1us;  // To scan a row, for YieldBudget.
inline constexpr Duration kDeltaCost = 50ns;

// Sorts and nets any number of deltas in bounded memory, by an external merge sort. Its use is any
// number of AddDeltas, then FinishSorting, then any number of ReadPage, which may be concurrent.
class DeltaSorter {
 public:
  // The calls that spill fail with ENOSPC once `space`, which may be null, is exhausted.
  DeltaSorter(Environment& environment, std::string spill_directory,
              std::shared_ptr<TemporarySpace> space, size_t max_memory_count = size_t{1} << 18)
      : environment_(environment),
        spill_directory_(std::move(spill_directory)),
        space_(std::move(space)),
        max_memory_count_(max_memory_count) {}

  Task<Status> AddDeltas(std::vector<ReferenceDelta> deltas);
  Task<Status> FinishSorting();
  // Ignores request.epoch.
  Task<Result<PullDeltasReply>> ReadPage(PullDeltasRequest request) const;

 private:
  using Deltas = std::vector<ReferenceDelta>;

  // Sorted and netted deltas in file_.
  struct DeltaBlock {
    ChunkHash first_hash;
    ChunkHash last_hash;
    SpillBlock location;
  };

  Task<Status> SpillMemory();
  // `make_deltas` runs on a worker.
  Task<Status> SpillRun(absl::AnyInvocable<Deltas()> make_deltas);
  Task<Status> MergeRuns();

  Environment& environment_;
  const std::string spill_directory_;
  const std::shared_ptr<TemporarySpace> space_;
  const size_t max_memory_count_;
  YieldBudget budget_;
  Deltas deltas_;
  std::unique_ptr<SpillFile> file_;
  std::vector<DeltaBlock> blocks_;
};

// Reads from `sorter`, which may be replaced meanwhile. An error resets it, so that it is rebuilt.
Task<Result<PullDeltasReply>> ReadPageOrDiscard(std::shared_ptr<const DeltaSorter>& sorter,
                                                PullDeltasRequest request);

}  // namespace hivefs::metadata
