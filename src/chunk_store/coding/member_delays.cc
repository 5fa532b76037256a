#include "chunk_store/coding/member_delays.h"

#include <algorithm>

namespace hivefs {
namespace {

constexpr Duration kMinDelayedCallLatency = 20ms;
constexpr int kDelayedCallFactor = 3;
constexpr int kMinDelayingScore = 1;
constexpr int kMaxDelayingScore = 8;
// Outlasts the exclusion of a late member, during which it gets no call.
constexpr Duration kDelayingScoreLifetime = 8s;

}  // namespace

void MemberDelays::RecordCall(NodeId node, Duration latency, Duration usual_latency,
                              TimePoint now) {
  const bool is_delayed =
      latency >= std::max(kMinDelayedCallLatency, kDelayedCallFactor * usual_latency);
  const MutexLock lock(mutex_);
  Member& member = members_[node];
  member = {std::clamp(member.score + (is_delayed ? 1 : -1), 0, kMaxDelayingScore), now, latency};
}

std::vector<NodeId> MemberDelays::ListDelayingMembers(TimePoint now) const {
  std::vector<NodeId> nodes;
  const MutexLock lock(mutex_);
  for (const auto& [node, member] : members_) {
    if (member.score >= kMinDelayingScore && now < member.call_time + kDelayingScoreLifetime)
      nodes.push_back(node);
  }
  return nodes;
}

TimePoint MemberDelays::PredictAnswerTime(NodeId node) const {
  const MutexLock lock(mutex_);
  const auto member = members_.find(node);
  return member != members_.end() ? member->second.call_time + member->second.latency
                                  : TimePoint::min();
}

}  // namespace hivefs
