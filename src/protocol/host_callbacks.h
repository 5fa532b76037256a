#pragma once

// Requests from metadata shard leaders to a mounted host (ShardId 0). All are idempotent.

#include "protocol/metadata.h"

namespace hivefs {

// A host answers a recall within this time, with kDraining if necessary.
inline constexpr Duration kRecallReplyTimeout = 300ms;

enum class RecallOutcome : uint8_t {
  kReleased,    // The release has committed.
  kDeclined,    // All earlier writes have committed, and the host keeps the inode.
  kDraining,    // In progress; the shard asks again with the same recall_id.
  kOutOfSpace,  // Like kDraining, but a full pool has stopped the host's commits.
};

struct RecallReply {
  RecallOutcome outcome = RecallOutcome::kDraining;
};

// Asks the owner to commit what it wrote to `inode` before it first saw `recall_id`, and to release
// the inode unless it has a writable handle. A host also releases an ownership that it does not
// know, unless one of its unanswered requests may have granted it.
struct RecallRequest {
  static constexpr Method kMethod{"host.Recall"};
  using Reply = RecallReply;

  OwnedInode inode;
  uint64_t recall_id = 0;
  bool for_write = false;   // Another host needs the ownership itself.
  bool for_append = false;  // It needs it for a descriptor that only appends.
};

// Asks a node (ShardId 0) to send `recall` over its own connection to the host of `journal`.
struct ForwardRecallRequest {
  static constexpr Method kMethod{.name = "rpc.ForwardRecall", .min_level = kLevel2};
  using Reply = RecallReply;

  JournalId journal;
  RecallRequest recall;
};

// The host replies once neither it nor its kernel can use anything cached for `groups`. Without a
// reply, the shard waits for the lease to expire.
struct InvalidateRequest {
  static constexpr Method kMethod{"host.Invalidate"};
  using Reply = EmptyReply;

  ShardId shard;
  std::vector<InodeId> groups;
};

// Measures a round trip on the link that also carries the replies of other hosts.
struct PingHostRequest {
  static constexpr Method kMethod{"host.Ping"};
  using Reply = EmptyReply;
};

struct QueryOpenInodesReply {
  std::vector<InodeId> open_inodes;
};

// Asks which orphans are open or mapped, or are being opened.
struct QueryOpenInodesRequest {
  static constexpr Method kMethod{"host.QueryOpenInodes"};
  using Reply = QueryOpenInodesReply;

  std::vector<InodeId> inodes;
};

}  // namespace hivefs
