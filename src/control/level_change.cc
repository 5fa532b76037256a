#include "control/level_change.h"

#include <spdlog/spdlog.h>

#include <set>

#include "protocol/upgrade.h"
#include "rpc/fan_out.h"

namespace hivefs {
namespace {

constexpr Duration kStampTimeout = 10s;

// A level is stamped on all nodes before it commits, so no earlier program ever opens a disk that
// holds the formats of that level. An interrupted attempt leaves stamps only.
Task<Result<std::set<NodeId>>> StampAllNodes(ShardRouter& router, FeatureLevel level) {
  const std::shared_ptr<const ShardMap> map = router.GetShardMap();
  std::vector<Task<Result<EmptyReply>>> calls;
  calls.reserve(map->nodes.size());
  for (const NodeInfo& node : map->nodes) {
    calls.push_back(CallNode(router.GetEndpoint(), node, StampLevelRequest{node.id, level},
                             GetTime() + kStampTimeout));
  }
  const std::vector<Result<EmptyReply>> replies = co_await AwaitAll(std::move(calls));
  std::set<NodeId> stamped_nodes;
  for (size_t index = 0; index < replies.size(); ++index) {
    if (const Status status = replies[index].status(); !status.ok()) {
      // The caller retries kUnavailable until its deadline.
      co_return MakeError(
          IsRetryableCallError(status) ? ErrorCode::kUnavailable : ErrorCode::kFailedPrecondition,
          "cannot stamp the disk of {}: {}", map->nodes[index].name, status.message());
    }
    stamped_nodes.insert(map->nodes[index].id);
  }
  co_return stamped_nodes;
}

}  // namespace

Task<Result<ShardMap>> RaiseMapLevels(ShardRouter& router, ControlState& state,
                                      FeatureLevels levels) {
  if (levels.node > kNewestLevel || levels.host > levels.node) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "cannot set node level {} and host level {}: expected host <= node <= {}",
                        levels.node, levels.host, kNewestLevel);
  }
  std::set<NodeId> stamped_nodes;
  if (levels.node > router.GetShardMap()->GetLevels().node)
    stamped_nodes = HIVEFS_CO_TRY(co_await StampAllNodes(router, levels.node));
  co_return co_await state.UpdateShardMap([&](ShardMap& map) -> Status {
    if (map.GetLevels().Includes(levels)) return {};
    for (const NodeInfo& node : map.nodes) {
      if (levels.node <= map.GetLevels().node || stamped_nodes.contains(node.id)) continue;
      return MakeError(ErrorCode::kFailedPrecondition, "{} has joined the pool meanwhile",
                       node.name);
    }
    map.levels = map.GetLevels().Merge(levels);
    spdlog::info("raising the node level to {} and the host level to {}", map.GetLevels().node,
                 map.GetLevels().host);
    return {};
  });
}

}  // namespace hivefs
