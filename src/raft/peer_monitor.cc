#include "raft/peer_monitor.h"

#include <spdlog/spdlog.h>

#include <set>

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
// How long a query, or a peer's request for heartbeats, has an effect.
constexpr int64_t kRetentionIntervalCount = kSolePeerSilentIntervalCount;
constexpr size_t kRotatingPeerCount = 2;

// A node that was restored from before the pool grew knows nothing of later nodes, and must hear
// from one even if it has no links. So each heartbeat also goes to a few nodes in rotation, and to
// the oldest node, which alone can have had a map without any other node of `map`.
bool IsUnlinkedReceiver(const ShardMap& map, size_t node_index, uint64_t sequence) {
  const size_t node_count = map.nodes.size();
  const size_t first_index = sequence % node_count * kRotatingPeerCount % node_count;
  return (node_index + node_count - first_index) % node_count < kRotatingPeerCount ||
         std::ranges::none_of(
             map.nodes, [&](const NodeInfo& other) { return other.id < map.nodes[node_index].id; });
}

// The nodes that are linked to `node` while each shard has its preferred leader.
std::set<NodeId> ListProbableLinks(const ShardMap& map, NodeId node) {
  std::set<NodeId> links;
  for (const auto* shards : {&map.metadata_shards, &map.chunk_shards}) {
    for (const ShardInfo& shard : *shards) {
      if (!ContainsNode(shard.nodes, node)) continue;
      links.insert(shard.nodes.begin(),
                   shard.nodes.front() == node ? shard.nodes.end() : shard.nodes.begin() + 1);
    }
  }
  return links;
}

}  // namespace

RaftPeerMonitor::RaftPeerMonitor(ShardRouter& router, NodeId self, size_t max_full_mesh_node_count,
                                 std::function<void()> on_change)
    : router_(router),
      self_(self),
      max_full_mesh_node_count_(max_full_mesh_node_count),
      on_change_(std::move(on_change)),
      sequence_(GenerateRandom()) {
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

RaftPeerLink RaftPeerMonitor::GetPeerLink(NodeId node, ShardId shard, uint64_t term) {
  const MutexLock lock(mutex_);
  const auto peer = peers_.find(node);
  if (peer == peers_.end() || !peer->second.is_alive) return RaftPeerLink::kSilent;
  peer->second.query_interval_count = kRetentionIntervalCount;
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
    if (peer == peers_.end() || !peer->second.is_alive || !peer->second.is_monitored) continue;
    if (peer->second.round_trip_interval_count <= kMaxRoundTripIntervalCount)
      interval_count = std::max<int64_t>(interval_count, peer->second.round_trip_interval_count);
  }
  return interval_count * kHeartbeatInterval;
}

std::vector<NodeId> RaftPeerMonitor::ListUnverifiedNodes(const ShardMap& map) {
  const MutexLock lock(mutex_);
  std::vector<NodeId> nodes;
  for (const NodeInfo& node : map.nodes) {
    const auto peer = peers_.find(node.id);
    if (peer != peers_.end()) peer->second.query_interval_count = kRetentionIntervalCount;
    if (node.id != self_ &&
        (peer == peers_.end() || !peer->second.is_monitored || !peer->second.map_version))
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
    for (size_t index = 0; index < map->nodes.size(); ++index) {
      const NodeInfo& node = map->nodes[index];
      if (node.id == self_) continue;
      const std::optional heartbeat = MakeHeartbeat(*map, index, IsSparse(*map));
      if (!heartbeat) continue;
      if (IsSparse(*map) && !NeedsConnectionCheck(node.id)) {
        router_.GetEndpoint().SendUnconfirmed(node.address, RaftNodeHeartbeatRequest::kMethod,
                                              EncodeToBuffers(*heartbeat));
      } else {
        router_.GetEndpoint().Send(node.address, ShardId{}, *heartbeat);
      }
      CountSilentInterval(*map, node);
    }
    CountCongestedIntervals();
    co_await SleepFor(kHeartbeatInterval);
  }
}

// A node of level 0 expects the heartbeats of all nodes.
bool RaftPeerMonitor::IsSparse(const ShardMap& map) const {
  return map.nodes.size() > max_full_mesh_node_count_ && map.GetLevels().node >= kLevel1;
}

