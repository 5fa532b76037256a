#pragma once

// The values that Raft replicas store and exchange. All are encodable with base/codec.h.

#include <algorithm>
#include <compare>
#include <cstdint>
#include <vector>

#include "base/buffer.h"
#include "base/codec.h"
#include "base/ids.h"

namespace hivefs {

// The identity of a log entry. Of two logs, the one with the greater last position is more recent.
struct RaftPosition {
  uint64_t term = 0;
  uint64_t index = 0;

  auto operator<=>(const RaftPosition&) const = default;
};

// The initial voters of a group start as if from an empty snapshot at this position. A joining
// replica starts before it, and so receives the membership with a snapshot.
inline constexpr RaftPosition kRaftBootstrapPosition{.term = 1, .index = 1};

// An accepted data loss, or the recognized restore of a majority, raises the term to the next
// multiple of this. So the terms of lost entries are not used again, and each later leader knows of
// the loss.
inline constexpr uint64_t kRaftTermsPerDataLoss = uint64_t{1} << 32;
// A restored majority also sets this bit of the term, because no operator has accepted its loss.
inline constexpr uint64_t kRaftUnacceptedLossBit = kRaftTermsPerDataLoss / 2;

inline bool ContainsNode(const std::vector<NodeId>& nodes, NodeId node) {
  return std::ranges::find(nodes, node) != nodes.end();
}

struct RaftMembership {
  RaftPosition position;  // Of the entry that introduced it.
  std::vector<NodeId> voters;
  // One of two voters is also listed here to announce its removal, and still votes.
  std::vector<NodeId> learners;

  bool HasVoter(NodeId node) const { return ContainsNode(voters, node); }
  bool HasMember(NodeId node) const { return HasVoter(node) || ContainsNode(learners, node); }
};

// The memberships of one log. They are equal unless a change is not yet known to have committed.
struct RaftMemberships {
  RaftMembership committed;
  RaftMembership latest;

  bool HasVoter(NodeId node) const { return committed.HasVoter(node) || latest.HasVoter(node); }
};

enum class RaftEntryType : uint8_t { kCommand, kNoOperation, kMembership };

struct RaftEntry {
  uint64_t term = 0;
  RaftEntryType type = RaftEntryType::kCommand;
  // For kMembership, the encoded RaftMembership. For kNoOperation, RaftTermRecord::nonce.
  Buffer command;
  bool has_attachment = false;
  BufferList attachment;  // Empty once released, and always in the stored log.
};

// What a replica knows about the loss of its earlier state. A restored disk appears intact.
enum class RaftDiskCondition : uint8_t { kIntact, kEmpty, kDamaged, kRemovedFromGroup };

struct RaftHardState {
  uint64_t term = 0;
  NodeId vote;
  RaftDiskCondition disk_condition = RaftDiskCondition::kIntact;

  bool operator==(const RaftHardState&) const = default;
};

// One atomic change of a replica's durable state.
struct RaftWrite {
  uint64_t serial = 0;  // Consecutive over the life of the replica.
  RaftHardState hard_state;
  uint64_t commit_index = 0;
  uint64_t first_index = 0;  // `entries` replace all entries from this index on.
  std::vector<RaftEntry> entries;
};

// The first entry of a term. After a restore, one node can lead the same term twice, so only the
// random `nonce` tells the entries of the two processes apart.
struct RaftTermRecord {
  RaftPosition position;
  uint64_t nonce = 0;

  bool operator==(const RaftTermRecord&) const = default;
};

// The latest terms of a log, trimmed entries included, in order. Terms that a release before 0.3.0
// led have no record.
using RaftHistory = std::vector<RaftTermRecord>;

// The log prefix whose effect a store or a snapshot holds.
struct RaftAppliedState {
  RaftPosition position;
  RaftMembership membership;
  // Unless 0, the rows derive from a snapshot at this index that no second replica has confirmed.
  // They share any damage of its sender, so they count in no majority of a comparison.
  uint64_t unverified_index = 0;
  Extension<RaftHistory> history;
};

}  // namespace hivefs
