#include "admin/pool_warnings.h"

#include <set>

#include "admin/formatting.h"
#include "admin/host_warnings.h"
#include "admin/project_output.h"
#include "admin/recovery_warnings.h"
#include "admin/redundancy_warnings.h"
#include "admin/snapshots.h"
#include "admin/space_warnings.h"
#include "admin/warning_text.h"
#include "config/quantity.h"

namespace hivefs {
namespace {

void CheckAvailability(const PoolStatus& status, PoolWarnings& warnings) {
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

void CheckStoppedNodes(const PoolStatus& status, PoolWarnings& warnings) {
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

void CheckSlowNodes(const PoolStatus& status, PoolWarnings& warnings) {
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

void CheckUndecodableEntries(const PoolStatus& status, PoolWarnings& warnings) {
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

void CheckFeatureLevels(const ShardMap& map, PoolWarnings& warnings) {
  const FeatureLevels levels = map.GetLevels();
  if (levels.Includes(kNewestLevels)) return;
  warnings.push_back(
      {"upgrade_unfinished", PoolHealth::kOk,
       fmt::format("the pool still admits {} of hivefs {}, so some fixes of {} may not apply",
                   levels.node < kNewestLevel ? "nodes and hosts" : "hosts",
                   GetReleaseName(levels.host), GetReleaseName(kNewestLevel)),
       "`hivefs upgrade status` shows the next step."});
}

}  // namespace

std::vector<PoolWarning> ListPoolWarnings(const PoolStatus& status) {
  PoolWarnings warnings;
  CheckAvailability(status, warnings);
  CheckStoppedNodes(status, warnings);
  CheckSlowNodes(status, warnings);
  CheckUndecodableEntries(status, warnings);
  CheckFeatureLevels(status.map, warnings);
  CheckRecovery(status, warnings);
  CheckRedundancy(status, warnings);
  CheckSpace(status, warnings);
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
  CheckProjects(status.projects, warnings);
  if (status.snapshots) CheckSnapshots(*status.snapshots, warnings);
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
