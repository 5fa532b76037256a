#pragma once

#include <map>
#include <vector>

#include "base/ids.h"
#include "base/mutex.h"
#include "base/units.h"

namespace hivefs {

// Finds the members for which most batches wait, over all erasure-coded shards that one node leads.
// That is only a suspicion, because in a saturated pool the queue forms at the slowest node,
// however little slower that is. The control leader confirms it with probes. Thread-safe.
class MemberDelays {
 public:
  // `node` has synced its fragments of a batch after `latency`, and the first K members after
  // `usual_latency`.
  void RecordCall(NodeId node, Duration latency, Duration usual_latency, TimePoint now);
  std::vector<NodeId> ListDelayingMembers(TimePoint now) const;
  // When a call that `node` received with its last answer would end at that answer's latency.
  // TimePoint::min() if it has answered none.
  TimePoint PredictAnswerTime(NodeId node) const;

 private:
  struct Member {
    int score = 0;        // Rises with each delayed call, and falls with each other one.
    TimePoint call_time;  // The end of the last call.
    Duration latency{};
  };

  mutable Mutex mutex_;
  std::map<NodeId, Member> members_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace hivefs
