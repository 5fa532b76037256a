#pragma once

// Finds out whether a mirror may have lost a part of its last copy.

#include "admin/pool_status.h"

namespace hivefs {

// The digest of a pool that has never lost a log entry.
inline constexpr uint64_t kNoLossDigest = 0x6d69'7272'6f72'0002;

struct MirrorLosses {
  // Changes whenever a shard may have lost log entries. The snapshot of a copy has, as its request
  // id, the digest under which the copy was made.
  uint64_t digest = 0;
  // False if some indexed chunk may have no intact copy.
  bool has_all_chunks = false;
};

// `status` is a result of CollectNodeReports.
uint64_t ComputeLossDigest(const PoolStatus& status);
// Waits until every shard has a leader.
Task<Result<MirrorLosses>> SurveyMirrorLosses(ShardRouter& mirror);

}  // namespace hivefs
