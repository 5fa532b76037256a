#include "chunk_store/holder_monitor.h"

namespace hivefs {
namespace {

constexpr Duration kConfirmationLifetime = 1s;
constexpr Duration kHolderQueryInterval = 250ms;

}  // namespace

size_t HolderMonitor::CountCompletePeers() {
  const TimePoint now = GetTime();
  if (now >= next_query_time_) {
    next_query_time_ = now + kHolderQueryInterval;
    const std::shared_ptr<const ShardMap> map = shard_.node.router.GetShardMap();
    const ConfirmCopiesRequest request{.map_version = map->version,
                                       .applied_index = shard_.replica.GetAppliedIndex()};
    for (const NodeId holder : GetHolderNodes(*map, *map->FindShard(shard_.id))) {
      if (holder != shard_.node.options.node)
        scope_.Spawn(QueryPeer(*map->FindNode(holder), request));
    }
  }
  std::erase_if(expiry_times_, [now](const auto& peer) { return peer.second <= now; });
  return expiry_times_.size();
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
