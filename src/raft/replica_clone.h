#pragma once

// The stored half of a split: each child gets a copy of the parent's replica, and continues its log
// (docs/development/consensus.md#splits).

#include <functional>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "io/key_value_store.h"

namespace hivefs {

// Returns whether `child` gets the row of the parent's local store with `key`. Runs on a worker.
using RaftLocalRowFilter = std::function<bool(ShardId child, std::string_view key)>;

// Replaces the closed replica of `parent` by one for each of `children`. The last batch deletes the
// parent and creates all checkpoints, so a crash leaves either the parent or all children.
Status CloneRaftReplica(KeyValueStore& store, ShardId parent, const std::vector<ShardId>& children,
                        const RaftLocalRowFilter& inherits_local_row);

// Deletes the rows that an interrupted clone has written for `shard`, which has no checkpoint.
void DeletePartialRaftClone(KeyValueStore& store, ShardId shard);

}  // namespace hivefs
