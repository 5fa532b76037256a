#include "admin/redundancy_warnings.h"

#include <set>

#include "admin/pool_warnings.h"
#include "admin/recovery_warnings.h"
#include "admin/warning_text.h"
#include "config/quantity.h"
#include "control/placement.h"
#include "control/racks.h"
#include "control/split_planner.h"

namespace hivefs {
namespace {

constexpr uint64_t kMaxHealthyLagEntries = 1024;

void CheckReplication(const PoolStatus& status, PoolWarnings& warnings) {
  std::set<NodeId> lagging_nodes;
  for (const ShardInfo* shard : status.map.ListShards()) {
    for (const NodeId node : shard->nodes) {
      const auto report = status.reports.find(node);
      if (report == status.reports.end()) continue;
      const RaftReplicaStatus* replica = report->second.FindReplica(shard->id);
      if (replica == nullptr ||
          (replica->is_recovering && !ServesDuringRecovery(status, *replica)) ||
          !HasCompleteReplica(status.map, *shard, report->second)) {
        lagging_nodes.insert(node);
      }
    }
    const NodeReport* leader = FindLeaderReport(status.reports, shard->id);
    if (leader == nullptr) continue;
    for (const RaftFollowerStatus& follower : leader->FindReplica(shard->id)->followers) {
      const bool is_lagging = !follower.is_responsive || !follower.is_replicating ||
                              follower.lag_entries > kMaxHealthyLagEntries;
      if (is_lagging && status.reports.contains(follower.node)) lagging_nodes.insert(follower.node);
    }
  }
  for (const auto& [node, report] : status.reports) {
    if (report.retained_shards) lagging_nodes.insert(node);
  }
  if (lagging_nodes.empty()) return;
  warnings.push_back({"catching_up", PoolHealth::kDegraded,
                      "replicas are catching up on " + SummarizeNodes(status.map, lagging_nodes),
                      "Wait before you stop another node. If this persists, check the network "
                      "between the nodes."});
}

void CheckRepair(const PoolStatus& status, PoolWarnings& warnings) {
  if (status.totals.unrepairable_count != 0) {
    warnings.push_back(
        {"unrepairable", PoolHealth::kDegraded,
         fmt::format("{} chunk replicas have no reachable intact copy",
                     status.totals.unrepairable_count),
         fmt::format("Start the nodes that are down.{}",
                     CanRunGc(status) ? " `hivefs fsck --deep` names the affected files." : "")});
  }
  if (status.totals.repair_count != 0) {
    std::string message = fmt::format("{} chunk replicas await repair", status.totals.repair_count);
    if (status.remaining_repair_time) {
      message += ", which needs about " + FormatDuration(*status.remaining_repair_time);
    }
    warnings.push_back(
        {"repairing", PoolHealth::kDegraded, message, "Wait before you stop another node."});
  }
  std::set<NodeId> blocking_nodes;
  for (const ShardInfo& shard : status.map.chunk_shards) {
    const NodeId node = FindNodeBlockingMove(status.map, shard, status.reports);
    if (!node || !blocking_nodes.insert(node).second) continue;
    warnings.push_back(DescribeBlockedMove(status.map.GetNodeName(node)));
    if (!status.leaderless_shards.empty()) warnings.back().action = "Start it with its disks.";
  }
  if (const uint64_t count = CountMovingShards(status.map); count != 0) {
    warnings.push_back({"moving", PoolHealth::kDegraded,
                        fmt::format("{} shards are moving a replica to another node{}", count,
                                    DescribeForecast(status.moves)),
                        "Wait before you stop a node."});
  }
  if (const uint64_t count = CountGrowingShards(status.map, status.reports); count != 0) {
    warnings.push_back({"growing", PoolHealth::kDegraded,
                        fmt::format("{} shards are adding voters", count),
                        "Wait before you stop a node."});
  }
}

// The control leader starts the same moves in its next round.
void CheckPendingMoves(const PoolStatus& status, PoolWarnings& warnings) {
  if (!status.node_errors.empty() || CountMovingShards(status.map) != 0) return;
  // The plan takes seconds in the largest pools.
  if (status.control && status.control->settled_map_version == status.map.version) return;
  const PlacementConditions conditions = GetReportedConditions(status.map, status.reports);
  const ShardMap next_map = PlanReplicaMoves(status.map, conditions);
  const auto has_same_nodes = [](const ShardInfo* current, const ShardInfo* next) {
    return std::ranges::is_permutation(current->nodes, next->nodes);
  };
  if (std::ranges::equal(status.map.ListShards(), next_map.ListShards(), has_same_nodes) &&
      ListDueSplits(status.map, conditions).empty()) {
    return;
  }
  warnings.push_back({"move_pending", PoolHealth::kDegraded,
                      "replicas are about to move or to split", "Wait before you stop a node."});
}

std::string DescribeRequiredRacks(const ShardMap& map) {
  if (const auto& code = map.erasure_code) {
    return fmt::format("Add nodes, so that the pool has {} with at most {} of them in any rack.",
                       code->GetFragmentCount(), code->parity_count);
  }
  return map.replica_count == 1 ? "A pool with one replica cannot survive the loss of a rack."
                                : "Add nodes, so that the pool has at least three racks.";
}

void CheckRacks(const ShardMap& map, PoolWarnings& warnings) {
  if (const uint64_t shard_count = CountRackDependentShards(map); shard_count > 0) {
    warnings.push_back({"rack_shared", PoolHealth::kDegraded,
                        fmt::format("{} shards would stop with the loss of one rack", shard_count),
                        "Their replicas spread by themselves once the other racks have nodes that "
                        "are up and have space."});
  }
  if (const uint64_t shard_count = CountShardsWithTooFewRacks(map); shard_count > 0) {
    warnings.push_back(
        {"too_few_racks", PoolHealth::kDegraded,
         fmt::format("{} shards would stop with the loss of one rack, and no move prevents that",
                     shard_count),
         DescribeRequiredRacks(map)});
  }
}

}  // namespace

void CheckRedundancy(const PoolStatus& status, PoolWarnings& warnings) {
  CheckReplication(status, warnings);
  CheckRepair(status, warnings);
  CheckPendingMoves(status, warnings);
  CheckRacks(status.map, warnings);
}

}  // namespace hivefs
