#pragma once

// The one-way messages between the consensus cores of a group.

#include <variant>
#include <vector>

#include "raft/quorum.h"

namespace hivefs {

struct RaftAppendRequest {
  RaftPosition previous;
  std::vector<RaftEntry> entries;
  uint64_t commit_index = 0;
  uint64_t replicated_index = 0;  // All members have the entries up to this index.
  // Empty in a request with entries for a follower that has already accepted one.
  RaftHistory history;
  bool is_sole_voter = false;  // The leader has committed its entries alone.
};

struct RaftAppendAccepted {
  uint64_t match_index = 0;
  uint64_t commit_index = 0;
  uint64_t unapplied_count = 0;  // Entries that are committed and durable, and wait to be applied.
};

struct RaftAppendRejected {
  RaftPosition hint;  // The follower's last entry that may match the leader's log.
};

// Tells a sole voter that the group has continued without it, so it must stop.
struct RaftForkNotice {};

// Confirms leadership for a read barrier.
struct RaftHeartbeatRequest {
  uint64_t commit_index = 0;
};

struct RaftHeartbeatResponse {};

// A pre-vote asks about the term after the sender's, and changes no durable state.
struct RaftVoteRequest {
  bool is_pre_vote = false;
  RaftPosition last;
};

struct RaftVoteResponse {
  RaftEligibility eligibility = RaftEligibility::kNone;  // kNone refuses the vote.
};

// Transfers leadership: the receiver campaigns at once, with no pre-vote.
struct RaftCampaignRequest {};

struct RaftRecoveryRequest {};

struct RaftRecoveryResponse {
  RaftPosition last;
  RaftMemberships memberships;
  // With kRemovedFromGroup, `memberships` are those of the log that the sender deleted.
  RaftDiskCondition disk_condition = RaftDiskCondition::kIntact;
  bool has_restored_disk = false;  // The sender recovers from a recognized restore.
};

using RaftMessageBody =
    std::variant<RaftAppendRequest, RaftAppendAccepted, RaftAppendRejected, RaftHeartbeatRequest,
                 RaftHeartbeatResponse, RaftVoteRequest, RaftVoteResponse, RaftCampaignRequest,
                 RaftRecoveryRequest, RaftRecoveryResponse, RaftForkNotice>;

struct RaftMessageHeader {
  NodeId sender;
  NodeId receiver;
  uint64_t term = 0;
  // A request carries its sender's round, a counter that starts at a random value in each process.
  // The response repeats it, which proves that it was sent after that round began.
  uint64_t round = 0;
  RaftEligibility eligibility = RaftEligibility::kMajority;  // When the message was created.
};

struct RaftMessage {
  RaftMessageHeader header;
  RaftMessageBody body;
};

}  // namespace hivefs
