#pragma once

#include "async/task_scope.h"
#include "raft/state_machine.h"

namespace hivefs::metadata {

// A new leader answers no request for this long.
inline constexpr Duration kLeaderStartDelay = 50ms;

// Lets a leader answer hosts' reads with no round trip to its followers. A successful read barrier
// shows that no later leader existed when it started, so for kLeaderStartDelay no other leader has
// answered anything. Like a host's lease, this assumes that monotonic clocks run at similar rates.
class LeadershipWindow {
 public:
  explicit LeadershipWindow(Replica& replica) : replica_(replica) {}

  // After success, the store reflects every change that was answered before this call.
  Task<Status> ConfirmLeadership();

 private:
  Task<Status> RunBarrier();

  Replica& replica_;
  TimePoint end_time_;
  TimePoint next_renewal_time_;
  TaskScope scope_;
};

}  // namespace hivefs::metadata
