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

void SlowNodeDetector::ReportDelayingMembers(std::set<NodeId> nodes) {
  std::erase_if(delaying_members_, [this](NodeId node) { return !IsSlow(node); });
  delaying_members_.merge(nodes);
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
  const NodeDurations latencies = co_await ProbeNodes(map, nodes, kRoutineProbeBytes);
  if (latencies.empty()) co_return verdicts;
  const Duration median_latency = FindMedian(latencies).second;
  const Duration min_outlier_latency =
      std::max(ScaleMinSlowLatency(kRoutineProbeBytes), kSlowNodeFactor * median_latency);
  // Larger probes would take much of such a link from the repairs of a marked node.
  const Duration min_renewal_latency =
      std::max(kMinSlowLatency / kMarkedNodeFactor, kMarkedNodeFactor * median_latency);
  // A node that often lacks a processor answers some probes at once, but its timer is late.
  const Duration min_outlier_stall =
      timer_stalls_.empty()
          ? Duration::max()
          : std::max(kMinLastingDelay, kSlowNodeFactor * FindMedian(timer_stalls_).second);
  std::set<NodeId> suspects;
  for (const auto& [node, latency] : latencies) {
    const bool is_outlier = latency >= min_outlier_latency;
    verdicts[node].has_stalled =
        latency >= kMinStallDuration && (is_outlier || has_independent_probers);
    verdicts[node].is_stall_shared =
        latency < 2 * median_latency && timer_stalls_[node] < kMinStallDuration;
    verdicts[node].has_usual_latency = !is_outlier;
    const bool is_suspect = IsSlow(node) ? !marks_.IsMarked(node, GetTime() + kRenewalPeriod)
                                         : is_outlier || delaying_members_.contains(node);
    const bool renews_mark = is_suspect && IsSlow(node) && latency >= min_renewal_latency;
    verdicts[node].fails_routine_probe = is_outlier && latency >= kMinSlowLatency;
    // The stall that delays a probe can also delay the reply that reports it beyond this round.
    const Duration own_stall = std::max(timer_stalls_[node], previous_timer_stalls_[node]);
    verdicts[node].exceeds_own_stall =
        is_outlier && latency >= std::max(kMinStallDuration, own_stall * 3 / 2);
    const bool has_lasting_delay = RecordDelay(node, (is_outlier && latency >= kMinLastingDelay) ||
                                                         timer_stalls_[node] >= min_outlier_stall);
    if (renews_mark || has_lasting_delay || verdicts[node].fails_routine_probe) {
      verdicts[node].is_slow = true;
    } else if (is_suspect && GetTime() >= next_confirmation_times_[node]) {
      suspects.insert(node);
    }
  }
  NodeDurations references = latencies;
  std::erase_if(references, [&](const auto& node) { return suspects.contains(node.first); });
  if (!references.empty()) {
    for (const NodeId node : co_await ConfirmSuspects(map, suspects, FindMedian(references).first))
      verdicts[node].is_slow = true;
  }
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

// The size grows in steps, so that a very slow node never receives the largest.
Task<std::set<NodeId>> SlowNodeDetector::ConfirmSuspects(const ShardMap& map,
                                                         std::set<NodeId> suspects,
                                                         NodeId reference) {
  std::set<NodeId> slow_nodes;
  for (uint32_t size = kRoutineProbeBytes * kProbeGrowthFactor; !suspects.empty();
       size *= kProbeGrowthFactor) {
    std::set<NodeId> targets = std::exchange(suspects, {});
    targets.insert(reference);
    NodeDurations latencies = co_await ProbeNodes(map, targets, size);
    const auto reference_latency = latencies.extract(reference);
    if (!reference_latency) break;
    for (const auto& [node, latency] : latencies) {
      const int factor = IsSlow(node) ? kMarkedNodeFactor : kSlowNodeFactor;
      // Each batch waits for all members, so a smaller delay already limits the pool's rate.
      const bool is_delaying = delaying_members_.contains(node);
      const Duration min_latency = is_delaying ? kMinLastingDelay : kMinSlowLatency;
      if (latency >= std::max(min_latency, factor * reference_latency.mapped())) {
        slow_nodes.insert(node);
      } else if (latency < kMinSlowLatency && size < kMaxProbeBytes &&
                 (IsSlow(node) || is_delaying || latency >= ScaleMinSlowLatency(size))) {
        suspects.insert(node);
      } else {
        next_confirmation_times_[node] = GetTime() + kConfirmationInterval;
      }
    }
  }
  co_return slow_nodes;
}

// Without a recovered node, the only prober of a healthy one could be the next slow one.
bool SlowNodeDetector::CanSendProbes(NodeId node) const {
  return !silent_nodes_.contains(node) && (!IsSlow(node) || marks_.HasRecovered(node));
}

// The lowest of several latencies excludes a slow prober, and a queue in one connection.
Task<SlowNodeDetector::NodeDurations> SlowNodeDetector::ProbeNodes(const ShardMap& map,
                                                                   const std::set<NodeId>& targets,
                                                                   uint32_t byte_count) {
  // The probers of a node follow it in the map, so the number of connections stays linear.
  std::map<NodeId, std::vector<NodeId>> targets_by_prober;
  for (size_t index = 0; index < map.nodes.size(); ++index) {
    const NodeId target = map.nodes[index].id;
    if (!targets.contains(target)) continue;
    targets_by_prober.try_emplace(target);  // Its own reply shows that it is slow, and not down.
    for (size_t offset = 1, count = 0; offset < map.nodes.size() && count < kProberCount;
         ++offset) {
      const NodeId prober = map.nodes[(index + offset) % map.nodes.size()].id;
      if (!CanSendProbes(prober)) continue;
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
