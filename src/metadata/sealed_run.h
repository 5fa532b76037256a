#pragma once

#include <map>

#include "async/semaphore.h"
#include "metadata/shard_context.h"

namespace hivefs::metadata {

// Serves the sealed outbox, sorted and netted. The run is a function of replicated state, so a
// leader builds it in memory when it is first pulled: whole if it has at most `max_delta_count`
// deltas, and otherwise one window at a time for each puller.
class SealedRun {
 public:
  explicit SealedRun(const ShardContext& context, size_t max_delta_count = size_t{1} << 20)
      : context_(context), max_delta_count_(max_delta_count) {}

  Task<Result<PullDeltasReply>> Handle(PullDeltasRequest request);

 private:
  // All deltas of a prefix range with hashes in (after_hash, last_hash].
  struct Window {
    std::optional<ChunkHash> after_hash;
    std::optional<ChunkHash> last_hash;  // nullopt if the window reaches the end of the range.
    std::vector<ReferenceDelta> deltas;
  };

  Task<Window> BuildWindow(PullDeltasRequest range, size_t max_count);
  Status CheckEpoch(uint64_t epoch);

  const ShardContext& context_;
  const size_t max_delta_count_;
  uint64_t epoch_ = 0;
  std::optional<Window> whole_run_;
  std::map<std::pair<uint32_t, uint32_t>, Window> windows_;  // By prefix range.
  Semaphore mutex_{1};
};

}  // namespace hivefs::metadata
