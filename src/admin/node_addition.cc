#include "admin/node_addition.h"

#include "async/task_scope.h"
#include "control/pool_layout.h"
#include "protocol/control.h"
#include "rpc/fan_out.h"

namespace hivefs {
namespace {

constexpr Duration kAddedNodePollInterval = 3s;

// Returns the first map of a node in which `node` is the latest addition.
Task<ShardMap> WaitForMapWithNode(ShardRouter& router, const NodeInfo& node) {
  while (true) {
    co_await SleepFor(kAddedNodePollInterval);
    const std::shared_ptr<const ShardMap> known_map = router.GetShardMap();
    for (Result<ShardMap>& map :
         co_await CallNodes(router.GetEndpoint(), known_map->nodes, GetShardMapRequest{},
                            GetTime() + kAddedNodePollInterval)) {
      if (!map.ok() || map->version < known_map->version) continue;
      const NodeInfo* latest_node = map->FindNode(map->last_node_id);
      if (latest_node != nullptr && IsAddedNode(*latest_node, node)) co_return *std::move(map);
    }
  }
}

}  // namespace

Task<Result<ShardMap>> AddNodeToPool(ShardRouter& router, NodeInfo node, TimePoint deadline) {
  const Promise<Result<ShardMap>> outcome;
  TaskScope scope;
  scope.Spawn([&]() -> Task<> {
    outcome.SetValue(co_await router.Call(kControlShard, AddNodeRequest{node}, deadline));
  });
  scope.Spawn([&]() -> Task<> { outcome.SetValue(co_await WaitForMapWithNode(router, node)); });
  co_return co_await outcome.GetFuture();
}

}  // namespace hivefs
