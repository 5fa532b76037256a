#include "raft/peer_delays.h"

#include <algorithm>

#include "raft/core.h"

namespace hivefs {
namespace {

// A request is late at this age, and at this multiple of the median latency.
constexpr Duration kMinLateAge = 250ms;
constexpr int kLateLatencyFactor = 4;
constexpr Duration kLateRetention = 2 * kRaftTickInterval;
constexpr Duration kReportRetention = 2s;  // Several rounds of probes.
// The estimate moves by this fraction towards each sample, so it settles at the median.
constexpr int kMedianStepDivisor = 16;
constexpr Duration kMinMedianLatency = 10ms;
constexpr size_t kPeersPerLatePeer = 3;

}  // namespace

void RaftPeerDelays::RecordAnswer(Duration latency) {
  const MutexLock lock(mutex_);
  const Duration step = median_latency_ / kMedianStepDivisor;
  median_latency_ =
      std::max(median_latency_ + (latency > median_latency_ ? step : -step), kMinMedianLatency);
}

void RaftPeerDelays::RecordPendingRequest(NodeId node, Duration age, TimePoint now) {
  if (age < kMinLateAge) return;
  const MutexLock lock(mutex_);
  if (age >= kLateLatencyFactor * median_latency_) late_end_times_[node] = now + kLateRetention;
}

bool RaftPeerDelays::IsLate(NodeId node, size_t peer_count, TimePoint now) const {
  const MutexLock lock(mutex_);
  const auto end_time = late_end_times_.find(node);
  const auto is_late = [now](const auto& peer) { return now < peer.second; };
  return end_time != late_end_times_.end() && is_late(*end_time) &&
         kPeersPerLatePeer * std::ranges::count_if(late_end_times_, is_late) <= peer_count;
}

std::set<NodeId> RaftPeerDelays::ListRecentlyLatePeers(size_t peer_count, TimePoint now) const {
  const MutexLock lock(mutex_);
  std::set<NodeId> nodes;
  for (const auto& [node, end_time] : late_end_times_) {
    if (now < end_time + kReportRetention) nodes.insert(node);
  }
  if (kPeersPerLatePeer * nodes.size() > peer_count) nodes.clear();
  return nodes;
}

}  // namespace hivefs
