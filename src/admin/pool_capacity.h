#pragma once

// How much of the disks the placement can use, and how full the pool may be and still heal.

#include <optional>
#include <string>

#include "control/node_requests.h"

namespace hivefs {

// The loss of one node or one rack, whichever needs the emptiest pool to heal.
struct HealingLimit {
  double fill_fraction = 0;  // 1 - available / capacity, as in df.
  bool is_exceeded = false;  // By the live data. Garbage does not count.
};

// The sizes are bytes on the nodes' disks, of all copies. A node that is down counts with the
// capacity that the map has for it.
struct PoolCapacity {
  uint64_t usable_bytes = 0;       // What is in use when the first node is full.
  uint64_t stranded_bytes = 0;     // What the other nodes then have free.
  uint64_t reclaimable_bytes = 0;  // Condemned chunks, and the garbage in containers.
  NodeId limiting_node;            // The first to fill.
  std::string limiting_rack;       // Its rack, if racks strand the space and no move can help.
  // Absent if such a loss leaves too few nodes or copies, at any fill.
  std::optional<HealingLimit> node_loss;
  std::optional<HealingLimit> rack_loss;
  // The copies of the nodes that are down for which no other node has space.
  uint64_t healing_shortfall_bytes = 0;
};

PoolCapacity ComputePoolCapacity(const ShardMap& map, const NodeReports& reports);

}  // namespace hivefs
