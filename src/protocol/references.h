#pragma once

// The metadata shards' part of a garbage collection epoch. Epochs count from 1, without gaps.

#include "protocol/metadata.h"

namespace hivefs {

inline constexpr uint32_t kMaxReplyDeltaCount = 16384;

struct ReferenceDelta {
  ChunkHash hash;
  int64_t delta = 0;

  bool operator==(const ReferenceDelta&) const = default;
};

// Removes the orphans that no host owns or has open, and returns when their extents, and those of
// truncated files, are in the outbox. Leaders also do this periodically.
struct ReapOrphansRequest {
  static constexpr Method kMethod{"metadata.ReapOrphans"};
  using Reply = EmptyReply;
};

// Turns the outbox into the immutable run of `epoch`, and discards the previous run. Has no effect
// if `epoch` is already sealed.
struct SealRequest {
  static constexpr Method kMethod{"metadata.Seal"};
  using Reply = EmptyReply;

  uint64_t epoch = 0;
};

struct PullDeltasReply {
  std::vector<ReferenceDelta> deltas;  // Sorted by hash, netted, and not 0.
  bool is_end = false;
};

// Reads the run of `epoch` for the hash prefixes [prefix_begin, prefix_end). Fails with
// kFailedPrecondition unless `epoch` is the last sealed one.
struct PullDeltasRequest {
  static constexpr Method kMethod{"metadata.PullDeltas", kAdminRoles, Channel::kBulk};
  using Reply = PullDeltasReply;

  uint64_t epoch = 0;
  uint32_t prefix_begin = 0;
  uint32_t prefix_end = 0;
  std::optional<ChunkHash> after_hash;
  uint32_t max_count = kMaxReplyDeltaCount;
};

struct ListRechunkCandidatesReply {
  std::vector<InodeId> inodes;  // Sorted; empty at the end.
};

// Lists linked, unowned files with needs_rechunk.
struct ListRechunkCandidatesRequest {
  static constexpr Method kMethod{"metadata.ListRechunkCandidates"};
  using Reply = ListRechunkCandidatesReply;

  InodeId after_inode;
};

struct RechunkReply {
  uint64_t content_version = 0;
};

// Replaces ranges by other chunks with equal bytes, and keeps the timestamps. The chunks are
// prepared and stored as for a write. Fails with kConflict if the inode is owned or its
// content_version differs, which a retry of an applied request also gets.
struct RechunkRequest {
  static constexpr Method kMethod{"metadata.Rechunk"};
  using Reply = RechunkReply;

  MountId mount;
  InodeId inode;
  uint64_t content_version = 0;
  std::vector<RangeUpdate> ranges;
  bool is_complete = false;  // Clears needs_rechunk.
};

}  // namespace hivefs
