#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>

#include "base/ids.h"
#include "base/mutex.h"
#include "base/units.h"

namespace hivefs {

// Finds the peers at which chunk bytes queue, from the requests of all shards that one node leads
// (journal/decisions/1661-late-followers.md). Thread-safe, and does no I/O.
//
// A peer is late while it has left a request unanswered for several times the median latency. It
// then gets no further bytes that another node can take, answers its queue, and is no longer late.
// So it receives as much as it can store, with no estimate of its rate.
class RaftPeerDelays {
 public:
  // Any peer has answered a request with chunk bytes after `latency`.
  void RecordAnswer(Duration latency);
  // Call it every kRaftTickInterval while a request with chunk bytes to `node` is unanswered.
  void RecordPendingRequest(NodeId node, Duration age, TimePoint now);
  // False for all peers if over a third of `peer_count` are late. This node or the whole pool is
  // then overloaded, and additional copies would only add to that.
  bool IsLate(NodeId node, size_t peer_count, TimePoint now) const;
  // The peers that were late in the last seconds, unless they are over a third of `peer_count`.
  std::set<NodeId> ListRecentlyLatePeers(size_t peer_count, TimePoint now) const;

 private:
  mutable Mutex mutex_;
  Duration median_latency_ ABSL_GUARDED_BY(mutex_) = 50ms;
  absl::flat_hash_map<NodeId, TimePoint> late_end_times_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace hivefs
