#pragma once

#include "protocol/snapshot_catalog.h"
#include "protocol/snapshot_cut.h"
#include "rpc/shard_router.h"

namespace hivefs {

// Makes one attempt to have all metadata shards retain the committed state of one instant as
// the snapshots of `cut` (models/snapshot_cut.pml). Shards delay changes for at most twice its
// `max_delay_ms`. Returns the hosts whose confirmed changes the snapshots may lack. After a
// failure, the caller must delete the snapshots, which also ends the delays.
Task<Result<std::vector<LackingHost>>> RunSnapshotCut(ShardRouter& router, CutRequest cut);

}  // namespace hivefs
