#pragma once

#include <map>

#include "control/node_requests.h"

namespace hivefs {

// The map's capacity of a node may differ from the reported one by this fraction.
inline constexpr double kCapacityTolerance = 0.05;

// Copies the capacities that nodes report into NodeInfo::capacity_bytes. Metadata and other
// programs share the disks, so the reports vary, and each change of the map can move shards.
class CapacityTracker {
 public:
  // A lower capacity counts after this time, and so does a higher one while a node is nearly full.
  static constexpr Duration kChangeDelay = 10min;
  // Otherwise a higher one counts only after this time, so that a daily job on a shared disk
  // causes one set of moves, and not two each day.
  static constexpr Duration kIncreaseDelay = 25h;

  // A change counts at once for a node that is new, has just started or has gained or lost a disk.
  // Has no effect below node level 1. Returns whether `map` has changed.
  bool UpdateCapacities(ShardMap& map, const NodeReports& reports, TimePoint now);

 private:
  // A period in which all reports of a node were beyond the tolerance, in one direction.
  struct Deviation {
    TimePoint start_time;
    bool is_increase = false;
    uint64_t nearest_bytes = 0;  // The reported capacity that was closest to the map's.
  };

  const Deviation& RecordDeviation(const NodeInfo& node, uint64_t reported_bytes, TimePoint now);

  std::map<NodeId, Deviation> deviations_;
};

}  // namespace hivefs
