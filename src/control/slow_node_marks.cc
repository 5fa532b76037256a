#include "control/slow_node_marks.h"

#include <algorithm>
#include <utility>

namespace hivefs {
namespace {

constexpr Duration kMinSlowDuration = 2s;
// However often the other nodes stall. Commits wait for the mark, and are due within 10 s.
constexpr Duration kMaxSlowDuration = 5s;
constexpr Duration kStallWindow = 1min;
// Rarer stalls cost less than a mark, during which new chunks have one copy fewer.
constexpr Duration kMaxStallInterval = 10s;
constexpr size_t kMinEventCount = 2;  // Stalls, or consecutive slow rounds.
// While most nodes stall, each of them is the slowest in some rounds by chance. A round that the
// node's own stall does not explain counts twice.
constexpr size_t kMinOverloadedRoundCount = 8;
// Only every second round can count a stall, so a few slow rounds alone may show too few of them.
constexpr Duration kStallLookback = 2s;
constexpr size_t kNodesPerMark = 3;
constexpr Duration kMinMarkDuration = 30s;
constexpr Duration kMaxMarkDuration = 8min;
// A node that is slow this soon after its mark is slow only under load, so its next mark is longer.
constexpr Duration kRecurrenceWindow = 15s;
// The whole pool waits for a node that blocks uploads, so one round suffices for a short mark. It
// outlasts kMinSlowDuration, so that the mark of a node that stays slow has no gap.
constexpr Duration kEarlyMarkDuration = 3s;
// Every mark moves all leaderships of its node twice.
constexpr Duration kMinEarlyMarkInterval = 1min;

}  // namespace

SlowNodeMarks::SlowNodeMarks(const ShardMap& map, TimePoint now) {
  for (const NodeInfo& node : map.nodes) {
    if (!node.is_slow) continue;
    nodes_[node.id] = {.mark_duration = kMinMarkDuration, .mark_end_time = now + kMinMarkDuration};
  }
}

bool SlowNodeMarks::RecordRound(const std::map<NodeId, ProbeVerdict>& verdicts,
                                TimePoint start_time, TimePoint end_time) {
  std::erase_if(nodes_, [&](const auto& node) { return !verdicts.contains(node.first); });
  std::vector<size_t> stall_counts;
  for (const auto& [id, verdict] : verdicts) {
    NodeHistory& node = nodes_[id];
    if (node.slow_round_count == 0) {
      node.slow_start_time = start_time;
      node.unexplained_round_count = 0;
    }
    if (verdict.exceeds_own_stall) ++node.unexplained_round_count;
    node.slow_round_count = verdict.is_slow ? node.slow_round_count + 1 : 0;
    const bool is_healthy = verdict.has_usual_latency && !verdict.is_slow && !verdict.has_stalled;
    node.recovery_time = is_healthy ? std::min(node.recovery_time, start_time) : TimePoint::max();
    std::erase_if(node.stall_times, [&](TimePoint time) { return time + kStallWindow < end_time; });
    // One stall can show in two consecutive rounds.
    node.has_new_stall = verdict.has_stalled && !node.has_new_stall;
    if (node.has_new_stall) node.stall_times.push_back(end_time);
    // The earlier stalls of a recovered node would delay the mark of the next slow one.
    stall_counts.push_back(is_healthy && IsMarked(id, end_time) ? 0 : node.stall_times.size());
  }
  std::ranges::sort(stall_counts);
  // Where most nodes stall, one of them is often slower than the others for a few rounds.
  const size_t min_count =
      std::max(kMinEventCount, kSlowNodeFactor * stall_counts[stall_counts.size() / 2]);

  bool has_new_mark = false;
  for (auto& [id, node] : nodes_) {
    const bool is_persistently_slow =
        node.slow_round_count >= kMinEventCount &&
        (node.slow_round_count + node.unexplained_round_count >= kMinOverloadedRoundCount ||
         !HaveMostStalled(node.slow_start_time - kStallLookback)) &&
        end_time - node.slow_start_time >=
            (node.slow_round_count >= min_count ? kMinSlowDuration : kMaxSlowDuration);
    const bool stalls_repeatedly = node.has_new_stall && !verdicts.at(id).is_stall_shared &&
                                   node.stall_times.size() >= min_count &&
                                   end_time - node.stall_times.rbegin()[1] <= kMaxStallInterval;
    const bool limits_pool =
        verdicts.at(id).limits_pool && !HaveMostStalled(node.slow_start_time - kStallLookback);
    if (is_persistently_slow || limits_pool || stalls_repeatedly) {
      has_new_mark |= MarkNode(node, end_time, is_persistently_slow || limits_pool,
                               verdicts.at(id).fails_routine_probe);
    } else if (verdicts.at(id).blocks_uploads &&
               !HaveMostStalled(node.slow_start_time - kStallLookback)) {
      has_new_mark |= MarkNodeEarly(node, end_time);
    }
  }
  return has_new_mark;
}

bool SlowNodeMarks::HaveMostStalled(TimePoint start_time) const {
  const size_t node_count = std::ranges::count_if(nodes_, [&](const auto& node) {
    const auto& times = node.second.stall_times;
    return times.size() >= kMinEventCount && times.rbegin()[kMinEventCount - 1] >= start_time;
  });
  return 3 * node_count > 2 * nodes_.size();
}

bool SlowNodeMarks::IsMarked(NodeId node, TimePoint time) const {
  const auto history = nodes_.find(node);
  return history != nodes_.end() && time < history->second.mark_end_time;
}

std::set<NodeId> SlowNodeMarks::ListLastSlowNodes() const {
  std::set<NodeId> ids;
  for (const auto& [id, node] : nodes_) {
    if (node.slow_round_count > 0) ids.insert(id);
  }
  return ids;
}

bool SlowNodeMarks::IsMarkLimitReached(TimePoint now) const {
  const size_t marked_count =
      std::ranges::count_if(nodes_, [&](const auto& node) { return IsMarked(node.first, now); });
  return marked_count >= nodes_.size() / kNodesPerMark;
}

bool SlowNodeMarks::MarkNodeEarly(NodeHistory& node, TimePoint now) {
  if (now < node.mark_end_time + kMinEarlyMarkInterval || IsMarkLimitReached(now)) return false;
  node.mark_duration = kEarlyMarkDuration;
  node.mark_end_time = now + kEarlyMarkDuration;
  return true;
}

bool SlowNodeMarks::HasRecovered(NodeId node) const {
  const auto history = nodes_.find(node);
  return history != nodes_.end() && history->second.recovery_time != TimePoint::max();
}

bool SlowNodeMarks::MarkNode(NodeHistory& node, TimePoint now, bool is_persistently_slow,
                             bool fails_routine_probe) {
  const bool is_new = now >= node.mark_end_time;
  if (is_new) {
    // A node with a longer mark may be slow only under load, and two such nodes would keep
    // exchanging it.
    const Duration max_mark_duration = fails_routine_probe ? kMaxMarkDuration : kMinMarkDuration;
    if (IsMarkLimitReached(now) &&
        !(is_persistently_slow &&
          UnmarkRecoveredNode(now - kMinSlowDuration, max_mark_duration, now))) {
      return false;
    }
    node.mark_duration = is_persistently_slow && now < node.mark_end_time + kRecurrenceWindow
                             ? std::min(2 * node.mark_duration, kMaxMarkDuration)
                             : kMinMarkDuration;
  }
  node.mark_duration = std::max(node.mark_duration, kMinMarkDuration);  // After an early mark.
  node.mark_end_time = now + node.mark_duration;
  return is_new;
}

bool SlowNodeMarks::UnmarkRecoveredNode(TimePoint max_recovery_time, Duration max_mark_duration,
                                        TimePoint now) {
  for (auto& [id, node] : nodes_) {
    if (IsMarked(id, now) && node.mark_duration <= max_mark_duration &&
        node.recovery_time <= max_recovery_time) {
      node.mark_end_time = now;
      return true;
    }
  }
  return false;
}

}  // namespace hivefs
