#pragma once

#include "protocol/snapshot_catalog.h"
#include "rpc/shard_router.h"

namespace hivefs {

// Makes one attempt to have all metadata shards retain the committed state of one instant as
// `snapshot` (models/snapshot_cut.pml). Shards delay changes for at most twice `max_delay`. Returns
// the hosts whose confirmed changes the snapshot may lack. After a failure, the caller must delete
// the snapshot, which also ends the delays.
Task<Result<std::vector<LackingHost>>> RunSnapshotCut(ShardRouter& router, SnapshotId snapshot,
                                                      Duration max_delay);

}  // namespace hivefs
