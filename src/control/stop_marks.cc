#include "control/stop_marks.h"

#include <algorithm>

namespace hivefs {
namespace {

// Every process fetches each version of the map. A change of leader repeats at most one step.
constexpr uint32_t kCountdownStepSeconds = 30;

uint32_t RoundUpToSeconds(Duration duration) {
  return std::chrono::ceil<std::chrono::seconds>(std::max<Duration>(duration, 0s)).count();
}

}  // namespace

void StopMarks::MarkNode(ShardMap& map, NodeId id) {
  const auto node = std::ranges::find(map.nodes, id, &NodeInfo::id);
  if (node == map.nodes.end()) return;
  announced_nodes_.insert(id);
  if (!std::exchange(node->is_stopping, true)) {
    node->remaining_stop_seconds = RoundUpToSeconds(timeout_);
  }
}

void StopMarks::UpdateMarks(ShardMap& map, NodeReports& reports, TimePoint now) {
  for (const NodeId node : announced_nodes_) reports.erase(node);
  for (NodeInfo& node : map.nodes) {
    if (reports.contains(node.id)) node.is_stopping = false;
    uint32_t& stored_seconds = node.remaining_stop_seconds;
    if (!node.is_stopping || node.is_removing) stored_seconds = 0;
    if (stored_seconds == 0) {
      deadlines_.erase(node.id);
      continue;
    }
    deadlines_.try_emplace(node.id, now + std::chrono::seconds(stored_seconds));
    const uint32_t seconds = RoundUpToSeconds(deadlines_.at(node.id) - now);
    if (seconds == 0 || seconds + kCountdownStepSeconds <= stored_seconds) stored_seconds = seconds;
  }
}

}  // namespace hivefs
