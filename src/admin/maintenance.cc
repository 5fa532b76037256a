#include "admin/maintenance.h"

#include "admin/pool_warnings.h"
#include "audit/pool_audit.h"
#include "control/node_requests.h"
#include "control/placement.h"
#include "protocol/chunk_records.h"
#include "protocol/control.h"
#include "rpc/split_retry.h"

namespace hivefs {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kForecastInterval = 2s;
// Longer than the interval of repair passes, each of which may unblock a move.
constexpr Duration kBlockedMoveTimeout = 5s;

Task<Result<ShardMap>> WaitForPlacement(
    ShardRouter& router, const StepCallback& report_step,
    std::function<bool(const CheckPlacementReply&)> is_finished) {
  MoveForecast forecast;
  TaskScope scope;
  scope.Spawn([&]() -> Task<> {
    while (true) {
      co_await SleepFor(kForecastInterval);
      const PoolStatus status = co_await CollectNodeReports(router);
      forecast = ForecastMoves(status.map, status.reports);
    }
  });
  while (true) {
    const CheckPlacementReply placement =
        HIVEFS_CO_TRY(co_await router.Call(kControlShard, CheckPlacementRequest{}));
    router.UpdateShardMap(placement.map);
    if (is_finished(placement)) co_return placement.map;
    const uint64_t moving_count = CountMovingShards(placement.map);
    report_step(moving_count == 0 ? "waiting for a split, a silent node, or a node with free space"
                                  : fmt::format("moving the replicas of {} shards{}", moving_count,
                                                DescribeForecast(forecast)));
    co_await SleepFor(kPollInterval);
  }
}

// A command looks for a newer map only on nodes that report it, which they do once they have stored
// it. Until then, the next command could use the previous map.
Task<> WaitUntilMapIsReported(ShardRouter& router, uint64_t map_version) {
  const auto has_map = [&](const auto& report) { return report.second.map_version >= map_version; };
  while (std::ranges::none_of((co_await CollectNodeReports(router)).reports, has_map)) {
    co_await SleepFor(kPollInterval);
  }
}

Task<Result<SettleChunksReply>> SettleNode(RpcEndpoint& endpoint, NodeInfo node, bool scrubs) {
  SettleChunksReply reply =
      HIVEFS_CO_TRY(co_await endpoint.Call(node.address, ShardId{}, SettleChunksRequest{scrubs}));
  HIVEFS_CO_TRY(CheckAnsweringNode(node, reply.node));
  HIVEFS_CO_TRY(co_await endpoint.Call(node.address, ShardId{}, CompactNodeRequest{}));
  co_return reply;
}

void AddNodeProblems(const std::string& node_name, const SettleChunksReply& reply,
                     std::vector<std::string>& problems) {
  if (!reply.error.empty()) problems.push_back(fmt::format("{}: {}", node_name, reply.error));
  if (reply.unrepairable_count == 0) return;
  problems.push_back(fmt::format("{}: {} replicas could not be repaired; run `hivefs fsck --deep`",
                                 node_name, reply.unrepairable_count));
}

// Returns why chunks keep whole copies, for one of the shards in which some do.
Task<Result<std::string>> ConvertAllShards(ShardRouter& router, const ShardMap& map) {
  const auto replies = HIVEFS_CO_TRY(
      co_await CallShardsOrDescendants(router, map.chunk_shards, ConvertChunksRequest{}));
  for (const auto& [shard, reply] : replies) {
    if (!reply.error.empty()) co_return reply.error;
  }
  co_return std::string();
}

bool HasChunkReplica(const ShardMap& map, NodeId node) {
  return std::ranges::any_of(map.chunk_shards,
                             [node](const ShardInfo& shard) { return shard.HasReplicaOn(node); });
}

}  // namespace

