#pragma once

#include <map>
#include <set>

#include "base/units.h"
#include "protocol/shard_map.h"

namespace hivefs {

// The nodes of an erasure-coded pool that have been marked as slow for so long that they give up
// their positions. While a member is marked, all new chunks of its shard get whole copies.
class LongSlowNodes {
 public:
  explicit LongSlowNodes(Duration dead_node_timeout) : dead_node_timeout_(dead_node_timeout) {}

  // Returns true if nodes() has changed.
  bool UpdateNodes(const ShardMap& map, TimePoint now);
  const std::set<NodeId>& nodes() const { return nodes_; }

 private:
  const Duration dead_node_timeout_;
  std::map<NodeId, TimePoint> mark_times_;  // When this leader first saw each present mark.
  std::set<NodeId> nodes_;
};

}  // namespace hivefs
