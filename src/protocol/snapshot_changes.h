#pragma once

// The differences between two snapshots, from an administrator to metadata shards. The rules of
// protocol/snapshot_reads.h apply.

#include "protocol/snapshot_reads.h"

namespace hivefs {

inline constexpr size_t kMaxLocatedInodeCount = 512;

struct SnapshotLink {
  InodeId directory;
  std::string name;
  InodeId inode;
  uint32_t type = 0;  // The S_IFMT bits.
};

struct ChangedRows {
  std::vector<SnapshotLink> removed_links;
  std::vector<SnapshotLink> added_links;
  std::vector<InodeId> inodes;  // Includes each changed or removed one, but may omit a new one.
  std::string next_cursor;      // Empty at the end.
};

// What differs between two values of an inode. Its links, its change time, its owning host and the
// boundaries of its chunks do not count.
enum InodeDifference : uint8_t {
  kContentDiffers = 1,  // The size or the bytes were written, possibly with equal ones.
  kModeDiffers = 2,
  kOwnerDiffers = 4,
  kTimesDiffer = 8,
  kXattrsDiffer = 16,
};

struct ModifiedInode {
  SnapshotLink link;        // Its newest link, which may have been removed since.
  uint8_t differences = 0;  // InodeDifference bits.
  uint32_t link_count = 0;
  bool is_link_verified = false;  // The shard has `link` in the later snapshot.
};

struct ListSnapshotChangesReply {
  std::vector<SnapshotLink> removed_links;
  std::vector<SnapshotLink> added_links;
  std::vector<ModifiedInode> modified_inodes;  // Only those that are in both snapshots.
  std::string next_cursor;                     // Empty at the end.
};

// Compares a bounded number of the rows that have changed from `snapshot` to `later_number`, of the
// same project.
struct ListSnapshotChangesRequest {
  static constexpr Method kMethod =
      MakeSnapshotReadMethod("metadata.ListSnapshotChanges", kAdminRoles);
  using Reply = ListSnapshotChangesReply;

  SnapshotId snapshot;
  SnapshotNumber later_number;
  std::string cursor;  // Empty at the start.
};

// Returns the newest link of each of up to kMaxLocatedInodeCount directories.
struct LocateSnapshotDirectoriesRequest {
  static constexpr Method kMethod =
      MakeSnapshotReadMethod("metadata.LocateSnapshotDirectories", kAdminRoles);
  using Reply = std::vector<SnapshotLink>;

  SnapshotId snapshot;
  std::vector<InodeId> directories;
};

// Returns the inodes of those of up to kMaxLocatedInodeCount `links` that the snapshot has.
struct VerifySnapshotLinksRequest {
  static constexpr Method kMethod =
      MakeSnapshotReadMethod("metadata.VerifySnapshotLinks", kAdminRoles);
  using Reply = std::vector<InodeId>;

  SnapshotId snapshot;
  std::vector<SnapshotLink> links;
};

}  // namespace hivefs
