#pragma once

#include <algorithm>

#include "base/ids.h"

namespace hivefs {

// A project is a directory tree that is the unit of quotas and snapshots. Its id is the inode
// number of its root directory, so it is never reused. An inode inherits the id at its creation,
// and keeps it.
using ProjectId = Id<struct ProjectIdTag>;
// The inodes that are in no other project.
inline constexpr ProjectId kRootProject{};

// Returns the pool's root for kRootProject.
constexpr InodeId GetProjectRoot(ProjectId project) {
  return {std::max<uint64_t>(project.value, 1)};
}

}  // namespace hivefs