std::optional<RaftNodeHeartbeatRequest> RaftPeerMonitor::MakeHeartbeat(const ShardMap& map,
                                                                       size_t node_index,
                                                                       bool is_sparse) {
  const MutexLock lock(mutex_);
  Peer& peer = peers_[map.nodes[node_index].id];
  UpdateMonitoring(peer, is_sparse);
  const bool is_expected = peer.request_interval_count > 0;
  if (is_expected) --peer.request_interval_count;
  if (!peer.is_monitored && !is_expected && !IsUnlinkedReceiver(map, node_index, sequence_))
    return std::nullopt;
  RaftNodeHeartbeatRequest request{
      .sender = self_,
      .sequence = sequence_,
      .links = RaftLinks(peer.announced_links.begin(), peer.announced_links.end()),
      .echoed_sequence = peer.received_sequence,
      .map_version = map.version};
  // Also in a small pool, because the receiver's map may be newer and larger.
  if (peer.is_monitored) request.expects_heartbeats = true;
  return request;
}

// A prompt echo shows that the connection works. Otherwise the connection must detect its failure,
// so that it is replaced or relayed.
bool RaftPeerMonitor::NeedsConnectionCheck(NodeId node) const {
  const MutexLock lock(mutex_);
  const Peer& peer = peers_.at(node);
  return !peer.is_monitored || !peer.is_alive || peer.silent_interval_count > 0 ||
         peer.round_trip_interval_count > 1;
}

void RaftPeerMonitor::UpdateMonitoring(Peer& peer, bool is_sparse) {
  const bool is_queried = peer.query_interval_count > 0;
  if (is_queried) --peer.query_interval_count;
  const bool is_monitored = !is_sparse || !peer.is_alive || is_queried ||
                            !peer.announced_links.empty() || !peer.received_links.empty();
  if (std::exchange(peer.is_monitored, is_monitored) == is_monitored) return;
  // The timeout starts afresh, and the peer may have received any map meanwhile.
  peer.silent_interval_count = peer.delayed_heartbeat_count = 0;
  peer.round_trip_interval_count = 0;
  peer.map_version.reset();
}

void RaftPeerMonitor::CountSilentInterval(const ShardMap& map, const NodeInfo& node) {
  MutexLock lock(mutex_);
  Peer& peer = peers_[node.id];
  if (!peer.is_monitored) return;
  if (++peer.silent_interval_count < kOverdueIntervalCount || !peer.is_alive) return;
  const bool has_timed_out =
      peer.silent_interval_count >=
      (node.id == sole_peer_ ? kSolePeerSilentIntervalCount
                             : std::min(kSilentIntervalCount + peer.delayed_heartbeat_count,
                                        kMaxSilentIntervalCount));
  lock.Unlock();
  if (has_timed_out) {
    MarkSilent(node.id);
    return;
  }
  scope_.Spawn(AskForSequence(node, node.id));
  for (const NodeInfo& witness : SelectWitnesses(map, node.id)) {
    scope_.Spawn(AskForSequence(witness, node.id));
  }
}

void RaftPeerMonitor::CountCongestedIntervals() {
  MutexLock lock(mutex_);
  size_t alive_count = 0;
  size_t short_round_trip_count = 0;
  for (const auto& [node, peer] : peers_) {
    if (!peer.is_alive || !peer.is_monitored) continue;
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
        is_congested && peer.is_alive && peer.is_monitored ? peer.congested_interval_count + 1 : 0;
    has_new_congestion |= peer.congested_interval_count == kCongestedIntervalCount;
  }
  lock.Unlock();
  if (has_new_congestion) on_change_();
}

std::vector<NodeInfo> RaftPeerMonitor::SelectWitnesses(const ShardMap& map, NodeId suspect) const {
  const bool is_sparse = IsSparse(map);
  const std::set<NodeId> links = is_sparse ? ListProbableLinks(map, suspect) : std::set<NodeId>();
  const MutexLock lock(mutex_);
  std::vector<NodeInfo> witnesses;
  const size_t first_index = GenerateRandom() % map.nodes.size();
  for (size_t count = 0; count < map.nodes.size() && witnesses.size() < kWitnessCount; ++count) {
    const NodeInfo& node = map.nodes[(first_index + count) % map.nodes.size()];
    if (is_sparse && !links.contains(node.id)) continue;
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
    --alive_count_;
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
    peer.request_interval_count =
        request.expects_heartbeats.value_or(false) ? kRetentionIntervalCount : 0;
    const bool was_alive = std::exchange(peer.is_alive, true);
    if (!was_alive) ++alive_count_;
    // A peer that has returned allows an election, unless the link of this node is congested.
    if (alive_count_ == 1) {
      sole_peer_ = request.sender;
    } else if (sole_peer_ == request.sender ||
               peer.round_trip_interval_count <= kShortRoundTripIntervalCount) {
      sole_peer_ = {};
    }
    if (was_alive && peer.received_links == request.links) return;
    peer.received_links = std::move(request.links);
  }
  on_change_();
}

}  // namespace hivefs
