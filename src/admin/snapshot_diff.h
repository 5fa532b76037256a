#pragma once

#include "protocol/snapshot_changes.h"
#include "rpc/shard_router.h"

namespace hivefs {

// A directory's change stands for itself only: the entries of a renamed one have not changed, and
// each entry of an added or removed one is a change too.
struct SnapshotChange {
  enum class Kind : uint8_t { kRemoved, kRenamed, kAdded, kModified };

  Kind kind = Kind::kAdded;
  uint8_t differences = 0;  // The InodeDifference bits of kModified.
  uint32_t type = 0;        // The S_IFMT bits.
  uint32_t link_count = 0;  // Of kModified.
  InodeId inode;
  // In the earlier snapshot for kRemoved, and otherwise in the later. It is empty for a modified
  // file whose newest link has been removed.
  std::string path;
  std::string old_path;  // Of kRenamed.
};

// Returns the changes from `earlier` to `later` by path, with work in proportion to their number.
// Paths start at the root of the snapshots' project.
Task<Result<std::vector<SnapshotChange>>> DiffSnapshots(ShardRouter& router, SnapshotId earlier,
                                                        SnapshotId later);

}  // namespace hivefs
