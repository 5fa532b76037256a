#include "admin/warning_text.h"

#include "admin/formatting.h"
#include "protocol/voter_roles.h"

namespace hivefs {
namespace {

// A move finishes only when all nodes of the shard answer, so each base voter that is down needs a
// replacement too. Extra voters can leave without one.
bool HasReplacementNodes(const PoolStatus& status, const ShardInfo& shard, NodeId removed_node) {
  const std::span<const NodeId> base_voters = GetBaseVoters(status.map, shard);
  const auto needs_replacement = [&](NodeId node) {
    return node == removed_node || !status.reports.contains(node);
  };
  const auto is_replacement = [&](const NodeInfo& node) {
    const auto report = status.reports.find(node.id);
    return report != status.reports.end() && !report->second.IsNearlyFull() && !node.is_removing &&
           std::ranges::count(base_voters, node.id) == 0;
  };
  return std::ranges::count_if(status.map.nodes, is_replacement) >=
         std::ranges::count_if(base_voters, needs_replacement);
}

}  // namespace

std::string SummarizeNodes(const ShardMap& map, const std::set<NodeId>& nodes) {
  std::vector<std::string> names;
  names.reserve(nodes.size());
  for (const NodeId node : nodes) names.push_back(map.GetNodeName(node));
  return SummarizeNames(names);
}

bool HasLeader(const PoolStatus& status, ShardId shard) {
  return std::ranges::count(status.leaderless_shards, shard) == 0;
}

bool CanRunGc(const PoolStatus& status) {
  return status.leaderless_shards.empty() && status.control && status.control->gc_error.empty();
}

std::string AdviseRemoval(const PoolStatus& status, NodeId node) {
  bool has_leaders = HasLeader(status, kControlShard);
  bool has_replacements = true;
  for (const ShardInfo* shard : status.map.ListShards()) {
    if (!shard->HasReplicaOn(node)) continue;
    has_leaders &= HasLeader(status, shard->id);
    has_replacements &= HasReplacementNodes(status, *shard, node);
    if (FindNodeBlockingMove(status.map, *shard, status.reports))
      return "To remove it, first resolve move_blocked.";
  }
  if (!has_leaders) return "It cannot be removed while shards have no leader.";
  if (!has_replacements) {
    return "No other node can take its replicas, so to replace it, first run `hivefs node add "
           "NAME=HOST:PORT@RACK` and start that node.";
  }
  return fmt::format("To do without it, run `hivefs node remove {}`.",
                     status.map.GetNodeName(node));
}

}  // namespace hivefs
