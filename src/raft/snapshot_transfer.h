#pragma once

#include "raft/replica_comparer.h"

namespace hivefs {

// Streams the replicated state to `target`, one page at a time, and resumes at the same page after
// a broken connection. Returns the index of the installed snapshot. It is not completed if a row is
// malformed, or if other replicas have answered for the same index and none has the same rows.
Task<Result<uint64_t>> SendRaftSnapshot(const RaftServices& services, ShardId shard,
                                        const StateMachine& state_machine,
                                        RaftReplicaComparer& comparer, NodeId target,
                                        uint64_t term);

// Stages the pages of the newest transfer.
class RaftSnapshotReceiver {
 public:
  // Returns true if `page` completes the snapshot. Fails if it is malformed, or an earlier page is
  // missing. Calls must not overlap.
  Task<Result<bool>> StagePage(RaftSnapshotPageRequest& page, RaftReplicaStores& stores,
                               StateMachine& state_machine);

 private:
  uint64_t transfer_id_ = 0;
  uint64_t next_page_index_ = 0;
};

}  // namespace hivefs
