#pragma once

#include <string>
#include <string_view>

#include "base/status.h"
#include "raft/entry_log.h"

namespace hivefs {

// The result of a replica's writes: what it would restart from.
struct RaftDurableState {
  // Random. It separates this replica's log records from those of a removed one of the same shard.
  uint64_t replica_id = 0;
  uint64_t write_serial = 0;
  RaftHardState hard_state;
  uint64_t commit_index = 0;
  RaftEntryLog log{RaftPosition{}};
  // From the tombstone of an earlier replica on this node, if any.
  RaftMemberships memberships_at_removal;

  RaftMemberships FindMemberships(const RaftAppliedState& applied) const;
  // True if `write` is the next one and fits the log.
  bool CanApplyWrite(const RaftWrite& write) const;
  void ApplyWrite(RaftWrite write);

  // The checkpoint that replaces the replica's records in the shared log.
  std::string EncodeCheckpoint() const;
  static Result<RaftDurableState> DecodeCheckpoint(std::string_view bytes);
};

// A record of the shared log.
struct RaftLogRecord {
  ShardId shard;
  uint64_t replica_id = 0;
  RaftWrite write;
};

// Makes the log end before `first_index` at the latest. See RaftCore::DiscardEntries.
void TruncateRaftWrite(RaftWrite& write, uint64_t first_index);

}  // namespace hivefs
