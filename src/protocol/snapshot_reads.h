#pragma once

// Reads of a snapshot, from hosts to metadata shards. A reply never changes, so it needs no lease
// and no recall, and any verified replica that retains the snapshot answers. A leader that does not
// retain it answers kNotFound.
//
// The inodes of these replies have no owner and no unfinished append.

#include "protocol/metadata.h"
#include "protocol/shard_map.h"
#include "protocol/snapshot_id.h"

namespace hivefs {

constexpr Method MakeSnapshotReadMethod(std::string_view name, RoleSet roles = kAllRoles) {
  return {.name = name, .allowed_roles = roles, .min_level = kLevel1, .is_any_replica = true};
}

// In a snapshot, an empty directory that is its own parent replaces the root of an omitted project.
inline bool IsOmittedProjectRoot(const Inode& inode) {
  return inode.parent == inode.id && inode.id != GetProjectRoot(kRootProject);
}

struct GetSnapshotInodeRequest {
  static constexpr Method kMethod = MakeSnapshotReadMethod("metadata.GetSnapshotInode");
  using Reply = Inode;

  SnapshotId snapshot;
  InodeId inode;
};

// Returns nullopt if the name is absent.
struct SnapshotLookupRequest {
  static constexpr Method kMethod = MakeSnapshotReadMethod("metadata.SnapshotLookup");
  using Reply = std::optional<DirectoryEntry>;

  SnapshotId snapshot;
  InodeId directory;
  std::string name;
};

struct ReadSnapshotDirectoryReply {
  std::vector<DirectoryEntry> entries;  // In cookie order, without the dot names.
  bool is_end = false;
};

struct ReadSnapshotDirectoryRequest {
  static constexpr Method kMethod = MakeSnapshotReadMethod("metadata.ReadSnapshotDirectory");
  using Reply = ReadSnapshotDirectoryReply;

  SnapshotId snapshot;
  InodeId directory;
  uint64_t after_cookie = 0;
  uint32_t max_count = kMaxReplyEntryCount;
};

struct GetSnapshotExtentsRequest {
  static constexpr Method kMethod = MakeSnapshotReadMethod("metadata.GetSnapshotExtents");
  using Reply = GetExtentsReply;

  SnapshotId snapshot;
  GetExtentsRequest page;
};

}  // namespace hivefs
