#include "control/slow_node_detector.h"

#include <spdlog/spdlog.h>

#include "control/probe_service.h"
#include "rpc/fan_out.h"

namespace hivefs {
namespace {

constexpr Duration kRoundInterval = 500ms;
constexpr size_t kProberCount = 3;
constexpr uint32_t kRoutineProbeBytes = 16 * kKiB;
// A probe delays other control messages by at most this multiple of kMinSlowLatency.
constexpr uint32_t kProbeGrowthFactor = 4;
// A call to a node that sends no bytes at all fails sooner, and not with kTimeout.
constexpr Duration kProberTimeout = kProbeTimeout + 500ms;
// A node that answers a probe of kMaxProbeBytes sooner is not slow, however fast the others are.
constexpr Duration kMinSlowLatency = 100ms;
// Each upload waits for its slowest holder, so a lasting delay slows the pool although the node's
// bandwidth is normal. Unlike a queue, such a delay shows in nearly every round.
constexpr Duration kMinLastingDelay = 20ms;
constexpr int kMinDelayScore = 6;
constexpr int kMaxDelayScore = 8;
constexpr int kDelayScorePenalty = 2;  // For a round without the delay; one with it adds 1.
constexpr Duration kMinStallDuration = 300ms;
// A delaying node blocks uploads after consecutive probes that each take kMinLastingDelay and this
// multiple of the usual latency. One stall cannot delay two of them.
constexpr int kBlockingNodeFactor = 10;
constexpr int kMinBlockingProbeCount = 2;
constexpr Duration kMinBlockingLatencySum = 200ms;
// A marked node has less load than the others, so a smaller factor keeps its mark.
constexpr int kMarkedNodeFactor = 2;
// A node that has passed the larger probes gets none for this long.
constexpr Duration kConfirmationInterval = 2s;
// A marked node gets the larger probes only this long before its mark would end.
constexpr Duration kRenewalPeriod = 20s;

// A node that answers a probe of `byte_count` sooner would also pass the largest.
Duration ScaleMinSlowLatency(uint32_t byte_count) {
  return kMinSlowLatency * byte_count / kMaxProbeBytes;
}

// Returns the lower median. `durations` is not empty.
std::pair<NodeId, Duration> FindMedian(const std::map<NodeId, Duration>& durations) {
  std::vector<std::pair<NodeId, Duration>> sorted(durations.begin(), durations.end());
  std::ranges::sort(sorted, {}, &std::pair<NodeId, Duration>::second);
  return sorted[(sorted.size() - 1) / 2];
}

Duration GetMinOutlierStall(const std::map<NodeId, Duration>& stalls) {
  if (stalls.empty()) return Duration::max();
  return std::max(kMinLastingDelay, kSlowNodeFactor * FindMedian(stalls).second);
}

// After kProberTimeout, calls fail with kTimeout once most have ended. If most are late, the link
// of this node is slow, which only their replies can show.
Task<std::vector<Result<ProbePeersReply>>> AwaitReplies(
    std::vector<Task<Result<ProbePeersReply>>> calls) {
  std::vector<Result<ProbePeersReply>> replies(calls.size(),
                                               Status(ErrorCode::kTimeout, "no reply"));
  const TimePoint deadline = GetTime() + kProberTimeout;
  Notifier call_ended;
  TaskScope tasks;
  for (size_t index = 0; index < calls.size(); ++index) {
    tasks.Spawn([&, index]() -> Task<> {
      replies[index] = co_await calls[index];
      call_ended.NotifyAll();
    });
  }
  while (tasks.size() > 0) {
    const bool have_most_ended = 2 * tasks.size() < calls.size();
    if (!co_await AwaitUntil(have_most_ended ? deadline : kNoDeadline, call_ended.Wait())) break;
  }
  co_return replies;
}

}  // namespace

SlowNodeDetector::SlowNodeDetector(ShardRouter& router, std::function<void()> on_mark)
    : router_(router), on_mark_(std::move(on_mark)), marks_(*router.GetShardMap(), GetTime()) {
  tasks_.Spawn(RunRounds());
}

Task<> SlowNodeDetector::RunRounds() {
  for (TimePoint start_time = GetTime();;) {
    co_await SleepUntil(start_time + kRoundInterval);
    const std::shared_ptr<const ShardMap> map = router_.GetShardMap();
    start_time = GetTime();
    const std::map<NodeId, ProbeVerdict> verdicts = co_await RunRound(*map);
    if (marks_.RecordRound(verdicts, start_time, GetTime())) on_mark_();
  }
}

Task<std::map<NodeId, ProbeVerdict>> SlowNodeDetector::RunRound(const ShardMap& map) {
  std::map<NodeId, ProbeVerdict> verdicts;
  std::set<NodeId> nodes;
  for (const NodeInfo& node : map.nodes) {
    verdicts[node.id] = {};
    nodes.insert(node.id);
  }
  // With two probers, a high latency may be that of the other one.
  const bool has_independent_probers =
      std::ranges::count_if(nodes, [this](NodeId node) { return CanSendProbes(node); }) > 2;
  const std::set<NodeId> previous_delaying_nodes = delaying_nodes_;
  std::erase_if(delaying_nodes_, [this](NodeId node) { return !IsSlow(node); });
  const NodeDurations latencies = co_await ProbeNodes(map, nodes, kRoutineProbeBytes);
  if (latencies.empty()) co_return verdicts;
  const Duration median_latency = FindMedian(latencies).second;
  const Duration min_outlier_latency =
      std::max(ScaleMinSlowLatency(kRoutineProbeBytes), kSlowNodeFactor * median_latency);
  // Larger probes would take much of such a link from the repairs of a marked node.
  const Duration min_renewal_latency =
      std::max(kMinSlowLatency / kMarkedNodeFactor, kMarkedNodeFactor * median_latency);
  // A node that often lacks a processor answers some probes at once, but its timer is late.
  const Duration min_outlier_stall = GetMinOutlierStall(timer_stalls_);
  std::set<NodeId> suspects;
  std::set<NodeId> strong_suspects = marks_.ListLastSlowNodes();
  delayed_nodes_.clear();
  for (const auto& [node, latency] : latencies) {
    const bool is_outlier = latency >= min_outlier_latency;
    verdicts[node].has_stalled =
        latency >= kMinStallDuration && (is_outlier || has_independent_probers);
    verdicts[node].is_stall_shared =
        latency < 2 * median_latency && timer_stalls_[node] < kMinStallDuration;
    verdicts[node].has_usual_latency = !is_outlier;
    // With several slow nodes, the pool's queue moves between them. A node that has none at the
    // moment passes the small probes, and only the largest shows its bandwidth.
    const bool is_delaying = delaying_nodes_.contains(node);
    if (is_delaying && !previous_delaying_nodes.contains(node))
      next_confirmation_times_.erase(node);
    const bool is_delayed = is_outlier && latency >= kMinLastingDelay;
    if (is_delayed) delayed_nodes_.insert(node);
    if (is_delaying || is_delayed || IsSlow(node)) strong_suspects.insert(node);
    const bool is_suspect = IsSlow(node) ? !marks_.IsMarked(node, GetTime() + kRenewalPeriod)
                                         : is_outlier || is_delaying;
    const bool renews_mark = is_suspect && IsSlow(node) && latency >= min_renewal_latency;
    verdicts[node].fails_routine_probe = is_outlier && latency >= kMinSlowLatency;
    // The stall that delays a probe can also delay the reply that reports it beyond this round.
    const Duration own_stall = std::max(timer_stalls_[node], previous_timer_stalls_[node]);
    verdicts[node].exceeds_own_stall =
        is_outlier && latency >= std::max(kMinStallDuration, own_stall * 3 / 2);
    const bool has_lasting_delay =
        RecordDelay(node, is_delayed || timer_stalls_[node] >= min_outlier_stall);
    verdicts[node].blocks_uploads = RecordProbe(node, latency, median_latency);
    if (renews_mark || has_lasting_delay || verdicts[node].fails_routine_probe ||
        verdicts[node].blocks_uploads) {
      verdicts[node].is_slow = true;
      // A second probe gives the early mark a round sooner.
      if (is_delaying && !IsSlow(node) && !verdicts[node].blocks_uploads &&
          latency < kMinBlockingLatencySum) {
        suspects.insert(node);
      }
    } else if (is_suspect && GetTime() >= next_confirmation_times_[node]) {
      suspects.insert(node);
    }
  }
  co_await ConfirmSuspects(map, std::move(suspects), strong_suspects, latencies, verdicts);
  for (const auto& [node, duration] : timer_stalls_)
    verdicts[node].has_stalled |= duration >= kMinStallDuration;
  previous_timer_stalls_ = std::exchange(timer_stalls_, {});
  co_return verdicts;
}

bool SlowNodeDetector::RecordDelay(NodeId node, bool is_delayed) {
  int& score = delay_scores_[node];
  score = std::clamp(score + (is_delayed ? 1 : -kDelayScorePenalty), 0, kMaxDelayScore);
  return score >= kMinDelayScore;
}

bool SlowNodeDetector::RecordProbe(NodeId node, Duration latency, Duration usual_latency) {
  ProbeStreak& streak = streaks_[node];
  streak = latency >= std::max(kMinLastingDelay, kBlockingNodeFactor * usual_latency)
               ? ProbeStreak{streak.probe_count + 1, streak.latency_sum + latency}
               : ProbeStreak();
  return delaying_nodes_.contains(node) && streak.probe_count >= kMinBlockingProbeCount &&
         streak.latency_sum >= kMinBlockingLatencySum;
}

// The size grows in steps, so that a very slow node never receives the largest.
Task<> SlowNodeDetector::ConfirmSuspects(const ShardMap& map, std::set<NodeId> suspects,
                                         std::set<NodeId> strong_suspects,
                                         NodeDurations routine_latencies,
                                         std::map<NodeId, ProbeVerdict>& verdicts) {
  std::erase_if(routine_latencies, [&](const auto& node) { return suspects.contains(node.first); });
  if (routine_latencies.empty()) co_return;
  const NodeId reference = FindMedian(routine_latencies).first;
  for (uint32_t size = kRoutineProbeBytes * kProbeGrowthFactor; !suspects.empty();
       size *= kProbeGrowthFactor) {
    std::set<NodeId> targets = std::exchange(suspects, {});
    targets.insert(reference);
    NodeDurations latencies = co_await ProbeNodes(map, targets, size);
    const auto reference_latency = latencies.extract(reference);
    if (!reference_latency) break;
    for (const auto& [node, latency] : latencies) {
      const int factor = IsSlow(node) ? kMarkedNodeFactor : kSlowNodeFactor;
      // Each coded batch waits for all members, so a smaller delay already limits the pool's rate.
      // A marked node has no queue, so a smaller delay shows that it would get one again.
      const bool is_delaying = delaying_nodes_.contains(node);
      const Duration min_latency =
          is_delaying && (map.erasure_code || IsSlow(node)) ? kMinLastingDelay : kMinSlowLatency;
      // A probe of that duration has shown the bandwidth, and a larger one would only add load.
      const bool matches_reference = !IsSlow(node) && latency >= kMinLastingDelay &&
                                     latency < kMarkedNodeFactor * reference_latency.mapped();
      verdicts[node].blocks_uploads = RecordProbe(node, latency, reference_latency.mapped());
      if (verdicts[node].blocks_uploads ||
          latency >= std::max(min_latency, factor * reference_latency.mapped())) {
        verdicts[node].is_slow = true;
      } else if (latency < kMinSlowLatency && size < kMaxProbeBytes && !matches_reference &&
                 (strong_suspects.contains(node) || is_delaying ||
                  latency >= ScaleMinSlowLatency(size))) {
        suspects.insert(node);
      } else {
        next_confirmation_times_[node] = GetTime() + kConfirmationInterval;
      }
    }
  }
}

// Without a recovered node, the only prober of a healthy one could be the next slow one.
bool SlowNodeDetector::CanSendProbes(NodeId node) const {
  return !silent_nodes_.contains(node) && (!IsSlow(node) || marks_.HasRecovered(node));
}

// The lowest of several latencies excludes a slow prober, and a queue in one connection.
Task<SlowNodeDetector::NodeDurations> SlowNodeDetector::ProbeNodes(const ShardMap& map,
                                                                   const std::set<NodeId>& targets,
                                                                   uint32_t byte_count) {
  // A delayed prober would prolong the round. In a small pool, the targets need it to get equally
  // many probes.
  const auto is_prompt = [this](const NodeInfo& node) {
    return CanSendProbes(node.id) && !delayed_nodes_.contains(node.id);
  };
  const bool skips_delayed_probers =
      std::cmp_greater(std::ranges::count_if(map.nodes, is_prompt), kProberCount);
  // The probers of a node follow it in the map, so the number of connections stays linear.
  std::map<NodeId, std::vector<NodeId>> targets_by_prober;
  for (size_t index = 0; index < map.nodes.size(); ++index) {
    const NodeId target = map.nodes[index].id;
    if (!targets.contains(target)) continue;
    targets_by_prober.try_emplace(target);  // Its own reply shows that it is slow, and not down.
    for (size_t offset = 1, count = 0; offset < map.nodes.size() && count < kProberCount;
         ++offset) {
      const NodeId prober = map.nodes[(index + offset) % map.nodes.size()].id;
      if (!CanSendProbes(prober) || (skips_delayed_probers && delayed_nodes_.contains(prober)))
        continue;
      targets_by_prober[prober].push_back(target);
      ++count;
    }
  }
  std::vector<Task<Result<ProbePeersReply>>> calls;
  calls.reserve(targets_by_prober.size());
  for (const auto& [prober, prober_targets] : targets_by_prober) {
    calls.push_back(router_.GetEndpoint().Call(map.FindNode(prober)->address, ShardId{},
                                               ProbePeersRequest{prober_targets, byte_count}));
  }
  const std::vector<Result<ProbePeersReply>> replies = co_await AwaitReplies(std::move(calls));
  NodeDurations latencies;
  for (size_t index = 0; const auto& [prober, prober_targets] : targets_by_prober) {
    const Result<ProbePeersReply>& reply = replies[index++];
    if (!reply.ok()) {
      silent_nodes_.insert(prober);
      continue;
    }
    silent_nodes_.erase(prober);
    if (const auto& nodes = reply->delaying_nodes)
      delaying_nodes_.insert(nodes->begin(), nodes->end());
    timer_stalls_[prober] = std::max<Duration>(timer_stalls_[prober], reply->stall_us * 1us);
    for (const auto& [target, latency_us] : reply->latencies_us) {
      spdlog::trace("probe of {} bytes from node {} to node {}: {} us", byte_count, prober, target,
                    latency_us);
      Duration& latency = latencies.try_emplace(target, kProbeTimeout).first->second;
      latency = std::min<Duration>(latency, latency_us * 1us);
    }
  }
  for (size_t index = 0; const auto& [node, prober_targets] : targets_by_prober) {
    const Status& status = replies[index++].status();
    if (status.code() == ErrorCode::kTimeout && targets.contains(node)) {
      latencies.try_emplace(node, kProbeTimeout);
    } else if (!status.ok()) {
      latencies.erase(node);
    }
  }
  co_return latencies;
}

}  // namespace hivefs
