#include "control/slow_node_throughput.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "control/probe_service.h"
#include "control/slow_node_marks.h"

namespace hivefs {
namespace {

// A probe has the bytes that the node's chunks take this long for, so that the rates can compare.
constexpr Duration kProbedChunkDuration = 5ms;
// Below these latencies a node is not far slower: if uploads wait for it or it is marked, and else.
constexpr Duration kMinWaitingLatency = 20ms;
constexpr Duration kMinIdleLatency = 100ms;
// Under a lighter load than this part of the peers' probe rate, any delay makes a node look busy.
constexpr double kLightLoadDivisor = 16;
// Saturated probers limit the probes of all nodes alike. Only a node whose probes are this much
// slower than those of its peers is itself the limit.
constexpr double kMinLimitingProbeRatio = 1.25;
constexpr double kMinRenewalRatio = 1.5;
// A short mark is then confirmed also by saturated probers.
constexpr double kMinBlockingRatio = 2 * kSlowNodeFactor;
// One stall cannot delay two consecutive probes.
constexpr int kMinBlockingProbeCount = 2;
constexpr Duration kMinBlockingLatencySum = 200ms;

// Probes get only a part of the peers' spare throughput. So a node at half of their rate shows a
// ratio of about 1.6, and one at a quarter about 3.
constexpr double kToleratedRatio = 1.2;
constexpr double kCostlyMarkToleratedRatio = 2.2;
// A node's share of a shared processor changes within seconds, and a mark would outlast that. These
// ratios apply while the median node stalls, and to a node whose timer is later than its peers'.
constexpr double kStallingPoolToleratedRatio = 1.5;
constexpr double kStallingNodeToleratedRatio = 3;
constexpr Duration kMinSharedProcessorStall = 10ms;
constexpr int kOwnStallFactor = 2;
constexpr double kMinLimitingEvidence = 1;
// A single stall can spoil a comparison, so a mark needs three of them.
constexpr double kMaxEvidenceGain = 0.4;
// While the median node has stalled this long, a mark needs ten comparisons, or twice the ratio.
constexpr Duration kMinNoisyPeakStall = 15ms;
constexpr Duration kMaxNoisyLatency = 150ms;
constexpr double kMaxNoisyEvidenceGain = 0.1;
constexpr double kNoisyRatioFactor = 2;
// Scheduling noise decides between quicker probes.
constexpr Duration kMinEvidenceLatency = 5ms;

// Counts only those chunks of `reference` that the node of `sample` has transferred too. So the
// result exceeds 1 only if `reference` has throughput to spare.
double GetSpareRatio(const ThroughputSample& sample, const ThroughputSample& reference) {
  return (std::min(reference.chunk_rate, sample.chunk_rate) + reference.probe_rate) /
         (sample.chunk_rate + sample.probe_rate);
}

bool HasOwnStall(const NodeThroughput::Conditions& conditions) {
  return conditions.stall >=
         std::max(kMinSharedProcessorStall, kOwnStallFactor * conditions.usual_stall);
}

double GetToleratedRatio(const NodeThroughput::Conditions& conditions) {
  if (HasOwnStall(conditions)) return kStallingNodeToleratedRatio;
  if (conditions.is_mark_costly) return kCostlyMarkToleratedRatio;
  return conditions.usual_stall >= kMinSharedProcessorStall ? kStallingPoolToleratedRatio
                                                            : kToleratedRatio;
}

// Reads do not count, because they can all go to a few nodes.
bool LimitsUploads(const ThroughputSample& sample, const ThroughputSample& reference,
                   const NodeThroughput::Conditions& conditions) {
  return conditions.recent_store_rate >=
         std::max(sample.probe_rate, reference.probe_rate / kLightLoadDivisor);
}

// True if passing steal time can explain `sample`, and uploads do not wait long for its node.
bool MayBeNoise(const ThroughputSample& sample, const ThroughputSample& reference,
                const NodeThroughput::Conditions& conditions) {
  return conditions.usual_peak_stall >= kMinNoisyPeakStall && !conditions.delays_uploads &&
         !(LimitsUploads(sample, reference, conditions) &&
           (conditions.is_marked || sample.latency >= kMaxNoisyLatency));
}

}  // namespace

uint32_t SelectProbeSize(const ThroughputSample& routine_sample) {
  const double min_byte_count = routine_sample.byte_count;
  // A probe that only shows a latency would make a node look busy under any load.
  const Duration duration = routine_sample.IsBusy() ? kMinIdleLatency / 2 : 2 * kMinIdleLatency;
  const double byte_count =
      std::max<double>(routine_sample.chunk_rate * (kProbedChunkDuration / 1.0s),
                       min_byte_count * (1.0 * duration / (routine_sample.latency + 1us)));
  return std::bit_ceil(
      static_cast<uint32_t>(std::clamp<double>(byte_count, min_byte_count, kMaxProbeBytes)));
}

double GetThroughputRatio(const ThroughputSample& sample, const ThroughputSample& reference) {
  // A node that is not at its limit might also have transferred the further chunks of `reference`.
  if (!sample.IsBusy() || reference.probe_rate < kMinLimitingProbeRatio * sample.probe_rate)
    return GetSpareRatio(sample, reference);
  return (reference.chunk_rate + reference.probe_rate) / (sample.chunk_rate + sample.probe_rate);
}

void NodeThroughput::RecordComparison(const ThroughputSample& sample,
                                      const ThroughputSample& reference,
                                      const Conditions& conditions) {
  UpdateEvidence(sample, reference, conditions);
  const bool has_waiting_uploads =
      conditions.delays_uploads || LimitsUploads(sample, reference, conditions);
  Duration min_latency =
      has_waiting_uploads || conditions.is_marked ? kMinWaitingLatency : kMinIdleLatency;
  if (HasOwnStall(conditions))
    min_latency = std::max(min_latency, kSlowNodeFactor * conditions.stall);
  double ratio = sample.latency >= min_latency ? GetThroughputRatio(sample, reference) : 1;
  if (MayBeNoise(sample, reference, conditions)) ratio /= kNoisyRatioFactor;
  is_slow_ = ratio >= (conditions.is_marked ? kMinRenewalRatio : kSlowNodeFactor);
  if (ratio >= kMinBlockingRatio && has_waiting_uploads && !conditions.is_marked) {
    blocking_probe_count_ += conditions.slow_routine_latency > 0s ? 2 : 1;
    blocking_latency_sum_ += conditions.slow_routine_latency + sample.latency;
  } else {
    blocking_probe_count_ = 0;
    blocking_latency_sum_ = {};
  }
}

void NodeThroughput::UpdateEvidence(const ThroughputSample& sample,
                                    const ThroughputSample& reference,
                                    const Conditions& conditions) {
  if (conditions.is_marked) {
    evidence_ = 0;
    return;
  }
  const bool is_busy = LimitsUploads(sample, reference, conditions) &&
                       sample.latency >= std::max(kMinEvidenceLatency, 2 * conditions.stall);
  const double ratio = is_busy ? GetSpareRatio(sample, reference) : 1;
  const double max_gain =
      MayBeNoise(sample, reference, conditions) ? kMaxNoisyEvidenceGain : kMaxEvidenceGain;
  const double step =
      std::clamp(std::log(ratio / GetToleratedRatio(conditions)), -max_gain / 2, max_gain);
  evidence_ = std::clamp(evidence_ + step, 0.0, kMinLimitingEvidence);
}

bool NodeThroughput::BlocksUploads() const {
  return blocking_probe_count_ >= kMinBlockingProbeCount &&
         blocking_latency_sum_ >= kMinBlockingLatencySum;
}

bool NodeThroughput::LimitsPool() const { return evidence_ >= kMinLimitingEvidence; }

}  // namespace hivefs
