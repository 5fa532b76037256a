#pragma once

// The one-time start of shards with a sole voter (docs/development/consensus.md#bootstrap).

#include "admin/pool_status.h"
#include "config/config.h"

namespace hivefs {

// Writes the file that permits one bootstrap into the pool directory, if `map` needs one.
Status CreateBootstrapPermit(const Config& admin, const ShardMap& map);
bool HasBootstrapPermit(const Config& admin);

// True if the pool has stored chunks or finished a GC epoch. A sole voter that awaits a bootstrap
// may then have lost data.
bool HasPoolBeenUsed(const PoolStatus& status);

// Waits until all nodes answer, bootstraps those that wait, and removes the permit. Returns their
// count. Fails with kFailedPrecondition if a node waits, and the permit is gone or the pool has
// been used.
Task<Result<uint64_t>> BootstrapPool(ShardRouter& router, Config admin, TimePoint deadline);

}  // namespace hivefs
