#pragma once

#include <vector>

#include "base/ids.h"
#include "protocol/method.h"

namespace hivefs {

struct CompareReplicasReply {
  // The replicas that differ from a majority of the voters, or all that were compared if they
  // differ and no majority agrees.
  std::vector<NodeId> differing_nodes;
  bool is_rebuilding = false;  // They have been told to discard their state.
};

// To the leader of a shard. Compares the rows of the reachable replicas at one log index.
struct CompareReplicasRequest {
  static constexpr Method kMethod{"raft.CompareReplicas", kAdminRoles};
  using Reply = CompareReplicasReply;
};

}  // namespace hivefs
