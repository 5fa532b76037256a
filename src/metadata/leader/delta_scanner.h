#pragma once

#include <map>

#include "async/notifier.h"
#include "async/yield_budget.h"
#include "io/key_value_store.h"
#include "protocol/references.h"

namespace hivefs::metadata {

// Gives the pages of a DeltaSorter with no disk space and bounded memory, so that GC can free a
// full disk. Each scan of all rows yields the next window of every range that a request waits for.
class DeltaScanner {
 public:
  // Returns a cursor over rows of deltas, each sorted by hash. All its cursors have equal rows.
  using RowSource = std::function<Result<std::unique_ptr<KeyValueIterator>>()>;

  explicit DeltaScanner(RowSource open_rows, size_t max_memory_count = size_t{1} << 18)
      : open_rows_(std::move(open_rows)), max_memory_count_(max_memory_count) {}

  // Ignores request.epoch. Calls may be concurrent.
  Task<Result<PullDeltasReply>> ReadPage(PullDeltasRequest request);

 private:
  // The netted deltas of the range of `request`, after its `after_hash` and up to `last_hash`.
  struct Window {
    PullDeltasRequest request;
    std::optional<ChunkHash> last_hash;  // nullopt if the window reaches the end of the range.
    std::vector<ReferenceDelta> deltas;
    Promise<Status> filled;

    void AddDeltas(std::span<const ReferenceDelta> row, size_t max_count);
    void NetAndTruncate(size_t max_count);
  };

  Task<> RunScans();
  Task<Status> FillWindows(std::vector<std::shared_ptr<Window>> windows);

  const RowSource open_rows_;
  const size_t max_memory_count_;
  std::map<std::pair<uint32_t, uint32_t>, std::shared_ptr<const Window>> windows_by_range_;
  std::vector<std::shared_ptr<Window>> requested_windows_;
  bool is_scanning_ = false;
  TaskScope scope_;
};

}  // namespace hivefs::metadata
