#pragma once

// The remote procedures between Raft hosts.

#include <optional>
#include <string>
#include <vector>

#include "protocol/method.h"
#include "raft/messages.h"
#include "raft/state_machine.h"

namespace hivefs {

struct RaftControlRequest {
  static constexpr Method kMethod{"raft.Message"};
  using Reply = EmptyReply;
  RaftMessage message;
};

// Carries the append requests of a group that uses attachments.
struct RaftBulkRequest {
  static constexpr Method kMethod{"raft.BulkMessage", kNodeRoles, Channel::kBulk};
  using Reply = EmptyReply;
  RaftMessage message;
};

using RaftSnapshotRows = std::vector<std::pair<std::string, std::string>>;

// Pages are sent in order, and a repeated one has no effect.
struct RaftSnapshotPageRequest {
  static constexpr Method kMethod{"raft.SnapshotPage", kNodeRoles, Channel::kBulk};
  using Reply = EmptyReply;
  NodeId leader;
  uint64_t term = 0;
  uint64_t transfer_id = 0;
  uint64_t page_index = 0;
  RaftSnapshotRows rows;
  std::optional<RaftAppliedState> snapshot_state;  // Set on the last page.
  std::optional<SnapshotPart> part;
};

struct RaftStateDigest;

// See RaftReplicaComparer. A replica answers once for each marker.
struct RaftDigestRequest {
  static constexpr Method kMethod{"raft.Digest"};
  using Reply = RaftStateDigest;
  uint64_t marker_index = 0;
};

// The callee's digest differs from that of a majority, so it restarts as an empty replica.
struct RaftDiscardRequest {
  static constexpr Method kMethod{"raft.Discard"};
  using Reply = EmptyReply;
  uint64_t marker_index = 0;
};

// The callee's digest equals that of every voter. See RaftAppliedState::unverified_index.
struct RaftMarkVerifiedRequest {
  static constexpr Method kMethod{"raft.MarkVerified"};
  using Reply = EmptyReply;
  uint64_t marker_index = 0;
};

struct RaftHistoryReply {
  uint64_t term = 0;
  RaftMemberships memberships;
  RaftHistory history;
};

// To the leader. See RaftHost::CheckReplicaObsolete.
struct RaftHistoryRequest {
  static constexpr Method kMethod{"raft.History"};
  using Reply = RaftHistoryReply;
};

// Sorted (shard, term) pairs in which one of two nodes leads the other.
using RaftLinks = std::vector<std::pair<ShardId, uint64_t>>;

// One heartbeat for all groups of two nodes (ShardId 0).
struct RaftNodeHeartbeatRequest {
  static constexpr Method kMethod{"raft.NodeHeartbeat"};
  using Reply = EmptyReply;
  NodeId sender;
  uint64_t sequence = 0;  // Starts at a random value, and grows by 1 in each interval.
  RaftLinks links;
  uint64_t echoed_sequence = 0;  // Of the callee's last heartbeat that `sender` has received.
  uint64_t map_version = 0;
  // In a large pool: `sender` counts the callee's silence, so the callee must send heartbeats too.
  Extension<bool> expects_heartbeats;
};

// Returns the sequence of the last heartbeat of `node` that the callee has sent or received.
struct RaftHeartbeatSequenceRequest {
  static constexpr Method kMethod{"raft.HeartbeatSequence"};
  using Reply = uint64_t;
  NodeId node;
};

}  // namespace hivefs
