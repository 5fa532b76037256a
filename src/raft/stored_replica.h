#pragma once

// The creation, loading and deletion of a replica's state in the key-value store.

#include <vector>

#include "io/key_value_store.h"
#include "raft/durable_state.h"
#include "raft/recovery/restart_rule.h"
#include "raft/store_keys.h"

namespace hivefs {

struct RaftStoredReplica {
  RaftDurableState state;  // With write serial 0, it may not be stored yet.
  RaftAppliedRecord applied;
  std::optional<RaftParentState> parent;  // Never stored. See RaftCore::GetParentState.
};

// Returns the stored replica, or else a new one as RaftHost::OpenGroup describes it.
Result<RaftStoredReplica> LoadRaftReplica(KeyValueStore& store, ShardId shard,
                                          std::vector<NodeId> initial_voters);

// True if no applied entry after `common_position` has changed the state.
bool CanKeepRaftRows(const RaftAppliedRecord& applied, std::optional<RaftPosition> common_position);

// Deletes the log and the replicated store, and returns a replica that knows of its loss and needs
// a snapshot. The local store stays, because it may locate the only copy of a chunk.
// If CanKeepRaftRows, it deletes only the log.
Result<RaftStoredReplica> ResetRaftReplica(KeyValueStore& store, ShardId shard,
                                           std::optional<RaftPosition> common_position);

// Leaves a tombstone, so that a later replica of `shard`, or of a descendant, can only join the
// existing group.
Status DeleteRaftReplica(KeyValueStore& store, ShardId shard);
std::vector<ShardId> ListRaftTombstones(KeyValueStore& store);

}  // namespace hivefs
