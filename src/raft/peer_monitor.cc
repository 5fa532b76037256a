#include "raft/peer_monitor.h"

#include <spdlog/spdlog.h>

#include "async/wait.h"

namespace hivefs {
namespace {

constexpr Duration kHeartbeatInterval = 200ms;
// The first interval is partial, so these are 200 to 400 ms and 800 to 1,000 ms of silence.
constexpr int64_t kOverdueIntervalCount = 2;
constexpr int64_t kSilentIntervalCount = 5;
// The limit for a peer that is known to be running, but whose heartbeats do not arrive.
constexpr int64_t kMaxSilentIntervalCount = 12;
// For the only live peer. No election succeeds without it, so a false suspicion only costs leaders.
constexpr int64_t kSolePeerSilentIntervalCount = 25;
constexpr size_t kWitnessCount = 4;
// A round trip includes up to one interval until the peer sends its next heartbeat.
constexpr uint64_t kShortRoundTripIntervalCount = 2;
constexpr uint64_t kLongRoundTripIntervalCount = 4;
// A higher count comes from the echo of another process's heartbeat.
constexpr uint64_t kMaxRoundTripIntervalCount = 50;
constexpr int64_t kCongestedIntervalCount = 5;

}  // namespace

RaftPeerMonitor::RaftPeerMonitor(ShardRouter& router, NodeId self, std::function<void()> on_change)
    : router_(router), self_(self), on_change_(std::move(on_change)), sequence_(GenerateRandom()) {
  heartbeat_handler_ = router.GetEndpoint().Serve<RaftNodeHeartbeatRequest>(
      ShardId{},
      [this](const Identity&, RaftNodeHeartbeatRequest request) -> Task<Result<EmptyReply>> {
        ReceiveHeartbeat(std::move(request));
        co_return EmptyReply{};
      });
  sequence_handler_ = router.GetEndpoint().Serve<RaftHeartbeatSequenceRequest>(
      ShardId{}, [this](const Identity&, RaftHeartbeatSequenceRequest request) {
        return MakeReadyFuture(Result<uint64_t>(GetSequence(request.node)));
      });
  scope_.Spawn(SendHeartbeats());
}

RaftPeerLink RaftPeerMonitor::GetPeerLink(NodeId node, ShardId shard, uint64_t term) const {
  const MutexLock lock(mutex_);
  const auto peer = peers_.find(node);
  if (peer == peers_.end() || !peer->second.is_alive) return RaftPeerLink::kSilent;
  return std::ranges::binary_search(peer->second.received_links, std::pair(shard, term))
             ? RaftPeerLink::kLinked
             : RaftPeerLink::kAlive;
}

bool RaftPeerMonitor::IsPeerCongested(NodeId node) const {
  const MutexLock lock(mutex_);
  const auto peer = peers_.find(node);
  return peer != peers_.end() && peer->second.congested_interval_count >= kCongestedIntervalCount;
}

Duration RaftPeerMonitor::GetSilenceDuration(NodeId node) const {
  const MutexLock lock(mutex_);
  const auto peer = peers_.find(node);
  if (peer == peers_.end()) return {};
  return std::max<int64_t>(peer->second.silent_interval_count - 1, 0) * kHeartbeatInterval;
}

Duration RaftPeerMonitor::GetMaxRoundTripTime(const std::vector<NodeId>& nodes) const {
  const MutexLock lock(mutex_);
  int64_t interval_count = 0;
  for (const NodeId node : nodes) {
    const auto peer = peers_.find(node);
    if (peer == peers_.end() || !peer->second.is_alive) continue;
    if (peer->second.round_trip_interval_count <= kMaxRoundTripIntervalCount)
      interval_count = std::max<int64_t>(interval_count, peer->second.round_trip_interval_count);
  }
  return interval_count * kHeartbeatInterval;
}

std::vector<NodeId> RaftPeerMonitor::ListUnverifiedNodes(const ShardMap& map) const {
  const MutexLock lock(mutex_);
  std::vector<NodeId> nodes;
  for (const NodeInfo& node : map.nodes) {
    const auto peer = peers_.find(node.id);
    if (node.id != self_ && (peer == peers_.end() || !peer->second.map_version))
      nodes.push_back(node.id);
  }
  for (const auto& [node, peer] : peers_) {
    if (peer.map_version > map.version) nodes.push_back(node);
  }
  return nodes;
}

void RaftPeerMonitor::SetLinks(ShardId shard, uint64_t term, const std::vector<NodeId>& nodes) {
  const MutexLock lock(mutex_);
  for (auto& [node, peer] : peers_) peer.announced_links.erase(shard);
  for (const NodeId node : nodes) peers_[node].announced_links[shard] = term;
}

Task<> RaftPeerMonitor::SendHeartbeats() {
  while (true) {
    ++sequence_;
    const std::shared_ptr<const ShardMap> map = router_.GetShardMap();
    for (const NodeInfo& node : map->nodes) {
      if (node.id == self_) continue;
      router_.GetEndpoint().Send(node.address, ShardId{}, MakeHeartbeat(node.id, map->version));
      CountSilentInterval(*map, node);
    }
    CountCongestedIntervals();
    co_await SleepFor(kHeartbeatInterval);
  }
}

RaftNodeHeartbeatRequest RaftPeerMonitor::MakeHeartbeat(NodeId receiver, uint64_t map_version) {
  const MutexLock lock(mutex_);
  const Peer& peer = peers_[receiver];
  return {.sender = self_,
          .sequence = sequence_,
          .links = RaftLinks(peer.announced_links.begin(), peer.announced_links.end()),
          .echoed_sequence = peer.received_sequence,
          .map_version = map_version};
}

void RaftPeerMonitor::CountSilentInterval(const ShardMap& map, const NodeInfo& node) {
  MutexLock lock(mutex_);
  Peer& peer = peers_[node.id];
  if (++peer.silent_interval_count < kOverdueIntervalCount || !peer.is_alive) return;
  const bool has_timed_out =
      peer.silent_interval_count >=
      (peer.is_sole_peer ? kSolePeerSilentIntervalCount
                         : std::min(kSilentIntervalCount + peer.delayed_heartbeat_count,
                                    kMaxSilentIntervalCount));
  lock.Unlock();
  if (has_timed_out) {
    MarkSilent(node.id);
    return;
  }
  scope_.Spawn(AskForSequence(node, node.id));
  for (const NodeInfo& witness : SelectWitnesses(map)) {
    scope_.Spawn(AskForSequence(witness, node.id));
  }
}

void RaftPeerMonitor::CountCongestedIntervals() {
  MutexLock lock(mutex_);
  size_t alive_count = 0;
  size_t short_round_trip_count = 0;
  for (const auto& [node, peer] : peers_) {
    if (!peer.is_alive) continue;
    ++alive_count;
    if (peer.round_trip_interval_count <= kShortRoundTripIntervalCount &&
        peer.silent_interval_count <= kOverdueIntervalCount) {
      ++short_round_trip_count;
    }
  }
  bool has_new_congestion = false;
  for (auto& [node, peer] : peers_) {
    const bool is_congested = peer.round_trip_interval_count >= kLongRoundTripIntervalCount &&
                              2 * short_round_trip_count >= std::max<size_t>(alive_count, 1);
    // A silent peer is replaced anyway, and its last round trip says nothing about its return.
    peer.congested_interval_count =
        is_congested && peer.is_alive ? peer.congested_interval_count + 1 : 0;
    has_new_congestion |= peer.congested_interval_count == kCongestedIntervalCount;
  }
  lock.Unlock();
  if (has_new_congestion) on_change_();
}

std::vector<NodeInfo> RaftPeerMonitor::SelectWitnesses(const ShardMap& map) const {
  const MutexLock lock(mutex_);
  std::vector<NodeInfo> witnesses;
  const size_t first_index = GenerateRandom() % map.nodes.size();
  for (size_t count = 0; count < map.nodes.size() && witnesses.size() < kWitnessCount; ++count) {
    const NodeInfo& node = map.nodes[(first_index + count) % map.nodes.size()];
    const auto peer = peers_.find(node.id);
    if (peer != peers_.end() && peer->second.silent_interval_count < kOverdueIntervalCount) {
      witnesses.push_back(node);
    }
  }
  return witnesses;
}

Task<> RaftPeerMonitor::AskForSequence(NodeInfo witness, NodeId node) {
  const Result<uint64_t> sequence = co_await router_.GetEndpoint().Call(
      witness.address, ShardId{}, RaftHeartbeatSequenceRequest{node});
  MutexLock lock(mutex_);
  Peer& peer = peers_[node];
  if (sequence.ok()) {
    // The difference is huge for an older heartbeat, and for one of another process.
    const uint64_t count = *sequence - peer.received_sequence;
    if (count > kMaxSilentIntervalCount) co_return;
    peer.delayed_heartbeat_count = std::max<int64_t>(peer.delayed_heartbeat_count, count);
  } else if (witness.id == node && sequence.status().code() == ErrorCode::kUnavailable &&
             peer.silent_interval_count >= kOverdueIntervalCount &&
             peer.delayed_heartbeat_count == 0) {
    lock.Unlock();
    MarkSilent(node);  // A refused connection shows that the process has ended.
  }
}

uint64_t RaftPeerMonitor::GetSequence(NodeId node) const {
  const MutexLock lock(mutex_);
  if (node == self_) return sequence_;
  const auto peer = peers_.find(node);
  return peer == peers_.end() ? 0 : peer->second.received_sequence;
}

void RaftPeerMonitor::MarkSilent(NodeId node) {
  {
    const MutexLock lock(mutex_);
    if (!std::exchange(peers_[node].is_alive, false)) return;
  }
  spdlog::warn("node {} receives no heartbeats from node {}", self_, node);
  on_change_();
}

void RaftPeerMonitor::ReceiveHeartbeat(RaftNodeHeartbeatRequest request) {
  {
    const MutexLock lock(mutex_);
    Peer& peer = peers_[request.sender];
    peer.silent_interval_count = 0;
    peer.received_sequence = request.sequence;
    peer.map_version = request.map_version;
    peer.delayed_heartbeat_count = 0;
    peer.round_trip_interval_count = sequence_ - request.echoed_sequence;
    peer.is_sole_peer = std::ranges::none_of(peers_, [&](const auto& other) {
      return other.first != request.sender && other.second.is_alive;
    });
    // A peer that has returned allows an election, unless the link of this node is congested.
    if (peer.round_trip_interval_count <= kShortRoundTripIntervalCount) {
      for (auto& [node, other] : peers_) other.is_sole_peer &= node == request.sender;
    }
    if (std::exchange(peer.is_alive, true) && peer.received_links == request.links) return;
    peer.received_links = std::move(request.links);
  }
  on_change_();
}

}  // namespace hivefs
