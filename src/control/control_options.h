#pragma once

#include "base/units.h"

namespace hivefs {

// The options of the node that leads the control group apply.
struct ControlOptions {
  // The pause between garbage collection epochs.
  Duration gc_interval = 60s;
  // The replicas of a node that is silent for this long move to other nodes.
  Duration dead_node_timeout = 30s;
  // A node that has announced its stop keeps its replicas for this long.
  Duration planned_stop_timeout = 15min;
  // Chunk shards whose replicas exceed this size split. With 0, none splits by itself.
  uint64_t shard_split_bytes = 2048 * kGiB;
};

}  // namespace hivefs
