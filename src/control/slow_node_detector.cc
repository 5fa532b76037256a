#include "control/slow_node_detector.h"

#include <spdlog/spdlog.h>

#include "control/probe_service.h"
#include "protocol/voter_roles.h"
#include "rpc/fan_out.h"

namespace hivefs {
namespace {

constexpr Duration kRoundInterval = 500ms;
constexpr size_t kProberCount = 3;
constexpr size_t kReferenceCount = 3;
constexpr uint32_t kRoutineProbeBytes = 16 * kKiB;
// If the routine probe of every node takes this long, no node stands out, and the probes may take
// much of a slow link that all of them cross. After this many such rounds in a row, which a stall
// of a shared disk or machine does not cause, each further round waits.
constexpr Duration kMinCongestedLatency = 500ms;
constexpr size_t kMinCongestedRoundCount = 8;
constexpr Duration kCongestionPause = 5s;
// A call to a node that sends no bytes at all fails sooner, and not with kTimeout.
constexpr Duration kProberTimeout = kProbeTimeout + 500ms;
// A routine probe of this latency shows that the node is slow even without any load.
constexpr Duration kMinSlowLatency = 100ms;
// A node with a quicker routine probe passes kMaxProbeBytes within kMinSlowLatency.
constexpr Duration kMinOutlierLatency = kMinSlowLatency * kRoutineProbeBytes / kMaxProbeBytes;
// A busy node at this multiple of the median latency has the pool's queue, or little bandwidth.
constexpr int kBusyOutlierFactor = 2;
// Each upload waits for its slowest holder, so a lasting delay slows the pool although the node's
// bandwidth is normal. Unlike a queue, such a delay shows in nearly every round.
constexpr Duration kMinLastingDelay = 20ms;
constexpr int kMinDelayScore = 6;
constexpr int kMaxDelayScore = 8;
constexpr int kDelayScorePenalty = 2;  // For a round without the delay; one with it adds 1.
// The upload windows keep each queue shorter than this, unless the node is far slower.
constexpr Duration kMaxQueueLatency = 600ms;
constexpr Duration kMinStallDuration = 300ms;
constexpr int kPeakStallDecayDivisor = 20;  // For each round, so a peak halves in 7 s.
// After a comparison with a lower ratio, a node gets none for this long.
constexpr double kMaxPassingRatio = 1.4;
constexpr Duration kComparisonInterval = 1s;
// A marked node gets the larger probes only this long before its mark would end.
constexpr Duration kRenewalPeriod = 20s;

// Returns the lower median. `durations` is not empty.
std::pair<NodeId, Duration> FindMedian(const std::map<NodeId, Duration>& durations) {
  std::vector<std::pair<NodeId, Duration>> sorted(durations.begin(), durations.end());
  std::ranges::sort(sorted, {}, &std::pair<NodeId, Duration>::second);
  return sorted[(sorted.size() - 1) / 2];
}

// Returns the node with the lower median latency. `samples` is not empty.
NodeId FindMedianNode(const std::map<NodeId, ThroughputSample>& samples) {
  std::map<NodeId, Duration> latencies;
  for (const auto& [node, sample] : samples) latencies[node] = sample.latency;
  return FindMedian(latencies).first;
}

// Returns the mean rates of `samples`, which is not empty.
ThroughputSample GetMeanSample(const std::map<NodeId, ThroughputSample>& samples) {
  ThroughputSample mean{.byte_count = samples.begin()->second.byte_count};
  for (const auto& [node, sample] : samples) {
    mean.probe_rate += sample.probe_rate / static_cast<double>(samples.size());
    mean.store_rate += sample.store_rate / static_cast<double>(samples.size());
    mean.chunk_rate += sample.chunk_rate / static_cast<double>(samples.size());
  }
  return mean;
}

// Adds the probes, with their sorted `latencies`, to the chunk rates in `sample`.
// The probes started together, so any number of the quickest ones shows a rate that the node has.
ThroughputSample CreateSample(uint32_t byte_count, std::vector<Duration> latencies,
                              ThroughputSample sample) {
  sample.byte_count = byte_count;
  sample.latency = latencies.front();
  for (double total_bytes = 0; const Duration latency : latencies) {
    total_bytes += byte_count;
    sample.probe_rate = std::max<double>(sample.probe_rate, total_bytes / ((latency + 1us) / 1.0s));
  }
  return sample;
}

bool NeedsSecondProbe(const ThroughputSample& sample, const ThroughputSample& reference,
                      bool is_marked) {
  // Further probes would take much of such a link from the repairs of a marked node.
  if (sample.latency < (is_marked ? kMinSlowLatency / 2 : 2 * kMinSlowLatency)) return true;
  return sample.IsBusy() && SelectProbeSize(sample) > sample.byte_count &&
         GetThroughputRatio(sample, reference) < kSlowNodeFactor;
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
    if (congested_round_count_ >= kMinCongestedRoundCount) co_await SleepFor(kCongestionPause);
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
  delaying_nodes_.clear();
  const NodeSamples samples = co_await ProbeNodes(map, nodes, kRoutineProbeBytes);
  if (samples.empty()) {
    congested_round_count_ = 0;
    co_return verdicts;
  }
  const ThroughputSample& median = samples.at(FindMedianNode(samples));
  const bool are_all_slow = std::ranges::all_of(
      samples, [](const auto& sample) { return sample.second.latency >= kMinCongestedLatency; });
  congested_round_count_ = are_all_slow ? congested_round_count_ + 1 : 0;
  // A node that often lacks a processor answers some probes at once, but its timer is late.
  const Duration usual_peak_stall = UpdatePeakStalls(nodes);
  const Duration min_outlier_stall = std::max(kMinLastingDelay, kSlowNodeFactor * usual_peak_stall);
  const std::set<NodeId> compared_nodes =
      co_await CompareThroughputs(map, SelectSuspects(samples), samples);
  for (const auto& [node, sample] : samples) {
    ProbeVerdict& verdict = verdicts[node];
    if (compared_nodes.contains(node)) {
      verdict.limits_pool = throughputs_[node].LimitsPool();
      verdict.is_slow = throughputs_[node].is_slow() || verdict.limits_pool;
      // Where most nodes stall for long, two stalls in a row can delay both probes.
      verdict.blocks_uploads =
          throughputs_[node].BlocksUploads() && usual_peak_stall < kMinStallDuration;
    }
    const bool is_outlier =
        sample.latency >= std::max(kMinOutlierLatency, kSlowNodeFactor * median.latency);
    verdict.has_usual_latency = !is_outlier;
    verdict.fails_routine_probe = is_outlier && sample.latency >= kMinSlowLatency;
    // The probes of a busy node wait in its queue, so only its throughput and its timer count.
    const bool has_queue = sample.IsBusy() && GetThroughputRatio(sample, median) < kSlowNodeFactor;
    const bool is_delayed = is_outlier && !has_queue && sample.latency >= min_outlier_stall;
    verdict.is_slow |= RecordDelay(node, is_delayed || timer_stalls_[node] >= min_outlier_stall);
    verdict.is_slow |= is_outlier && sample.latency >= kMaxQueueLatency;
    verdict.has_stalled =
        sample.latency >= kMinStallDuration && (is_outlier || has_independent_probers);
    const Duration own_stall = timer_stalls_[node];
    const bool is_queued = sample.latency < 2 * median.latency || sample.IsBusy();
    verdict.is_stall_shared =
        (is_queued && own_stall < kMinStallDuration) ||
        std::max(own_stall, sample.latency) < kSlowNodeFactor * usual_peak_stall;
    verdict.exceeds_own_stall =
        is_outlier && sample.latency >= std::max(kMinStallDuration, GetRecentStall(node) * 3 / 2);
  }
  for (const auto& [node, duration] : timer_stalls_)
    verdicts[node].has_stalled |= duration >= kMinStallDuration;
  previous_timer_stalls_ = std::exchange(timer_stalls_, {});
  co_return verdicts;
}

Duration SlowNodeDetector::UpdatePeakStalls(const std::set<NodeId>& nodes) {
  const NodeDurations previous_peaks = std::exchange(peak_timer_stalls_, {});
  for (const NodeId node : nodes) {
    const Duration peak = previous_peaks.contains(node) ? previous_peaks.at(node) : 0s;
    peak_timer_stalls_[node] =
        std::max(peak - (peak / kPeakStallDecayDivisor), GetRecentStall(node));
  }
  return FindMedian(peak_timer_stalls_).second;
}

bool SlowNodeDetector::RecordDelay(NodeId node, bool is_delayed) {
  int& score = delay_scores_[node];
  score = std::clamp(score + (is_delayed ? 1 : -kDelayScorePenalty), 0, kMaxDelayScore);
  return score >= kMinDelayScore;
}

std::set<NodeId> SlowNodeDetector::SelectSuspects(const NodeSamples& routine_samples) {
  const ThroughputSample& median = routine_samples.at(FindMedianNode(routine_samples));
  const std::set<NodeId> previous_outliers = std::exchange(outliers_, {});
  std::set<NodeId> suspects;
  delayed_nodes_.clear();
  for (const auto& [node, sample] : routine_samples) {
    const int factor = sample.IsBusy() ? kBusyOutlierFactor : kSlowNodeFactor;
    if (sample.latency >= std::max(kMinOutlierLatency, factor * median.latency))
      outliers_.insert(node);
    const bool is_delayed = outliers_.contains(node) && sample.latency >= kMinLastingDelay;
    const bool is_outlier = outliers_.contains(node) &&
                            (is_delayed || sample.IsBusy() || previous_outliers.contains(node));
    const bool is_due = GetTime() >= next_comparison_times_[node] ||
                        (is_delayed && GetThroughputRatio(sample, median) >= kSlowNodeFactor);
    // With several slow nodes the pool's queue moves between them, so a suspect stays one.
    const bool is_suspect = IsSlow(node)
                                ? !marks_.IsMarked(node, GetTime() + kRenewalPeriod)
                                : is_due && (is_outlier || delaying_nodes_.contains(node) ||
                                             throughputs_[node].IsSuspected());
    if (is_suspect) suspects.insert(node);
    if (is_delayed || (is_outlier && is_suspect)) delayed_nodes_.insert(node);
  }
  return suspects;
}

Task<std::set<NodeId>> SlowNodeDetector::CompareThroughputs(const ShardMap& map,
                                                            std::set<NodeId> suspects,
                                                            NodeSamples routine_samples) {
  NodeSamples peers = routine_samples;
  std::erase_if(
      peers, [&](const auto& peer) { return suspects.contains(peer.first) || IsSlow(peer.first); });
  if (peers.empty()) co_return {};
  const ThroughputSample routine_reference = GetMeanSample(peers);
  peak_store_rate_.RaiseSum(static_cast<uint64_t>(routine_reference.store_rate), GetTime());
  std::set<NodeId> compared_nodes;
  std::set<NodeId> targets;
  uint32_t byte_count = kMaxProbeBytes;
  for (const NodeId node : suspects) {
    const ThroughputSample& sample = routine_samples.at(node);
    if (NeedsSecondProbe(sample, routine_reference, IsSlow(node))) {
      targets.insert(node);
      byte_count = std::min(byte_count, SelectProbeSize(sample));
    } else {
      RecordComparison(map, node, sample, routine_reference, /*slow_routine_latency=*/0s);
      compared_nodes.insert(node);
    }
  }
  if (targets.empty()) co_return compared_nodes;

  for (size_t count = 0; count < kReferenceCount && !peers.empty(); ++count) {
    const auto index = static_cast<ptrdiff_t>(GenerateRandom() % peers.size());
    targets.insert(peers.extract(std::next(peers.begin(), index)).key());
  }
  const NodeSamples samples = co_await ProbeNodes(map, targets, byte_count);
  NodeSamples references = samples;
  for (const NodeId node : suspects) references.erase(node);
  if (references.empty()) co_return compared_nodes;
  ThroughputSample reference = GetMeanSample(references);
  reference.chunk_rate = routine_reference.chunk_rate;
  reference.store_rate = routine_reference.store_rate;
  for (const auto& [node, sample] : samples) {
    if (!suspects.contains(node)) continue;
    // A routine probe is too small to show all that a fast node has to spare.
    const ThroughputSample& routine_sample = routine_samples.at(node);
    const bool is_routine_probe_slow =
        routine_sample.latency >= kMinLastingDelay &&
        GetThroughputRatio(routine_sample, routine_reference) >= kSlowNodeFactor / 2.0;
    RecordComparison(map, node, sample, reference,
                     is_routine_probe_slow ? routine_sample.latency : 0s);
    compared_nodes.insert(node);
  }
  co_return compared_nodes;
}

void SlowNodeDetector::RecordComparison(const ShardMap& map, NodeId node,
                                        const ThroughputSample& sample,
                                        const ThroughputSample& reference,
                                        Duration slow_routine_latency) {
  NodeDurations stalls;
  for (const NodeInfo& peer : map.nodes) stalls[peer.id] = GetRecentStall(peer.id);
  NodeThroughput& throughput = throughputs_[node];
  throughput.RecordComparison(
      sample, reference,
      {.is_marked = IsSlow(node),
       .is_mark_costly =
           map.erasure_code || GetIndexOnlyVoters(map, map.chunk_shards.front().id).empty(),
       .delays_uploads = delaying_nodes_.contains(node),
       .recent_store_rate = static_cast<double>(peak_store_rate_.GetSum(GetTime())),
       .stall = stalls.at(node),
       .usual_stall = FindMedian(stalls).second,
       .usual_peak_stall = FindMedian(peak_timer_stalls_).second,
       .slow_routine_latency = slow_routine_latency});
  spdlog::debug(
      "{} transfers {:.1f} MB/s of chunks and {:.1f} MB/s of probes, and its peers {:.1f} and "
      "{:.1f}; a probe of {} bytes took {} ms, and its timer was {} ms late",
      map.GetNodeName(node), sample.chunk_rate / 1e6, sample.probe_rate / 1e6,
      reference.chunk_rate / 1e6, reference.probe_rate / 1e6, sample.byte_count,
      sample.latency / 1ms, stalls.at(node) / 1ms);
  if (!throughput.IsSuspected() && GetThroughputRatio(sample, reference) < kMaxPassingRatio)
    next_comparison_times_[node] = GetTime() + kComparisonInterval;
}

// The stall that delays a probe can also delay the reply that reports it beyond this round.
Duration SlowNodeDetector::GetRecentStall(NodeId node) {
  return std::max(timer_stalls_[node], previous_timer_stalls_[node]);
}

// Without a recovered node, the only prober of a healthy one could be the next slow one.
bool SlowNodeDetector::CanSendProbes(NodeId node) const {
  return !silent_nodes_.contains(node) && (!IsSlow(node) || marks_.HasRecovered(node));
}

std::map<NodeId, std::vector<NodeId>> SlowNodeDetector::AssignProbers(
    const ShardMap& map, const std::set<NodeId>& targets) const {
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
  return targets_by_prober;
}

// The lowest of several latencies excludes a slow prober, and a queue in one connection.
Task<SlowNodeDetector::NodeSamples> SlowNodeDetector::ProbeNodes(const ShardMap& map,
                                                                 const std::set<NodeId>& targets,
                                                                 uint32_t byte_count) {
  const std::map<NodeId, std::vector<NodeId>> targets_by_prober = AssignProbers(map, targets);
  std::vector<Task<Result<ProbePeersReply>>> calls;
  calls.reserve(targets_by_prober.size());
  for (const auto& [prober, prober_targets] : targets_by_prober) {
    calls.push_back(router_.GetEndpoint().Call(map.FindNode(prober)->address, ShardId{},
                                               ProbePeersRequest{prober_targets, byte_count}));
  }
  const std::vector<Result<ProbePeersReply>> replies = co_await AwaitReplies(std::move(calls));
  std::map<NodeId, std::vector<Duration>> latencies;
  for (size_t index = 0; const auto& [prober, prober_targets] : targets_by_prober) {
    const Result<ProbePeersReply>& reply = replies[index++];
    if (!reply.ok()) {
      silent_nodes_.insert(prober);
      chunk_rates_.erase(prober);
      continue;
    }
    silent_nodes_.erase(prober);
    if (const auto& nodes = reply->delaying_nodes)
      delaying_nodes_.insert(nodes->begin(), nodes->end());
    const auto store_rate = static_cast<double>(reply->stored_bytes_per_second.value_or(0));
    chunk_rates_[prober] = {
        .chunk_rate = store_rate + static_cast<double>(reply->served_bytes_per_second.value_or(0)),
        .store_rate = store_rate};
    timer_stalls_[prober] = std::max<Duration>(timer_stalls_[prober], reply->stall_us * 1us);
    for (const auto& [target, latency_us] : reply->latencies_us) {
      spdlog::trace("probe of {} bytes from node {} to node {}: {} us", byte_count, prober, target,
                    latency_us);
      latencies[target].push_back(std::min<uint64_t>(latency_us, kProbeTimeout / 1us) * 1us);
    }
  }
  for (size_t index = 0; const auto& [node, prober_targets] : targets_by_prober) {
    const Status& status = replies[index++].status();
    if (status.code() == ErrorCode::kTimeout && targets.contains(node)) {
      latencies.try_emplace(node, 1, kProbeTimeout);
    } else if (!status.ok()) {
      latencies.erase(node);
    }
  }
  // In a small pool, a node that sends no probes receives one more than its peers. Counting that
  // one would overstate its rate.
  const auto common_probe_count = static_cast<size_t>(std::max<ptrdiff_t>(
      std::ranges::count_if(map.nodes,
                            [this](const NodeInfo& node) { return CanSendProbes(node.id); }) -
          1,
      1));
  NodeSamples samples;
  for (auto& [node, node_latencies] : latencies) {
    std::ranges::sort(node_latencies);
    node_latencies.resize(std::min(node_latencies.size(), common_probe_count));
    if (targets.contains(node))
      samples[node] = CreateSample(byte_count, std::move(node_latencies), chunk_rates_[node]);
  }
  co_return samples;
}

}  // namespace hivefs
