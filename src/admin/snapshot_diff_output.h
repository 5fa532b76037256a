#pragma once

#include <cstdio>
#include <span>

#include "admin/snapshot_diff.h"

namespace hivefs {

// Writes one line for each change, in the formats of docs/administration/snapshots.md. Fails if
// `output` does.
Status WriteSnapshotChanges(std::FILE* output, std::span<const SnapshotChange> changes,
                            bool use_json);

}  // namespace hivefs
