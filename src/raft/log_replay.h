#pragma once

#include <set>
#include <string>

#include "async/task.h"
#include "io/disk.h"
#include "io/key_value_store.h"
#include "raft/store_keys.h"

namespace hivefs {

void PutRaftLogAnchor(KeyValueBatch& batch, const RaftLogAnchor& anchor);

// Merges the shared log into the groups' checkpoints, and durably anchors an empty log with
// `new_salt`. If a synced frame is lost, every group is marked as damaged. Returns the stored
// groups.
Task<Result<std::set<ShardId>>> ReplayRaftLog(Disk& disk, KeyValueStore& store,
                                              std::string log_directory, uint64_t new_salt);

}  // namespace hivefs
