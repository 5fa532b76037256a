#pragma once

#include <vector>

#include "base/status.h"
#include "raft/core.h"

namespace hivefs {

struct RaftMemberSets {
  std::vector<NodeId> voters;
  std::vector<NodeId> learners;

  bool operator==(const RaftMemberSets&) const = default;
};

// kInvalidArgument unless there is a voter and every node appears once.
Status ValidateRaftMembers(const RaftMemberSets& members);

// The most preferred of `candidates` that can take over from the leader with `status`, or 0.
NodeId SelectRaftSuccessor(const RaftReplicaStatus& status, const std::vector<NodeId>& candidates);

// Starts the leader's next step toward `target`, if one is possible now. Returns true once `target`
// is final.
bool AdvanceRaftMembership(RaftCore& core, const RaftMemberSets& target);

}  // namespace hivefs
