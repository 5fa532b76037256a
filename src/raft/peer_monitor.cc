#include "raft/peer_monitor.h"

#include <spdlog/spdlog.h>

#include "async/wait.h"

namespace hivefs {
namespace {

constexpr Duration kHeartbeatInterval = 200ms;
// The first interval is partial, so these are 200 to 400 ms and 800 to 1,000 ms of silence.
constexpr int64_t kConnectionCheckIntervalCount = 2;
constexpr int64_t kSilentIntervalCount = 5;

}  // namespace

RaftPeerMonitor::RaftPeerMonitor(ShardRouter& router, NodeId self, std::function<void()> on_change)
    : router_(router), self_(self), on_change_(std::move(on_change)) {
  registration_ = router.GetEndpoint().Serve<RaftNodeHeartbeatRequest>(
      ShardId{},
      [this](const Identity&, RaftNodeHeartbeatRequest request) -> Task<Result<EmptyReply>> {
        ReceiveHeartbeat(std::move(request));
        co_return EmptyReply{};
      });
  scope_.Spawn(SendHeartbeats());
}

RaftPeerLink RaftPeerMonitor::GetPeerLink(NodeId node, ShardId shard, uint64_t term) const {
  const std::scoped_lock lock(mutex_);
  const auto peer = peers_.find(node);
  if (peer == peers_.end() || !peer->second.is_alive) return RaftPeerLink::kSilent;
  return std::ranges::binary_search(peer->second.received_links, std::pair(shard, term))
             ? RaftPeerLink::kLinked
             : RaftPeerLink::kAlive;
}

Duration RaftPeerMonitor::GetSilenceDuration(NodeId node) const {
  const std::scoped_lock lock(mutex_);
  const auto peer = peers_.find(node);
  if (peer == peers_.end()) return {};
  return std::max<int64_t>(peer->second.silent_interval_count - 1, 0) * kHeartbeatInterval;
}

void RaftPeerMonitor::SetLinks(ShardId shard, uint64_t term, const std::vector<NodeId>& nodes) {
  const std::scoped_lock lock(mutex_);
  for (auto& [node, peer] : peers_) peer.announced_links.erase(shard);
  for (const NodeId node : nodes) peers_[node].announced_links[shard] = term;
}

Task<> RaftPeerMonitor::SendHeartbeats() {
  while (true) {
    const std::shared_ptr<const ShardMap> map = router_.GetShardMap();
    for (const NodeInfo& node : map->nodes) {
      if (node.id == self_) continue;
      router_.GetEndpoint().Send(node.address, ShardId{}, MakeHeartbeat(node.id));
      const int64_t interval_count = CountSilentInterval(node.id);
      if (interval_count == kConnectionCheckIntervalCount) scope_.Spawn(CheckConnection(node));
      if (interval_count == kSilentIntervalCount) MarkSilent(node.id);
    }
    co_await SleepFor(kHeartbeatInterval);
  }
}

RaftNodeHeartbeatRequest RaftPeerMonitor::MakeHeartbeat(NodeId receiver) {
  const std::scoped_lock lock(mutex_);
  const auto& links = peers_[receiver].announced_links;
  return {.sender = self_, .links = RaftLinks(links.begin(), links.end())};
}

int64_t RaftPeerMonitor::CountSilentInterval(NodeId node) {
  const std::scoped_lock lock(mutex_);
  return ++peers_[node].silent_interval_count;
}

// A refused connection shows that the process has ended, before the heartbeats time out.
Task<> RaftPeerMonitor::CheckConnection(NodeInfo node) {
  const Result<EmptyReply> reply =
      co_await router_.GetEndpoint().Call(node.address, ShardId{}, MakeHeartbeat(node.id));
  if (reply.status().code() == ErrorCode::kUnavailable && GetSilenceDuration(node.id) > 0s) {
    MarkSilent(node.id);
  }
}

void RaftPeerMonitor::MarkSilent(NodeId node) {
  {
    const std::scoped_lock lock(mutex_);
    if (!std::exchange(peers_[node].is_alive, false)) return;
  }
  spdlog::warn("node {} receives no heartbeats from node {}", self_, node);
  on_change_();
}

void RaftPeerMonitor::ReceiveHeartbeat(RaftNodeHeartbeatRequest request) {
  {
    const std::scoped_lock lock(mutex_);
    Peer& peer = peers_[request.sender];
    peer.silent_interval_count = 0;
    if (std::exchange(peer.is_alive, true) && peer.received_links == request.links) return;
    peer.received_links = std::move(request.links);
  }
  on_change_();
}

}  // namespace hivefs
