#pragma once

#include "async/semaphore.h"
#include "base/decaying_sum.h"
#include "raft/state_machine.h"

namespace hivefs {

// Slows a leader's proposals to the rate of its slowest working follower, which would otherwise
// miss chunks faster than it repairs them. The rate falls gradually, so that hosts can shrink their
// backlogs, and a failed follower stalls nothing (journal/decisions/166-lagging-replicas.md).
class ReplicationPacer {
 public:
  explicit ReplicationPacer(Replica& replica);

  // Returns when an entry with these chunks may be proposed.
  Task<> AdmitEntry(uint64_t byte_count, uint64_t chunk_count);

 private:
  Replica& replica_;
  Semaphore mutex_{1};
  DecayingSum cost_per_second_;
  DecayingSum peak_cost_per_second_;
  uint64_t last_cost_ = 0;
  TimePoint last_admission_time_;
  TimePoint next_warning_time_;
};

}  // namespace hivefs