Task<Result<SettleOutcome>> SettlePool(ShardRouter& router, bool scrubs, StepCallback report_step) {
  if (scrubs) {
    report_step("comparing the replicas");
    HIVEFS_CO_TRY(co_await CompareAllReplicas(router));
  }
  report_step("re-chunking files and collecting garbage");
  HIVEFS_CO_TRY(co_await router.Call(kControlShard, RunGcRequest{}));
  SettleOutcome outcome;
  // A replica that moves meanwhile leaves garbage behind, so the nodes then settle again.
  bool may_repeat = true;
  for (uint64_t settled_version = 0;;) {
    const ShardMap map = HIVEFS_CO_TRY(
        co_await WaitForPlacement(router, report_step, &CheckPlacementReply::is_settled));
    if (std::exchange(settled_version, map.version) == map.version) co_return outcome;
    outcome = {};
    if (map.erasure_code) {
      report_step("encoding the chunks that have whole copies");
      const std::string error = HIVEFS_CO_TRY(co_await ConvertAllShards(router, map));
      if (!error.empty()) outcome.problems.push_back(error);
    }
    report_step(scrubs ? "scrubbing, repairing and compacting" : "repairing and compacting");
    std::vector<Task<Result<SettleChunksReply>>> calls;
    calls.reserve(map.nodes.size());
    bool is_last_reply_clean = false;
    const auto settle_node = [&](NodeInfo node) -> Task<Result<SettleChunksReply>> {
      Result<SettleChunksReply> reply =
          co_await SettleNode(router.GetEndpoint(), std::move(node), scrubs);
      is_last_reply_clean = reply.ok() && reply->error.empty();
      co_return reply;
    };
    for (const NodeInfo& node : map.nodes) calls.push_back(settle_node(node));
    const std::vector<Result<SettleChunksReply>> replies = co_await AwaitAll(std::move(calls));
    for (size_t index = 0; index < replies.size(); ++index) {
      const NodeInfo& node = map.nodes[index];
      const ErrorCode code = replies[index].status().code();
      if (code == ErrorCode::kUnavailable) {
        outcome.down_nodes.push_back(node.name);
        if (HasChunkReplica(map, node.id))
          outcome.problems.push_back(node.name + ": it is down, and has chunk replicas");
      } else if (code == ErrorCode::kOutcomeUnknown || code == ErrorCode::kNotLeader) {
        settled_version = 0;  // The node is stopping or starting.
      } else {
        HIVEFS_CO_TRY(replies[index].status().WithContext(node.name));
        AddNodeProblems(node.name, *replies[index], outcome.problems);
      }
    }
    // The others may have timed out waiting for the node that replied last.
    if (is_last_reply_clean && outcome.down_nodes.empty() &&
        std::ranges::any_of(
            replies, [](const auto& reply) { return reply.ok() && !reply->error.empty(); }) &&
        std::exchange(may_repeat, false)) {
      settled_version = 0;
    }
    if (settled_version == 0) co_await SleepFor(kPollInterval);
  }
}

Task<Status> WaitForNodeRemoval(ShardRouter& router, NodeId node, StepCallback report_step) {
  NodeId blocking_node;
  TimePoint last_unblocked_time = GetTime();
  const auto is_finished = [&](const CheckPlacementReply& placement) {
    blocking_node = {};
    for (const ShardInfo& shard : placement.map.chunk_shards) {
      const auto move = placement.blocked_moves.find(shard.id);
      if (move != placement.blocked_moves.end() && shard.HasReplicaOn(node))
        blocking_node = move->second;
    }
    if (blocking_node) return GetTime() - last_unblocked_time >= kBlockedMoveTimeout;
    last_unblocked_time = GetTime();
    return placement.map.FindNode(node) == nullptr;
  };
  const ShardMap map = HIVEFS_CO_TRY(co_await WaitForPlacement(router, report_step, is_finished));
  if (!blocking_node) {
    co_await WaitUntilMapIsReported(router, map.version);
    co_return Status();
  }
  const PoolWarning warning = DescribeBlockedMove(map.GetNodeName(blocking_node));
  co_return MakeError(ErrorCode::kFailedPrecondition, "{}. {}", warning.message, warning.action);
}

}  // namespace hivefs
