#include "control/long_slow_nodes.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace hivefs {
namespace {

// In units of dead_node_timeout, so 15 minutes by default. That exceeds the longest single mark.
constexpr int kLongSlowTimeoutFactor = 30;
// In the same unit: 2 minutes at first, and 8.5 hours at most.
constexpr int kMinRecoveryFactor = 4;
constexpr int kMaxRecoveryFactor = 1024;
constexpr int kRelapseFactor = 4;
// A node keeps its replicas if it sustains the larger fraction of them, and none below the smaller.
constexpr double kMaxSustainedFraction = 0.65;
constexpr double kMinSustainedFraction = 0.25;
constexpr double kKeptFraction = 0.8;  // Of what it sustains, so that it also repays its debt.
// If more nodes are behind, the pool is overloaded, and moves would add to the load.
constexpr size_t kNodesPerLongSlowNode = 4;
constexpr size_t kMinLongSlowNodeLimit = 2;

// The hash prefixes that `node` holds in a balanced pool.
double GetFairPrefixCount(const ShardMap& map, NodeId node) {
  const auto get_capacity = [](const NodeInfo& info) {
    return static_cast<double>(info.capacity_bytes.value_or(0) + 1);
  };
  double pool_capacity = 0;
  for (const NodeInfo& info : map.nodes) pool_capacity += get_capacity(info);
  const size_t holder_count = GetHolderNodes(map, map.chunk_shards.front()).size();
  return static_cast<double>(holder_count * kHashPrefixCount) * get_capacity(*map.FindNode(node)) /
         pool_capacity;
}

}  // namespace

bool LongSlowNodes::UpdateNodes(const ShardMap& map, const CopyDebts& debts, TimePoint now) {
  const PrefixLimits previous_nodes = nodes_;
  const bool is_first_round = histories_.empty();
  const auto has_left = [&](const auto& entry) { return map.FindNode(entry.first) == nullptr; };
  std::erase_if(histories_, has_left);
  std::erase_if(nodes_, has_left);
  std::map<NodeId, uint32_t> prefix_counts;
  for (const ShardInfo& shard : map.chunk_shards) {
    for (const NodeId node : GetHolderNodes(map, shard))
      prefix_counts[node] += shard.range_end - shard.range_begin;
  }
  for (const NodeInfo& node : map.nodes) {
    NodeHistory& history = histories_[node.id];
    history.mark_time =
        node.is_slow ? std::optional(history.mark_time.value_or(now)) : std::nullopt;
    if (node.is_slow || debts.GetBehindDuration(node.id)) history.fault_time = now;
    // An earlier control leader may have moved the node's replicas away.
    if (is_first_round && node.is_slow) SetPrefixLimit(node.id, kHashPrefixCount, now);
    const uint32_t prefix_count = prefix_counts[node.id];
    const std::optional<uint32_t> limit = SelectPrefixLimit(map, node.id, prefix_count, debts, now);
    if (limit && (!nodes_.contains(node.id) || *limit < nodes_.at(node.id))) {
      spdlog::warn("{} stays slow, and should keep at most {} of its {} hash prefixes", node.name,
                   *limit, prefix_count);
      SetPrefixLimit(node.id, *limit, now);
    } else if (nodes_.contains(node.id) &&
               (now - history.fault_time) / history.recovery_factor > dead_node_timeout_) {
      spdlog::info("{} may hold its full share of chunks again", node.name);
      nodes_.erase(node.id);
      history.limit_time = now;
    }
  }
  return nodes_ != previous_nodes;
}

std::optional<uint32_t> LongSlowNodes::SelectPrefixLimit(const ShardMap& map, NodeId node,
                                                         uint32_t prefix_count,
                                                         const CopyDebts& debts,
                                                         TimePoint now) const {
  const NodeHistory& history = histories_.at(node);
  if (history.mark_time &&
      (now - *history.mark_time) / kLongSlowTimeoutFactor >= dead_node_timeout_)
    return 0;
  const auto stays_behind = [&](NodeId id) {
    return debts.GetBehindDuration(id) >= dead_node_timeout_;
  };
  const std::optional<double> sustained_count = debts.GetSustainablePrefixCount(node);
  // A node that has taken over the replicas of another is not slow for failing to sustain them.
  if (!stays_behind(node) || !sustained_count ||
      *sustained_count >
          kMaxSustainedFraction * std::min<double>(prefix_count, GetFairPrefixCount(map, node))) {
    return std::nullopt;
  }
  // The effect of a limit takes time to show.
  const auto limit = nodes_.find(node);
  if (limit != nodes_.end() && limit->second != kHashPrefixCount &&
      now - history.limit_time < dead_node_timeout_) {
    return std::nullopt;
  }
  const size_t slow_count = std::ranges::count_if(map.nodes, [&](const NodeInfo& other) {
    return nodes_.contains(other.id) || stays_behind(other.id);
  });
  if (slow_count > std::max(kMinLongSlowNodeLimit, map.nodes.size() / kNodesPerLongSlowNode))
    return std::nullopt;
  if (*sustained_count < kMinSustainedFraction * prefix_count) return 0;
  return static_cast<uint32_t>(kKeptFraction * *sustained_count);
}

void LongSlowNodes::SetPrefixLimit(NodeId node, uint32_t prefix_count, TimePoint now) {
  NodeHistory& history = histories_.at(node);
  if (nodes_.insert_or_assign(node, prefix_count).second) {
    const int factor = kRelapseFactor * history.recovery_factor;
    const bool is_relapse = factor != 0 && (now - history.limit_time) / factor < dead_node_timeout_;
    history.recovery_factor =
        is_relapse ? std::min(factor, kMaxRecoveryFactor) : kMinRecoveryFactor;
  }
  history.limit_time = now;
}

}  // namespace hivefs
