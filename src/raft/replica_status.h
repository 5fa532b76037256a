#pragma once

#include <cstdint>
#include <vector>

#include "base/ids.h"

namespace hivefs {

enum class RaftRole : uint8_t { kFollower, kPreCandidate, kCandidate, kLeader };

// The leader's view of another member.
struct RaftFollowerStatus {
  NodeId node;
  uint64_t lag_entries = 0;  // Committed entries that it has not acknowledged.
  bool is_responsive = false;
  bool is_recovering = false;
  bool is_receiving_snapshot = false;
  bool is_replicating = false;  // Its log matches, and new entries are streamed to it.
  bool is_excluded = false;     // It recovers from a known loss of state, and counts in no quorum.
};

// One replica's view of its group. Encodable with base/codec.h.
struct RaftReplicaStatus {
  ShardId shard;
  RaftRole role = RaftRole::kFollower;
  uint64_t term = 0;
  NodeId leader;  // 0 if unknown.
  // The newest membership in the local log; empty until a joining replica has its snapshot.
  std::vector<NodeId> voters;
  std::vector<NodeId> learners;
  uint64_t membership_index = 0;  // Committed if at most commit_index.
  uint64_t last_index = 0;
  uint64_t commit_index = 0;
  uint64_t applied_index = 0;
  // After a start, the replica's votes and acknowledgements count toward a majority only once all
  // other voters have reported their log positions.
  bool is_recovering = false;
  // The nodes whose report, or whose reported log entries, the replica needs.
  std::vector<NodeId> awaited_nodes;
  std::vector<RaftFollowerStatus> followers;  // Only on the leader.
  // Only on the leader: a majority has synced the fact that the membership committed. Before that,
  // a restarted replica may still need a response from a node that the membership removes.
  bool is_membership_final = false;
  // This replica and others, together a majority, have empty or damaged disks. It waits until the
  // operator accepts the data loss.
  bool has_lost_majority = false;
  // The replica has stopped before a committed entry that only a later version can apply.
  bool has_undecodable_entry = false;
  // Only on the leader: the replicas have different rows, and no majority agrees.
  bool has_diverged = false;
  // The replica started from an empty or damaged disk, and has not caught up since.
  bool has_lost_state = false;
  // The replica has stopped, because its log and another one hold different committed entries.
  bool has_forked = false;
  bool has_restored_disk = false;  // It recovers from a recognized restore.
};

}  // namespace hivefs
