#include "admin/space_warnings.h"

#include <set>

#include "admin/formatting.h"
#include "admin/warning_text.h"
#include "config/quantity.h"

namespace hivefs {
namespace {

void CheckDisks(const PoolStatus& status, PoolWarnings& warnings) {
  std::set<NodeId> full_nodes;
  std::set<NodeId> nearly_full_nodes;
  std::set<NodeId> low_first_disk_nodes;
  for (const auto& [node, report] : status.reports) {
    const ChunkNodeStatistics& chunks = report.chunks;
    for (const std::string& directory : chunks.failed_directories) {
      warnings.push_back(
          {"disk_failed", PoolHealth::kDegraded,
           fmt::format("{} cannot use {}", status.map.GetNodeName(node), EscapeName(directory)),
           "Mount its disk again and restart the node, or mount an empty one and run `hivefs disk "
           "add`."});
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

void CheckHealingSpace(const PoolStatus& status, PoolWarnings& warnings) {
  const PoolCapacity& capacity = status.capacity;
  if (capacity.healing_shortfall_bytes != 0 &&
      status.reports.size() >= GetHolderCount(status.map) && GetHolderCount(status.map) > 1) {
    warnings.push_back({"healing_blocked", PoolHealth::kDegraded,
                        fmt::format("no other node has space for {} of the copies on nodes that "
                                    "are down",
                                    FormatSize(capacity.healing_shortfall_bytes)),
                        "Start those nodes, delete files, or add disks or nodes."});
  } else if (capacity.node_loss && capacity.node_loss->is_exceeded) {
    warnings.push_back({"no_space_to_heal", PoolHealth::kOk,
                        fmt::format("the pool is over {:.0f}% full, so the copies of a lost node "
                                    "might not fit on the others",
                                    100 * capacity.node_loss->fill_fraction),
                        "Delete files, or add disks or nodes."});
  }
}

}  // namespace

void CheckSpace(const PoolStatus& status, PoolWarnings& warnings) {
  CheckDisks(status, warnings);
  CheckHealingSpace(status, warnings);
}

}  // namespace hivefs
