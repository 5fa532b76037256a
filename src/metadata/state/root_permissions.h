#pragma once

// A snapshot shows an empty directory for the root of a project that it omits. The directory needs
// the root's owner, mode and extended attributes, because a restore applies them to the live root.
//
// Only snapshots that cover a project keep versions of its root, and a shard does not know which
// project surrounds a root. So a change of those attributes saves the previous ones for all of the
// shard's snapshots, under the newest number. In snapshot N, a root has the attributes of its first
// row with a number of at least N, or else its live ones.

#include <set>

#include "metadata/state/row_versions.h"

namespace hivefs::metadata {

class RootPermissions {
 public:
  RootPermissions(ShardStore& store, const RowVersions& versions)
      : store_(store), versions_(versions) {}

  // Precedes each write of the project root `id`. `next` is empty for a deletion.
  void PrepareWrite(InodeId id, const Inode& next);
  // Deletes the rows that no snapshot reads. Follows the end of a snapshot's deletion.
  void DeleteUnusedRows();
  // Returns the directory that replaces the root `id` in the retained `snapshot`. In a snapshot
  // from before node level 2, only root can enter it.
  Inode GetOmittedRoot(SnapshotId snapshot, InodeId id);

 private:
  std::optional<Inode> FindSavedRoot(SnapshotNumber number, InodeId id);
  std::optional<Inode> FindLiveRoot(InodeId id);
  // Returns the numbers of the snapshots that have StoredSnapshot::has_root_permissions.
  std::set<SnapshotNumber> ListSnapshotNumbers() const;

  ShardStore& store_;
  const RowVersions& versions_;
};

}  // namespace hivefs::metadata
