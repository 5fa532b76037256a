#include "control/long_slow_nodes.h"

#include <utility>

namespace hivefs {
namespace {

// In units of dead_node_timeout, so 15 minutes by default. That exceeds the longest single mark.
constexpr int kLongSlowTimeoutFactor = 30;

}  // namespace

bool LongSlowNodes::UpdateNodes(const ShardMap& map, TimePoint now) {
  std::erase_if(mark_times_,
                [&](const auto& mark) { return !map.HasNodeFlag(mark.first, &NodeInfo::is_slow); });
  std::set<NodeId> nodes;
  for (const NodeInfo& node : map.nodes) {
    if (!node.is_slow || !map.erasure_code) continue;
    const TimePoint mark_time = mark_times_.try_emplace(node.id, now).first->second;
    if ((now - mark_time) / kLongSlowTimeoutFactor >= dead_node_timeout_) nodes.insert(node.id);
  }
  return std::exchange(nodes_, nodes) != nodes;
}

}  // namespace hivefs
