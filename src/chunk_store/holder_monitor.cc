#include "chunk_store/holder_monitor.h"

#include "chunk_store/node_tick.h"

namespace hivefs {
namespace {

constexpr Duration kConfirmationLifetime = 1s;
constexpr Duration kHolderQueryInterval = 500ms;

}  // namespace

size_t HolderMonitor::CountCompletePeers() {
  const TimePoint now = GetTime();
  demand_time_ = now;
  if (!std::exchange(is_querying_, true)) scope_.Spawn(QueryPeersWhileNeeded());
  std::erase_if(expiry_times_, [now](const auto& peer) { return peer.second <= now; });
  return expiry_times_.size();
}

Task<> HolderMonitor::QueryPeersWhileNeeded() {
  while (GetTime() < demand_time_ + kConfirmationLifetime) {
    const std::shared_ptr<const ShardMap> map = shard_.GetShardMap();
    const ShardInfo& info = *map->FindShard(shard_.id);
    std::vector<NodeId> holders = GetHolderNodes(*map, info);
    ConfirmCopiesRequest request{.map_version = map->version};
    if (includes_leaving_nodes_) {
      holders.insert(holders.end(), info.leaving_nodes.begin(), info.leaving_nodes.end());
    } else {
      request.applied_index = shard_.replica.GetAppliedIndex();
    }
    for (const NodeId holder : holders) {
      if (holder != shard_.node.options.node)
        scope_.Spawn(QueryPeer(*map->FindNode(holder), request));
    }
    co_await SleepUntil(GetNextNodeTick(shard_.node.options.node, kHolderQueryInterval));
  }
  is_querying_ = false;
}

Task<> HolderMonitor::QueryPeer(NodeInfo node, ConfirmCopiesRequest request) {
  const TimePoint expiry_time = GetTime() + kConfirmationLifetime;
  const std::optional<Result<ConfirmCopiesReply>> reply =
      co_await AwaitUntil(expiry_time, shard_.CallHolder(node, std::move(request)));
  if (reply && reply->ok() && (*reply)->holds_all_chunks) {
    expiry_times_[node.id] = expiry_time;
  } else {
    expiry_times_.erase(node.id);
  }
}

}  // namespace hivefs
