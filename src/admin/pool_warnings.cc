#include "admin/pool_warnings.h"

#include <set>

#include "admin/bootstrap.h"
#include "admin/formatting.h"
#include "admin/host_warnings.h"
#include "config/quantity.h"
#include "control/placement.h"
#include "protocol/voter_roles.h"

namespace hivefs {
namespace {

using Warnings = std::vector<PoolWarning>;

constexpr uint64_t kMaxHealthyLagEntries = 1024;
constexpr uint64_t kReplicaOpeningTimeoutMs = 10'000;

std::string SummarizeNodes(const ShardMap& map, const std::set<NodeId>& nodes) {
  std::vector<std::string> names;
  names.reserve(nodes.size());
  for (const NodeId node : nodes) names.push_back(map.GetNodeName(node));
  return SummarizeNames(names);
}

bool HasLeader(const PoolStatus& status, ShardId shard) {
  return std::ranges::count(status.leaderless_shards, shard) == 0;
}

// `gc --wait` and `fsck` each need a GC epoch.
bool CanRunGc(const PoolStatus& status) {
  return status.leaderless_shards.empty() && status.control && status.control->gc_error.empty();
}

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

// Returns a sentence that names `node remove` only if that command can finish.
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

void CheckAvailability(const PoolStatus& status, Warnings& warnings) {
  if (!status.leaderless_shards.empty()) {
    warnings.push_back(
        {"shards_unavailable", PoolHealth::kUnavailable,
         fmt::format("{} of {} shards have no leader, so requests to them wait",
                     status.leaderless_shards.size(), status.map.ListShards().size()),
         "Start or reconnect the nodes that are down. A new pool needs all of its nodes once."});
  }
  for (const auto& [node, error] : status.node_errors) {
    if (status.map.FindNode(node)->remaining_stop_seconds != 0) continue;
    const std::string name = status.map.GetNodeName(node);
    warnings.push_back({"node_down", PoolHealth::kDegraded,
                        fmt::format("{} is down: {}", name, error),
                        "Start it. " + AdviseRemoval(status, node)});
  }
  for (const auto& [node, report] : status.reports) {
    if (report.relayed_peers.empty()) continue;
    warnings.push_back(
        {"link_down", PoolHealth::kOk,
         fmt::format("{} relays connections that cannot be made directly: {}",
                     status.map.GetNodeName(node), SummarizeNames(report.relayed_peers)),
         "Check the network of these machines. Their logs name the unreachable node."});
  }
}

void CheckStoppedNodes(const PoolStatus& status, Warnings& warnings) {
  for (const NodeInfo& node : status.map.nodes) {
    if (node.remaining_stop_seconds == 0) continue;
    warnings.push_back(
        {"node_stopped", PoolHealth::kDegraded,
         fmt::format("{} is in a planned stop, and keeps its replicas for at most {} more",
                     node.name, FormatDuration(std::chrono::seconds(node.remaining_stop_seconds))),
         status.reports.contains(node.id)
             ? "It has just returned. Wait before you stop another node."
             : "Start it before you stop another node. " + AdviseRemoval(status, node.id)});
  }
}

void CheckSlowNodes(const PoolStatus& status, Warnings& warnings) {
  for (const NodeInfo& node : status.map.nodes) {
    if (!node.is_slow) continue;
    warnings.push_back(
        {"node_slow", PoolHealth::kDegraded,
         fmt::format("{} is far slower than the other nodes, or stalls, so it receives its copies "
                     "of new chunks late",
                     node.name),
         "Check its network, disks and processors. " + AdviseRemoval(status, node.id)});
  }
}

// True if a restored voter awaits only voters that have left the shard, and no node has the
// membership that followed. Any other awaited node is cut off from it, and may have newer entries.
bool AwaitsLostMembership(const PoolStatus& status, NodeId node, const RaftReplicaStatus& replica) {
  const auto has_left = [&](NodeId awaited) {
    const auto report = status.reports.find(awaited);
    if (report == status.reports.end() || std::ranges::count(replica.voters, awaited) == 0)
      return false;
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

void CheckBootstrap(const PoolStatus& status, Warnings& warnings) {
  const std::set<NodeId> nodes = ListUnbootstrappedNodes(status);
  if (nodes.empty() || HasPoolBeenUsed(status)) return;
  warnings.push_back(
      {"bootstrap_required", PoolHealth::kUnavailable,
       "shards wait because their only voter has no replica of them: " +
           SummarizeNodes(status.map, nodes),
       "If the pool is new, run `hivefs bootstrap`. Otherwise mount the node's disks and restart "
       "it, or give up their data with `hivefs node confirm-disk NAME --accept-data-loss`."});
}

void CheckLostMajorities(const PoolStatus& status, Warnings& warnings) {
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

void CheckHostRecords(const PoolStatus& status, Warnings& warnings) {
  const auto has_heard_later_id = [&](const auto& entry) {
    return entry.second.hosts_last_node_id.value_or(NodeId{}) > status.map.last_node_id;
  };
  if (std::ranges::any_of(status.reports, has_heard_later_id))
    warnings.push_back(DescribeRestoreBeforeGrowth("a host"));
}

void CheckDivergence(const NodeReports& reports, Warnings& warnings) {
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

void CheckAcceptedLosses(const PoolStatus& status, Warnings& warnings) {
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

void CheckForks(const PoolStatus& status, Warnings& warnings) {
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

void CheckUndecodableEntries(const PoolStatus& status, Warnings& warnings) {
  std::set<NodeId> nodes;
  PoolHealth health = PoolHealth::kDegraded;
  for (const auto& [node, report] : status.reports) {
    for (const RaftReplicaStatus& replica : report.replicas) {
      if (!replica.has_undecodable_entry) continue;
      nodes.insert(node);
      if (!HasLeader(status, replica.shard)) health = PoolHealth::kUnavailable;
    }
  }
  if (nodes.empty()) return;
  warnings.push_back({"upgrade_required", health,
                      "replicas have stopped before a log entry of a later version on " +
                          SummarizeNodes(status.map, nodes),
                      "Upgrade and restart these nodes. `hivefs node list` shows the versions."});
}

void CheckFeatureLevels(const ShardMap& map, Warnings& warnings) {
  const FeatureLevels levels = map.GetLevels();
  if (levels.Includes(kNewestLevels)) return;
  warnings.push_back(
      {"upgrade_unfinished", PoolHealth::kOk,
       fmt::format("the pool still admits {} of hivefs {}, so some fixes of {} may not apply",
                   levels.node < kNewestLevel ? "nodes and hosts" : "hosts",
                   GetReleaseName(levels.host), GetReleaseName(kNewestLevel)),
       "`hivefs upgrade status` shows the next step."});
}

void CheckRacks(const ShardMap& map, Warnings& warnings) {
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
         map.replica_count == 1 ? "A pool with one replica cannot survive the loss of a rack."
                                : "Add nodes, so that the pool has at least three racks."});
  }
}

// True if `replica` serves in an enlarged quorum, because its recovery awaits a node that is down.
bool ServesDuringRecovery(const PoolStatus& status, const RaftReplicaStatus& replica) {
  return replica.is_recovering && !replica.has_lost_state && HasLeader(status, replica.shard) &&
         std::ranges::any_of(replica.awaited_nodes,
                             [&](NodeId node) { return !status.reports.contains(node); });
}

void CheckEnlargedQuorums(const PoolStatus& status, Warnings& warnings) {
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

void CheckRestartWaits(const PoolStatus& status, Warnings& warnings) {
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
    warnings.push_back(
        {"restart_wait", PoolHealth::kDegraded,
         fmt::format("{} has restarted, and counts in no majority until it hears from {}", name,
                     awaited_names),
         fmt::format("Start {}. {}", awaited_names, alternative)});
  }
}

void CheckReplication(const PoolStatus& status, Warnings& warnings) {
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

void CheckRepair(const PoolStatus& status, Warnings& warnings) {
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
                        fmt::format("{} shards are moving a replica to another node", count),
                        "Wait before you stop a node."});
  }
  if (const uint64_t count = CountGrowingShards(status.map, status.reports); count != 0) {
    warnings.push_back({"growing", PoolHealth::kDegraded,
                        fmt::format("{} shards are adding voters", count),
                        "Wait before you stop a node."});
  }
}

// The control leader starts the same moves in its next round.
void CheckPendingMoves(const PoolStatus& status, Warnings& warnings) {
  if (!status.node_errors.empty() || CountMovingShards(status.map) != 0) return;
  // The plan takes seconds in the largest pools.
  if (status.control && status.control->settled_map_version == status.map.version) return;
  const ShardMap next_map =
      PlanReplicaMoves(status.map, GetReportedConditions(status.map, status.reports));
  const auto has_same_nodes = [](const ShardInfo* current, const ShardInfo* next) {
    return std::ranges::is_permutation(current->nodes, next->nodes);
  };
  if (std::ranges::equal(status.map.ListShards(), next_map.ListShards(), has_same_nodes)) return;
  warnings.push_back({"move_pending", PoolHealth::kDegraded, "replicas are about to move",
                      "Wait before you stop a node."});
}

void CheckDisks(const PoolStatus& status, Warnings& warnings) {
  std::set<NodeId> full_nodes;
  std::set<NodeId> nearly_full_nodes;
  std::set<NodeId> low_first_disk_nodes;
  for (const auto& [node, report] : status.reports) {
    const ChunkNodeStatistics& chunks = report.chunks;
    for (const std::string& directory : chunks.failed_directories) {
      warnings.push_back(
          {"disk_failed", PoolHealth::kDegraded,
           fmt::format("{} cannot use {}", status.map.GetNodeName(node), EscapeName(directory)),
           "Mount its disk again, or an empty one instead, and restart the node."});
    }
    for (const std::string& directory : chunks.unwritable_directories) {
      warnings.push_back({"disk_failed", PoolHealth::kDegraded,
                          fmt::format("{} cannot write to {}", status.map.GetNodeName(node),
                                      EscapeName(directory)),
                          "Its log has the error. It continues once writes succeed. " +
                              AdviseRemoval(status, node)});
    }
    if (chunks.available_bytes == 0) {
      full_nodes.insert(node);
      if (chunks.is_first_disk_low) low_first_disk_nodes.insert(node);
    } else if (chunks.is_first_disk_full) {
      warnings.push_back({"first_disk_full", PoolHealth::kDegraded,
                          fmt::format("the first disk of {} is full, so its replicas stall",
                                      status.map.GetNodeName(node)),
                          "Delete other programs' files from that disk, or enlarge it. Do not "
                          "restart the node before."});
    } else if (report.IsNearlyFull()) {
      nearly_full_nodes.insert(node);
    }
  }
  const std::string action = fmt::format("Delete files{}, or add disks or nodes.",
                                         CanRunGc(status) ? " and run `hivefs gc --wait`" : "");
  if (!full_nodes.empty()) {
    const std::string first_disk_advice =
        low_first_disk_nodes.empty()
            ? ""
            : fmt::format(
                  " The first disk of {} lacks space for metadata. If that lasts although another "
                  "disk has space, delete other programs' files from it, or enlarge it.",
                  SummarizeNodes(status.map, low_first_disk_nodes));
    warnings.push_back(
        {"pool_full", PoolHealth::kDegraded,
         "writers get ENOSPC because no space is left on " + SummarizeNodes(status.map, full_nodes),
         action + first_disk_advice});
  } else if (!nearly_full_nodes.empty()) {
    warnings.push_back({"low_space", PoolHealth::kOk,
                        fmt::format("less than {}% of the space is left on {}", kLowSpacePercent,
                                    SummarizeNodes(status.map, nearly_full_nodes)),
                        action});
  }
}

}  // namespace

std::vector<PoolWarning> ListPoolWarnings(const PoolStatus& status) {
  Warnings warnings;
  CheckAvailability(status, warnings);
  CheckStoppedNodes(status, warnings);
  CheckSlowNodes(status, warnings);
  CheckBootstrap(status, warnings);
  CheckHostRecords(status, warnings);
  CheckLostMajorities(status, warnings);
  CheckDivergence(status.reports, warnings);
  CheckForks(status, warnings);
  CheckAcceptedLosses(status, warnings);
  CheckUndecodableEntries(status, warnings);
  CheckFeatureLevels(status.map, warnings);
  CheckEnlargedQuorums(status, warnings);
  CheckRestartWaits(status, warnings);
  CheckReplication(status, warnings);
  CheckRepair(status, warnings);
  CheckPendingMoves(status, warnings);
  CheckRacks(status.map, warnings);
  CheckDisks(status, warnings);
  if (status.hosts) CheckHosts(*status.hosts, warnings);
  if (!status.host_error.empty()) {
    warnings.push_back({"hosts_unknown", PoolHealth::kDegraded,
                        "the hosts cannot be listed: " + status.host_error,
                        "If this persists, read the logs of the nodes."});
  }
  if (status.control && !status.control->gc_error.empty()) {
    warnings.push_back({"gc_delayed", PoolHealth::kDegraded,
                        "garbage collection is delayed: " + status.control->gc_error,
                        "It retries by itself. If this persists, read the logs of the nodes."});
  }
  std::ranges::sort(warnings, [](const PoolWarning& left, const PoolWarning& right) {
    return std::tie(right.health, left.code, left.message) <
           std::tie(left.health, right.code, right.message);
  });
  return warnings;
}

bool HasFullRedundancy(const PoolStatus& status) {
  return std::ranges::all_of(status.warnings, [](const PoolWarning& warning) {
    return warning.health == PoolHealth::kOk || warning.code == "pool_full" ||
           warning.code == "data_lost" || warning.code == "too_few_racks" ||
           warning.code.starts_with("host_");
  });
}

bool CanStopNode(const PoolStatus& status) {
  return HasFullRedundancy(status) &&
         std::ranges::count(status.warnings, "link_down", &PoolWarning::code) == 0;
}

PoolWarning DescribeRestoreBeforeGrowth(std::string_view source) {
  return {"later_nodes_missing", PoolHealth::kUnavailable,
          fmt::format("{} knows a later node id than the nodes that answer, so they were restored "
                      "from before the pool grew, and hosts that know of the growth wait",
                      source),
          "Start the later nodes, or give up their history with `hivefs node confirm-disk NAME "
          "--accept-data-loss`."};
}

PoolWarning DescribeBlockedMove(std::string_view node_name) {
  return {
      "move_blocked", PoolHealth::kDegraded,
      fmt::format("{} may have the only intact copies of some chunks, but a replica move "
                  "cannot read them",
                  node_name),
      fmt::format("Start it with its disks. If the chunks are lost, delete the files that `hivefs "
                  "fsck --deep` names and run `hivefs gc --wait`, or run `hivefs node remove {} "
                  "--accept-data-loss`.",
                  node_name)};
}

std::string FormatWarnings(const std::vector<PoolWarning>& warnings) {
  std::string text;
  for (const PoolWarning& warning : warnings) {
    text += fmt::format("  [{}] {}\n      {}\n", warning.code, warning.message, warning.action);
  }
  return text;
}

}  // namespace hivefs
