// The fault of a FaultSchedule in which two nodes lose their stores, and the operator accepts that.

#include "admin/pool_status.h"
#include "control/node_requests.h"
#include "protocol/shard_admin.h"
#include "protocol/shard_split.h"
#include "rpc/fan_out.h"
#include "simulation/runner/fault_schedule.h"

namespace hivefs {
namespace {

using CommitIndexes = std::map<ShardId, uint64_t>;

// Returns nullopt unless each shard has at least three voters, all with the leader's whole log.
std::optional<CommitIndexes> FindCommonCommitIndexes(const PoolStatus& status) {
  CommitIndexes indexes;
  for (const ShardInfo* shard : status.map.ListShards()) {
    const NodeReport* leader = FindLeaderReport(status.reports, shard->id);
    if (leader == nullptr || shard->nodes.size() < 3 || !shard->leaving_nodes.empty())
      return std::nullopt;
    const uint64_t last_index = leader->FindReplica(shard->id)->last_index;
    for (const NodeId node : shard->nodes) {
      const auto report = status.reports.find(node);
      if (report == status.reports.end()) return std::nullopt;
      const RaftReplicaStatus* replica = report->second.FindReplica(shard->id);
      if (replica == nullptr || replica->applied_index < last_index) return std::nullopt;
    }
    indexes[shard->id] = last_index;
  }
  return indexes;
}

// An empty log that has replaced the survivor's ends before its commit index.
Status CheckLogsSurvived(const PoolStatus& status, const CommitIndexes& indexes) {
  for (const auto& [node, report] : status.reports) {
    for (const RaftReplicaStatus& replica : report.replicas) {
      ShardId shard = replica.shard;
      while (shard && !indexes.contains(shard)) shard = GetParentShard(shard);
      if (replica.has_forked ||
          (replica.role == RaftRole::kLeader && shard && replica.last_index < indexes.at(shard))) {
        return MakeError(ErrorCode::kCorruption, "shard {} has lost the log of a running node",
                         replica.shard);
      }
    }
  }
  return {};
}

Task<> AcceptDataLoss(ShardRouter& router, NodeInfo node) {
  std::ignore = co_await CallNode(router.GetEndpoint(), node,
                                  ConfirmDiskRequest{.accept_data_loss = true}, kNoDeadline);
}

}  // namespace

Task<Status> FaultSchedule::LoseMajority() {
  if (damaged_node_ != nullptr || cluster_.nodes().size() < 3) co_return Status();
  ShardRouter& router = cluster_.router();
  for (SimulatedHost& host : cluster_.hosts()) host.process().CutPower();
  co_await WaitUntilHealthy(router);
  const PoolStatus initial_status = co_await CollectPoolStatus(router);
  const std::optional<CommitIndexes> indexes = FindCommonCommitIndexes(initial_status);
  const ShardInfo shard = random_.PickElement(initial_status.map.chunk_shards);
  if (!indexes) co_return Status();
  std::vector<SimulatedNode*> nodes;
  for (SimulatedNode& node : cluster_.nodes()) {
    if (shard.HasReplicaOn(node.GetInfo().id)) nodes.push_back(&node);
  }
  std::swap(nodes.front(), random_.PickElement(nodes));
  SimulatedNode& survivor = *nodes.front();
  const std::array damaged_nodes{nodes[1], nodes[2]};

  const bool misses_split = random_.GenerateBool();
  if (misses_split) {
    RecordFault("missed_split", survivor.name());
    survivor.process().Kill();
    const auto map =
        co_await router.Call(kControlShard, SplitShardRequest{shard.id}, GetTime() + 2s);
    if (map.ok()) router.UpdateShardMap(*map);
    co_await SleepFor(random_.GenerateDuration(0s, 300ms));
  }
  for (SimulatedNode* node : damaged_nodes) {
    RecordFault("lost_majority", node->name());
    node->process().Kill();
    node->process().disk().WriteFile("/data/store.damaged", "");
    node->Start();
  }
  LatencyModel& latency = survivor.process().disk().options().sync_latency;
  const LatencyModel normal_latency = latency;
  latency.minimum = latency.maximum = latency.tail_maximum =
      random_.PickValue<Duration>({1ms, 100ms, 500ms});
  SimulatedFabric& fabric = context_.simulator().fabric();
  fabric.LimitReceiveRate(survivor.name(), random_.PickValue({64 * kKiB, kMiB, kGiB}));
  if (misses_split) {
    co_await SleepFor(random_.GenerateDuration(0s, 3s));
    survivor.Start();
  }
  // As the runbook says, the operator waits until `status` shows the survivor as up.
  while (!(co_await CollectNodeReports(router)).reports.contains(survivor.GetInfo().id))
    co_await SleepFor(50ms);

  // The commands overlap, and continue whatever `status` shows.
  const Duration interval = random_.GenerateDuration(100ms, 1500ms);
  TaskScope commands;
  TaskScope repetition;
  repetition.Spawn([&]() -> Task<> {
    for (;; co_await SleepFor(random_.GenerateDuration(0s, interval))) {
      const NodeInfo node = random_.PickElement(damaged_nodes)->GetInfo();
      commands.Spawn(AcceptDataLoss(router, node));
    }
  });
  for (bool is_available = false; !is_available; co_await SleepFor(100ms)) {
    const PoolStatus status = co_await CollectNodeReports(router);
    HIVEFS_CO_TRY(CheckLogsSurvived(status, *indexes));
    is_available = std::ranges::all_of(status.map.ListShards(), [&](const ShardInfo* info) {
      return FindLeaderReport(status.reports, info->id) != nullptr;
    });
  }
  latency = normal_latency;
  fabric.RemoveReceiveRateLimit(survivor.name());
  co_await SleepFor(3s);
  repetition.CancelAll();
  while (commands.size() != 0) co_await SleepFor(100ms);
  co_await WaitUntilHealthy(router);
  co_return CheckLogsSurvived(co_await CollectNodeReports(router), *indexes);
}

}  // namespace hivefs
