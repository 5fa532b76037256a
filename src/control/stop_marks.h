#pragma once

#include <map>
#include <set>

#include "control/node_requests.h"

namespace hivefs {

// Maintains NodeInfo::is_stopping and remaining_stop_seconds for one control leader. The map stores
// a duration and no deadline, so the next leader continues without comparing two nodes' clocks.
class StopMarks {
 public:
  explicit StopMarks(Duration planned_stop_timeout) : timeout_(planned_stop_timeout) {}

  // A repeated announcement does not extend the time.
  void MarkNode(ShardMap& map, NodeId id);
  // Call before the poll whose reports go to UpdateMarks.
  void BeginPoll() { announced_nodes_.clear(); }
  // Ends the marks of the nodes that have returned, and lowers the remaining time of the others.
  // Erases the reports that may precede an announcement.
  void UpdateMarks(ShardMap& map, NodeReports& reports, TimePoint now);

 private:
  const Duration timeout_;
  std::set<NodeId> announced_nodes_;  // Since BeginPoll.
  std::map<NodeId, TimePoint> deadlines_;
};

}  // namespace hivefs
