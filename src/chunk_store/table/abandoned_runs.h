#pragma once

#include "io/disk.h"
#include "io/key_value_store.h"

namespace hivefs {

// Removes the run files in `directory` that no manifest in `store` names. Nothing has been written
// to `store` since it was opened, so its manifests are durable, and the removal needs no space.
Task<> RemoveAbandonedRuns(Disk& disk, KeyValueStore& store, std::string directory);

}  // namespace hivefs
