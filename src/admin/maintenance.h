#pragma once

// Operations that wait for the pool's background work. They retry for as long as a shard has no
// leader, so a caller that needs a timeout cancels them.

#include <functional>
#include <string>
#include <vector>

#include "rpc/shard_router.h"

namespace hivefs {

// Receives a description of the current step.
using StepCallback = std::function<void(const std::string&)>;

struct SettleOutcome {
  std::vector<std::string> down_nodes;
  // What has not settled, each with the name of its node. Empty only if every replica has.
  std::vector<std::string> problems;
};

// Runs re-chunking, garbage collection, replica moves, repair and compaction, until all that was
// committed before the call has settled, or cannot.
Task<Result<SettleOutcome>> SettlePool(ShardRouter& router, bool scrubs, StepCallback report_step);

// Returns once `node`, after a RemoveNodeRequest, has left the shard map.
Task<Status> WaitForNodeRemoval(ShardRouter& router, NodeId node, StepCallback report_step);

}  // namespace hivefs
