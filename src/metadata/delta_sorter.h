#pragma once

#include "async/yield_budget.h"
#include "io/environment.h"
#include "protocol/references.h"
#include "raft/state_machine.h"

namespace hivefs::metadata {

inline constexpr Duration kStoredRowCost = 1us;  // To scan or write a row, for YieldBudget.

// Sorts and nets any number of deltas in bounded memory. What does not fit goes to a replica's
// local store, in buckets of hash prefixes, and is netted when its bucket is read.
class DeltaSorter {
 public:
  // The sorter owns the keys of `store` that start with `tag`.
  DeltaSorter(Environment& environment, ShardStore& store, char tag,
              size_t max_memory_count = size_t{1} << 18)
      : environment_(environment), store_(store), tag_(tag), max_memory_count_(max_memory_count) {}

  // A run is Clear, any number of Add, Finish, and any number of Read.
  Task<> Clear();
  Task<> Add(std::vector<ReferenceDelta> deltas);
  Task<> Finish();
  // Ignores request.epoch. If all sums are 0, one page reads the whole range.
  Task<PullDeltasReply> Read(PullDeltasRequest request);

 private:
  Task<> NetInMemory();
  // The result is neither sorted nor netted.
  std::vector<ReferenceDelta> ReadBucket(uint32_t bucket);

  Environment& environment_;
  ShardStore& store_;
  const char tag_;
  const size_t max_memory_count_;
  YieldBudget budget_;
  uint32_t spill_count_ = 0;
  std::vector<ReferenceDelta> deltas_;
};

}  // namespace hivefs::metadata
