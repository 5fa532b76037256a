#pragma once

// The metadata shards' part of a garbage collection epoch. Epochs count from 1. Only a recount
// leaves a gap.

#include "protocol/metadata.h"

namespace hivefs {

inline constexpr uint32_t kMaxReplyDeltaCount = 16384;

struct ReferenceDelta {
  ChunkHash hash;
  int64_t delta = 0;

  bool operator==(const ReferenceDelta&) const = default;
};

// Removes the orphans that no host owns or has open, and returns when their extents, and those of
// truncated files, are in the outbox. Leaders also do this periodically, with a longer wait for
// silent hosts.
struct ReapOrphansRequest {
  static constexpr Method kMethod{"metadata.ReapOrphans", kAdminRoles};
  using Reply = EmptyReply;

  // Only starts the next periodic pass early, if the number of hosts permits. Needs node level 1.
  Extension<bool> is_periodic;
};

// Turns the outbox into the immutable run of `epoch`, and discards the previous run. Has no effect
// if `epoch` is already sealed.
struct SealRequest {
  static constexpr Method kMethod{"metadata.Seal"};
  using Reply = EmptyReply;

  uint64_t epoch = 0;
  bool may_skip_epochs = false;  // Set if every chunk shard will recount, and so needs no run.
};

struct PullDeltasReply {
  std::vector<ReferenceDelta> deltas;  // Sorted by hash, netted, and not 0.
  bool is_end = false;
};

// Reads the run of `epoch` for the hash prefixes [prefix_begin, prefix_end). Fails with
// kFailedPrecondition unless `epoch` is the last sealed one.
struct PullDeltasRequest {
  static constexpr Method kMethod{.name = "metadata.PullDeltas",
                                  .allowed_roles = kAdminRoles,
                                  .channel = Channel::kBulk,
                                  .retries_on_slow_node = true};
  using Reply = PullDeltasReply;

  uint64_t epoch = 0;
  uint32_t prefix_begin = 0;
  uint32_t prefix_end = 0;
  std::optional<ChunkHash> after_hash;
  uint32_t max_count = kMaxReplyDeltaCount;
};

struct RechunkFilesReply {
  bool has_files = false;  // A file awaits re-chunking, or keeps parts of shared chunks.
};

// Re-chunks every unowned file that needs it, and whose references a finished epoch has counted.
// Leaders also do this periodically for idle files.
struct RechunkFilesRequest {
  static constexpr Method kMethod{"metadata.RechunkFiles", kAdminRoles};
  using Reply = RechunkFilesReply;

  // Only makes the owners commit and release those files, for a request after the next epoch.
  bool only_recalls = false;
};

}  // namespace hivefs
