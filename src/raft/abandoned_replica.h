#pragma once

// After an accepted loss, a returning replica may have the only copy of the lost entries. Before it
// is rebuilt or removed, its rows are copied to a separate key-value store
// (docs/administration/runbook.md#abandoned-replicas).

#include <memory>
#include <string>

#include "io/environment.h"
#include "raft/store_keys.h"

namespace hivefs {

// The stored state of one replica at one instant.
struct RaftReplicaRows {
  ShardId shard;
  KeyValueBatch records;  // The log anchor, the checkpoint and the applied record.
  std::shared_ptr<KeyValueIterator> data_cursor;
};

// The replica must not write to `store` during the call.
RaftReplicaRows OpenRaftReplicaRows(KeyValueStore& store, ShardId shard);

// Durably copies `rows` to the store `<directory_prefix>N/store`, for the lowest N that has no
// other replica of that shard. Calls must not overlap.
Task<Status> SetAsideRaftReplica(Environment& environment, RaftReplicaRows rows,
                                 std::string directory_prefix);

}  // namespace hivefs
