#pragma once

#include "base/ids.h"

namespace hivefs {

// A directory tree that is the unit of snapshots. Every inode belongs to kRootProject.
using ProjectId = Id<struct ProjectIdTag, uint32_t>;
inline constexpr ProjectId kRootProject{};

// Increases with each cut, and is never reused.
using SnapshotNumber = Id<struct SnapshotNumberTag>;

// One snapshot of the filesystem. The snapshots of several projects can share a cut's number.
struct SnapshotId {
  ProjectId project;
  SnapshotNumber number;

  auto operator<=>(const SnapshotId&) const = default;
  template <typename State>
  friend State AbslHashValue(State state, SnapshotId id) {
    return State::combine(std::move(state), id.project, id.number);
  }
};

}  // namespace hivefs
