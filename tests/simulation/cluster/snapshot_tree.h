#pragma once

#include <map>
#include <string>

#include "admin/snapshot_diff.h"
#include "client/snapshots/snapshot_reader.h"
#include "protocol/snapshot_catalog.h"

namespace hivefs {

// Maps each path to the content of a file, the target of a symlink, or "" for a directory.
using SnapshotTree = std::map<std::string, std::string>;

// Reads a whole snapshot. Fails with kCorruption if its entries disagree with its inodes.
// `root_path` is that of its project.
Task<Result<SnapshotTree>> ReadSnapshotTree(SnapshotReader& reader, SnapshotInfo snapshot,
                                            std::string root_path = "");
// Fails unless `changes` name only paths of the trees, and explain each difference between them.
Status CheckSnapshotChanges(const SnapshotTree& earlier, const SnapshotTree& later,
                            const std::vector<SnapshotChange>& changes);

}  // namespace hivefs
