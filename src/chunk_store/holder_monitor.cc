#include "chunk_store/holder_monitor.h"

#include "chunk_store/node_tick.h"

namespace hivefs {
namespace {

constexpr Duration kConfirmationLifetime = 1s;
constexpr Duration kHolderQueryInterval = 500ms;

}  // namespace

size_t HolderMonitor::CountCompletePeers(size_t sufficient_count) {
  const TimePoint now = GetTime();
  demand_time_ = now;
  sufficient_count_ = std::max(sufficient_count_, sufficient_count);
  if (!std::exchange(is_querying_, true)) scope_.Spawn(QueryPeersWhileNeeded());
  return std::ranges::count_if(peers_, [now](const Peer& peer) { return now < peer.expiry_time; });
}

HolderMonitor::Peer& HolderMonitor::GetPeer(NodeId node) {
  const auto peer = std::ranges::find(peers_, node, &Peer::node);
  return peer != peers_.end() ? *peer : peers_.emplace_back(Peer{node});
}

Task<> HolderMonitor::QueryPeersWhileNeeded() {
  while (GetTime() < demand_time_ + kConfirmationLifetime) {
    StartQueries();
    co_await SleepUntil(GetNextNodeTick(shard_.node.options.node, kHolderQueryInterval));
  }
  sufficient_count_ = 0;
  is_querying_ = false;
}

void HolderMonitor::StartQueries() {
  const std::shared_ptr<const ShardMap> map = shard_.GetShardMap();
  const ShardInfo& info = *map->FindShard(shard_.id);
  std::vector<NodeId> holders = GetHolderNodes(*map, info);
  ConfirmCopiesRequest request{.map_version = map->version};
  if (includes_leaving_nodes_) {
    holders.insert(holders.end(), info.leaving_nodes.begin(), info.leaving_nodes.end());
  } else {
    request.applied_index = shard_.replica.GetAppliedIndex();
  }
  const NodeId self = shard_.node.options.node;
  std::erase(holders, self);
  // All shards of this node prefer the same peers, so that more queries share a request group.
  std::ranges::sort(holders, {}, [self](NodeId holder) { return holder.value - self.value; });
  size_t expected_count = 0;
  for (const NodeId holder : holders) {
    if (expected_count == sufficient_count_) break;
    Peer& peer = GetPeer(holder);
    if (std::exchange(peer.is_query_pending, true)) continue;
    if (!peer.has_failed) ++expected_count;
    scope_.Spawn(QueryPeer(*map->FindNode(holder), request));
  }
}

Task<> HolderMonitor::QueryPeer(NodeInfo node, ConfirmCopiesRequest request) {
  const NodeId id = node.id;
  const TimePoint expiry_time = GetTime() + kConfirmationLifetime;
  const Result<ConfirmCopiesReply> reply =
      co_await shard_.CallHolder(std::move(node), std::move(request));
  const bool is_confirmed = reply.ok() && reply->holds_all_chunks;
  // After an answer that takes longer than the interval, the confirmations would have gaps.
  const bool is_late = GetTime() > expiry_time - kHolderQueryInterval;
  GetPeer(id) = {.node = id,
                 .expiry_time = is_confirmed ? expiry_time : TimePoint::min(),
                 .has_failed = !is_confirmed || is_late};
}

}  // namespace hivefs
