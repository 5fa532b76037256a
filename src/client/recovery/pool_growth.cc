#include "client/recovery/pool_growth.h"

#include "async/wait.h"
#include "rpc/shard_map_cache.h"

namespace hivefs {
namespace {

constexpr Duration kOutdatedMapRetryInterval = 200ms;

}  // namespace

Task<Status> WaitForLastNodeId(ShardRouter& router, NodeId last_node_id,
                               std::vector<std::string> addresses, TimePoint deadline) {
  router.GetEndpoint().RequireLastNodeId(last_node_id);
  // A level 0 node has no id in its hello, so the map is checked too.
  while (router.GetShardMap()->last_node_id < last_node_id) {
    co_await SleepFor(kOutdatedMapRetryInterval);
    if (GetTime() >= deadline) {
      co_return MakeError(ErrorCode::kUnavailable,
                          "this host has seen node id {}, but the nodes that answer know only ids "
                          "up to {}, so they "
                          "were restored from before the pool grew; start the later nodes, or give "
                          "up their history "
                          "with `hivefs node confirm-disk NAME --accept-data-loss`",
                          last_node_id, router.GetShardMap()->last_node_id);
    }
    Result<ShardMap> map = co_await FetchShardMap(router.GetEndpoint(), addresses, deadline,
                                                  /*minority_error=*/nullptr);
    if (map.ok()) router.UpdateShardMap(*std::move(map));
  }
  co_return Status();
}

Task<> RecordLastNodeIds(ShardRouter& router, Journal& journal) {
  while (true) {
    const std::shared_ptr<const ShardMap> map = router.GetShardMap();
    journal.RaiseLastNodeId(map->last_node_id);
    co_await router.WaitForMapAfter(map->version);
  }
}

}  // namespace hivefs
