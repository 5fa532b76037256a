#pragma once

// The answers to protocol/snapshot_changes.h. Each snapshot of a request is retained.

#include "metadata/state/row_versions.h"
#include "protocol/snapshot_changes.h"

namespace hivefs::metadata {

ListSnapshotChangesReply CompareSnapshots(ShardStore& store, RowVersions& versions,
                                          const ListSnapshotChangesRequest& request);
bool HasSnapshotLink(RowVersions& versions, SnapshotNumber number, const SnapshotLink& link);

}  // namespace hivefs::metadata
