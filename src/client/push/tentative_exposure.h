#pragma once

#include "async/future.h"

namespace hivefs {

// Belongs to a record that exposes the hidden bytes of an append which may or may not have ended
// (journal/bugs/822-synchronous-appends.md). The record and all later ones of its shard commit only
// after Resolve, or after the ShardPipeline's timeout.
struct TentativeExposure {
  // True if a later record of the same call is durable. The record then exposes nothing.
  std::optional<bool> is_superseded;
  Promise<> resolved;
  TimePoint deadline = kNoDeadline;  // Set once all earlier records have committed.

  bool BlocksCommits() const { return !is_superseded.has_value() && deadline != kNoDeadline; }
  // The first value wins.
  void Resolve(bool superseded) {
    if (!is_superseded.has_value()) is_superseded = superseded;
    resolved.SetValue();
  }
};

}  // namespace hivefs
