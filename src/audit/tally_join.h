#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "protocol/audit.h"
#include "protocol/chunk.h"
#include "rpc/shard_router.h"

namespace hivefs::audit {

// An intact record of a chunk in an erasure-coded shard.
struct ListedRecord {
  NodeId node;
  Extension<FragmentId> fragment;
  bool is_on_replica = false;
};

// What the sources say about one hash.
struct Tally {
  int64_t recount = 0;
  int64_t extent_count = 0;
  int64_t indexed_count = 0;
  bool is_stored = false;
  uint32_t intact_count = 0;  // On holders.
  uint32_t surplus_count = 0;
  uint32_t temporary_count = 0;  // The part of `surplus_count` that is on the shard's replicas.
  uint32_t corrupt_count = 0;
  // Only in an erasure-coded shard.
  Extension<ChunkLayout> layout;
  std::vector<ListedRecord> records;
};

struct TallyPage {
  std::vector<std::pair<ChunkHash, Tally>> tallies;  // Sorted. Not empty unless is_end.
  bool is_end = false;
};

// Returns the page after a hash.
using TallySource = std::function<Task<Result<TallyPage>>(std::optional<ChunkHash>)>;

// One source for each metadata shard. `request` selects the audit and the range.
std::vector<TallySource> MakeRecountSources(ShardRouter& router, const PullRecountRequest& request);

// Joins sorted sources by hash, with under two pages of each in memory.
class TallyJoin {
 public:
  explicit TallyJoin(const std::vector<TallySource>& sources,
                     std::optional<ChunkHash> after_hash = {});

  Task<Result<TallyPage>> ReadPage();

 private:
  struct Cursor {
    TallySource source;
    std::optional<ChunkHash> last_hash;
    std::deque<std::pair<ChunkHash, Tally>> tallies;
    bool is_end = false;
    size_t refill_size = 0;  // Refilling early lets many sources share one round trip.
  };

  static Task<Status> RefillCursor(Cursor& cursor);

  std::vector<Cursor> cursors_;
};

}  // namespace hivefs::audit
