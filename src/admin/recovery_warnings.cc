#include "admin/recovery_warnings.h"

#include <set>

#include "admin/bootstrap.h"
#include "admin/pool_warnings.h"
#include "admin/warning_text.h"

namespace hivefs {
namespace {

constexpr uint64_t kReplicaOpeningTimeoutMs = 10'000;

// Ids are never reused, so a map that has issued the id of `node` and lacks it has removed it.
bool IsNodeRemoved(const ShardMap& map, NodeId node) {
  return node <= map.last_node_id && map.FindNode(node) == nullptr;
}

// True if a restored voter awaits only voters that have left the shard, and no node has the
// membership that followed. Any other awaited node is cut off from it, and may have newer entries.
bool AwaitsLostMembership(const PoolStatus& status, NodeId node, const RaftReplicaStatus& replica) {
  const auto has_left = [&](NodeId awaited) {
    if (std::ranges::count(replica.voters, awaited) == 0) return false;
    const auto report = status.reports.find(awaited);
    if (report == status.reports.end()) return IsNodeRemoved(status.map, awaited);
    const RaftReplicaStatus* other = report->second.FindReplica(replica.shard);
    return other == nullptr || other->voters.empty();  // It can be joining again.
  };
  const auto may_have_successor = [&](const auto& report) {
    const RaftReplicaStatus* other = report.second.FindReplica(replica.shard);
    return report.second.uptime_ms < kReplicaOpeningTimeoutMs ||
           (other != nullptr && other->membership_index > replica.membership_index);
  };
  return replica.has_restored_disk && std::ranges::count(replica.voters, node) != 0 &&
         !HasLeader(status, replica.shard) && status.node_errors.empty() &&
         !replica.awaited_nodes.empty() && std::ranges::all_of(replica.awaited_nodes, has_left) &&
         std::ranges::none_of(status.reports, may_have_successor);
}

std::set<NodeId> ListUnbootstrappedNodes(const PoolStatus& status) {
  std::set<NodeId> nodes;
  for (const auto& [node, report] : status.reports) {
    if (report.unbootstrapped_shard_count) nodes.insert(node);
  }
  return nodes;
}

void CheckBootstrap(const PoolStatus& status, PoolWarnings& warnings) {
  const std::set<NodeId> nodes = ListUnbootstrappedNodes(status);
  if (nodes.empty() || HasPoolBeenUsed(status)) return;
  warnings.push_back(
      {"bootstrap_required", PoolHealth::kUnavailable,
       "shards wait because their only voter has no replica of them: " +
           SummarizeNodes(status.map, nodes),
       "If the pool is new, run `hivefs bootstrap`. Otherwise mount the node's disks and restart "
       "it, or give up their data with `hivefs node confirm-disk NAME --accept-data-loss`."});
}

void CheckLostMajorities(const PoolStatus& status, PoolWarnings& warnings) {
  std::set<NodeId> nodes;
  if (HasPoolBeenUsed(status)) nodes = ListUnbootstrappedNodes(status);
  for (const auto& [node, report] : status.reports) {
    for (const RaftReplicaStatus& replica : report.replicas) {
      if (replica.has_lost_majority || AwaitsLostMembership(status, node, replica))
        nodes.insert(node);
    }
  }
  if (nodes.empty()) return;
  warnings.push_back(
      {"majority_lost", PoolHealth::kUnavailable,
       "committed data may be gone, because a majority of some shard has restored, empty or "
       "damaged disks: " +
           SummarizeNodes(status.map, nodes),
       "Check that the disks are mounted. Bring back one of the disks, or continue from the "
       "remaining replicas with `hivefs node "
       "confirm-disk NAME --accept-data-loss`."});
}

void CheckHostRecords(const PoolStatus& status, PoolWarnings& warnings) {
  const auto has_heard_later_id = [&](const auto& entry) {
    return entry.second.hosts_last_node_id.value_or(NodeId{}) > status.map.last_node_id;
  };
  if (std::ranges::any_of(status.reports, has_heard_later_id))
    warnings.push_back(DescribeRestoreBeforeGrowth("a host"));
}

void CheckDivergence(const NodeReports& reports, PoolWarnings& warnings) {
  for (const auto& [node, report] : reports) {
    for (const RaftReplicaStatus& replica : report.replicas) {
      if (!replica.has_diverged) continue;
      warnings.push_back(
          {"replicas_differ", PoolHealth::kDegraded,
           fmt::format("the replicas of shard {} have different rows, and no majority agrees",
                       replica.shard),
           "Start the nodes that are down. If none is, see \"Replicas that differ\" in the "
           "runbook."});
    }
  }
}

void CheckAcceptedLosses(const PoolStatus& status, PoolWarnings& warnings) {
  AcceptedLossState state = AcceptedLossState::kNone;
  if (status.control) state = status.control->accepted_loss.value_or(state);
  for (const auto& [node, report] : status.reports) state = std::max(state, report.accepted_loss);
  if (state == AcceptedLossState::kNone) return;
  warnings.push_back(
      {"data_lost", PoolHealth::kDegraded,
       state == AcceptedLossState::kDamaged
           ? "after a restore or an accepted data loss, files lack chunks or entries are wrong"
           : "the pool has not been checked since a restore or an accepted data loss",
       "Once all shards serve, run `hivefs fsck --repair`, and delete or rewrite the files that it "
       "names. The warning ends after the nodes' next audit."});
}

void CheckForks(const PoolStatus& status, PoolWarnings& warnings) {
  std::set<NodeId> nodes;
  for (const auto& [node, report] : status.reports) {
    if (std::ranges::any_of(report.replicas, &RaftReplicaStatus::has_forked)) nodes.insert(node);
  }
  if (nodes.empty()) return;
  warnings.push_back(
      {"history_forked", PoolHealth::kDegraded,
       fmt::format("replicas on {} have stopped, because restored disks have given their shards "
                   "two histories; files of either may be missing",
                   SummarizeNodes(status.map, nodes)),
       "Stop the hosts, and choose the history to keep: see \"Forked history\" in the runbook."});
}

void CheckEnlargedQuorums(const PoolStatus& status, PoolWarnings& warnings) {
  std::set<NodeId> nodes;
  std::set<ShardId> shards;
  for (const auto& [node, report] : status.reports) {
    for (const RaftReplicaStatus& replica : report.replicas) {
      if (!ServesDuringRecovery(status, replica)) continue;
      nodes.insert(node);
      shards.insert(replica.shard);
    }
  }
  if (nodes.empty()) return;
  warnings.push_back(
      {"enlarged_quorum", PoolHealth::kDegraded,
       fmt::format("{} shards work, but may stop with one more node, because {} restarted while "
                   "another voter was down",
                   shards.size(), SummarizeNodes(status.map, nodes)),
       "Start the nodes that are down, or wait for dead_node_timeout. Stop no other node."});
}

void CheckRestartWaits(const PoolStatus& status, PoolWarnings& warnings) {
  for (const auto& [node, report] : status.reports) {
    std::set<NodeId> awaited_nodes;
    bool has_lost_state = false;
    for (const RaftReplicaStatus& replica : report.replicas) {
      if (std::ranges::count(replica.voters, node) == 0) continue;  // It is only joining.
      if (ServesDuringRecovery(status, replica)) continue;
      has_lost_state |=
          (replica.has_lost_state || replica.has_restored_disk) && !replica.awaited_nodes.empty();
      for (const NodeId awaited : replica.awaited_nodes) {
        if (!status.reports.contains(awaited)) awaited_nodes.insert(awaited);
      }
    }
    if (awaited_nodes.empty()) continue;
    const std::string name = status.map.GetNodeName(node);
    const std::string awaited_names = SummarizeNodes(status.map, awaited_nodes);
    const std::string alternative =
        has_lost_state
            ? fmt::format(
                  "{0} has a restored, empty or damaged disk, so continuing instead, with `hivefs "
                  "node confirm-disk {0} --accept-data-loss`, can lose committed writes.",
                  name)
            : fmt::format(
                  "If you cannot, and the disk of {0} is not a restored copy, run `hivefs node "
                  "confirm-disk {0}`.",
                  name);
    std::erase_if(awaited_nodes, [&](NodeId other) { return IsNodeRemoved(status.map, other); });
    const std::string remedy =
        awaited_nodes.empty() ? "It waits only for nodes that have been removed from the pool, so "
                                "start any other node that is down."
                              : fmt::format("Start {}.", SummarizeNodes(status.map, awaited_nodes));
    warnings.push_back(
        {"restart_wait", PoolHealth::kDegraded,
         fmt::format("{} has restarted, and counts in no majority until it hears from {}", name,
                     awaited_names),
         fmt::format("{} {}", remedy, alternative)});
  }
}

}  // namespace

bool ServesDuringRecovery(const PoolStatus& status, const RaftReplicaStatus& replica) {
  return replica.is_recovering && !replica.has_lost_state && HasLeader(status, replica.shard) &&
         std::ranges::any_of(replica.awaited_nodes,
                             [&](NodeId node) { return !status.reports.contains(node); });
}

void CheckRecovery(const PoolStatus& status, PoolWarnings& warnings) {
  CheckBootstrap(status, warnings);
  CheckHostRecords(status, warnings);
  CheckLostMajorities(status, warnings);
  CheckDivergence(status.reports, warnings);
  CheckForks(status, warnings);
  CheckAcceptedLosses(status, warnings);
  CheckEnlargedQuorums(status, warnings);
  CheckRestartWaits(status, warnings);
}

}  // namespace hivefs
