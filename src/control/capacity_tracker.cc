#include "control/capacity_tracker.h"

#include <algorithm>
#include <cmath>

namespace hivefs {
namespace {

// A start can change node.data_directories and node.capacity.
constexpr uint64_t kRecentStartMs = 30'000;

bool ExceedsTolerance(uint64_t map_bytes, uint64_t reported_bytes) {
  return std::abs(static_cast<double>(reported_bytes) - static_cast<double>(map_bytes)) >
         kCapacityTolerance * static_cast<double>(map_bytes);
}

bool HasChangedDisks(const NodeInfo& node, const NodeReport& report) {
  if (!node.capacity_bytes) return true;
  const ChunkNodeStatistics& chunks = report.chunks;
  return ExceedsTolerance(*node.capacity_bytes, chunks.capacity_bytes) &&
         (report.uptime_ms < kRecentStartMs || report.has_changed_disks ||
          (!chunks.failed_directories.empty() && chunks.capacity_bytes < *node.capacity_bytes));
}

}  // namespace

bool CapacityTracker::UpdateCapacities(ShardMap& map, const NodeReports& reports, TimePoint now) {
  if (map.GetLevels().node < kLevel1) return false;
  // Nodes may share a filesystem, so a new capacity is comparable only with simultaneous ones.
  const bool updates_all = std::ranges::any_of(map.nodes, [&](const NodeInfo& node) {
    return reports.contains(node.id) && HasChangedDisks(node, reports.at(node.id));
  });
  const bool has_full_node =
      std::ranges::any_of(reports, [](const auto& entry) { return entry.second.IsNearlyFull(); });
  bool has_changed = updates_all;
  for (NodeInfo& node : map.nodes) {
    if (!reports.contains(node.id)) continue;
    const uint64_t reported_bytes = reports.at(node.id).chunks.capacity_bytes;
    if (updates_all) node.capacity_bytes = reported_bytes;
    if (!ExceedsTolerance(*node.capacity_bytes, reported_bytes)) {
      deviations_.erase(node.id);
      continue;
    }
    const Deviation& deviation = RecordDeviation(node, reported_bytes, now);
    if (now - deviation.start_time <
        (deviation.is_increase && !has_full_node ? kIncreaseDelay : kChangeDelay)) {
      continue;
    }
    node.capacity_bytes = deviation.nearest_bytes;
    deviations_.erase(node.id);
    has_changed = true;
  }
  return has_changed;
}

const CapacityTracker::Deviation& CapacityTracker::RecordDeviation(const NodeInfo& node,
                                                                   uint64_t reported_bytes,
                                                                   TimePoint now) {
  const Deviation first{now, reported_bytes > *node.capacity_bytes, reported_bytes};
  Deviation& deviation = deviations_.try_emplace(node.id, first).first->second;
  if (deviation.is_increase != first.is_increase) deviation = first;
  deviation.nearest_bytes = deviation.is_increase
                                ? std::min(deviation.nearest_bytes, reported_bytes)
                                : std::max(deviation.nearest_bytes, reported_bytes);
  return deviation;
}

}  // namespace hivefs
