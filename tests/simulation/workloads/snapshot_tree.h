#pragma once

#include <map>
#include <string>

#include "client/snapshots/snapshot_reader.h"

namespace hivefs {

// Maps each path to the content of a file, the target of a symlink, or "" for a directory.
using SnapshotTree = std::map<std::string, std::string>;

// Reads a whole snapshot. Fails with kCorruption if its entries disagree with its inodes.
Task<Result<SnapshotTree>> ReadSnapshotTree(SnapshotReader& reader, SnapshotId snapshot);

}  // namespace hivefs
