#include "admin/maintenance.h"

#include "admin/pool_warnings.h"
#include "audit/pool_audit.h"
#include "control/node_requests.h"
#include "control/placement.h"
#include "protocol/control.h"
#include "rpc/fan_out.h"

namespace hivefs {
namespace {

constexpr Duration kPollInterval = 100ms;

Task<Result<ShardMap>> WaitForPlacement(
    ShardRouter& router, const StepCallback& report_step,
    std::function<bool(const CheckPlacementReply&)> is_finished) {
  while (true) {
    const CheckPlacementReply placement =
        HIVEFS_CO_TRY(co_await router.Call(kControlShard, CheckPlacementRequest{}));
    router.UpdateShardMap(placement.map);
    if (is_finished(placement)) co_return placement.map;
    const uint64_t moving_count = CountMovingShards(placement.map);
    report_step(moving_count == 0 ? "waiting for a silent node, or for one with free space"
                                  : fmt::format("moving the replicas of {} shards", moving_count));
    co_await SleepFor(kPollInterval);
  }
}

Task<Status> SettleNode(RpcEndpoint& endpoint, NodeInfo node, bool scrubs) {
  HIVEFS_CO_TRY(co_await endpoint.Call(node.address, ShardId{}, SettleChunksRequest{scrubs}));
  co_return (co_await endpoint.Call(node.address, ShardId{}, CompactNodeRequest{})).status();
}

}  // namespace

Task<Result<std::vector<std::string>>> SettlePool(ShardRouter& router, bool scrubs,
                                                  StepCallback report_step) {
  if (scrubs) {
    report_step("comparing the replicas");
    HIVEFS_CO_TRY(co_await CompareAllReplicas(router));
  }
  report_step("re-chunking files and collecting garbage");
  HIVEFS_CO_TRY(co_await router.Call(kControlShard, RunGcRequest{}));
  std::vector<std::string> down_nodes;
  // A replica that moves meanwhile leaves garbage behind, so the nodes then settle again.
  for (uint64_t settled_version = 0;;) {
    const ShardMap map = HIVEFS_CO_TRY(
        co_await WaitForPlacement(router, report_step, &CheckPlacementReply::is_settled));
    if (std::exchange(settled_version, map.version) == map.version) co_return down_nodes;
    report_step(scrubs ? "scrubbing, repairing and compacting" : "repairing and compacting");
    std::vector<Task<Status>> calls;
    calls.reserve(map.nodes.size());
    for (const NodeInfo& node : map.nodes)
      calls.push_back(SettleNode(router.GetEndpoint(), node, scrubs));
    const std::vector<Status> outcomes = co_await AwaitAll(std::move(calls));
    down_nodes.clear();
    for (size_t index = 0; index < outcomes.size(); ++index) {
      const ErrorCode code = outcomes[index].code();
      if (code == ErrorCode::kUnavailable) {
        down_nodes.push_back(map.nodes[index].name);
      } else if (code == ErrorCode::kOutcomeUnknown || code == ErrorCode::kNotLeader) {
        settled_version = 0;  // The node is stopping or starting.
      } else {
        HIVEFS_CO_TRY(outcomes[index].WithContext(map.nodes[index].name));
      }
    }
    if (settled_version == 0) co_await SleepFor(kPollInterval);
  }
}

Task<Status> WaitForNodeRemoval(ShardRouter& router, NodeId node, StepCallback report_step) {
  NodeId blocking_node;
  const auto is_finished = [&](const CheckPlacementReply& placement) {
    for (const ShardInfo& shard : placement.map.chunk_shards) {
      const auto move = placement.blocked_moves.find(shard.id);
      if (move != placement.blocked_moves.end() && shard.HasReplicaOn(node))
        blocking_node = move->second;
    }
    return blocking_node || placement.map.FindNode(node) == nullptr;
  };
  const ShardMap map = HIVEFS_CO_TRY(co_await WaitForPlacement(router, report_step, is_finished));
  if (!blocking_node) co_return Status();
  const PoolWarning warning = DescribeBlockedMove(map.GetNodeName(blocking_node));
  co_return MakeError(ErrorCode::kFailedPrecondition, "{}. {}", warning.message, warning.action);
}

}  // namespace hivefs
