#pragma once

// The answers to protocol/snapshot_changes.h. Each snapshot of a request is retained.

#include "metadata/state/row_versions.h"
#include "protocol/snapshot_changes.h"

namespace hivefs::metadata {

// Fails if a project whose root is on this shard is in one of two retained snapshots, and omitted
// from the other. No index lists its files as changes.
Status CheckSameProjects(RowVersions& versions, SnapshotId earlier, SnapshotId later);

ListSnapshotChangesReply CompareSnapshots(ShardStore& store, RowVersions& versions,
                                          const ListSnapshotChangesRequest& request);
bool HasSnapshotLink(RowVersions& versions, SnapshotNumber number, const SnapshotLink& link);

}  // namespace hivefs::metadata
