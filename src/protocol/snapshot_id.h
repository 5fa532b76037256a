#pragma once

#include "protocol/project_id.h"

namespace hivefs {

// Increases with each cut, and is never reused.
using SnapshotNumber = Id<struct SnapshotNumberTag>;

// A snapshot of one project, or with kRootProject, of the pool: all projects except scratch
// projects. The snapshots of several projects can share a cut's number, but not with one of the
// pool.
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
