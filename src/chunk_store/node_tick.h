#pragma once

#include "async/event_loop.h"
#include "base/ids.h"

namespace hivefs {

// Returns the next of the times at which the shards of `node` do work that recurs with `period`.
// Their messages to one peer then share a socket write. Nodes differ in their phase, so that those
// on one machine do not load it at once.
inline TimePoint GetNextNodeTick(NodeId node, Duration period) {
  const TimePoint now = GetTime();
  const Duration phase = node.value * Duration(39'554us);
  return now + period - ((now.time_since_epoch() + phase) % period);
}

}  // namespace hivefs
