#include "node/node_service.h"

#include "async/wait.h"
#include "audit/audit_service.h"
#include "control/node_survey.h"
#include "node/level_service.h"
#include "protocol/shard_split.h"
#include "rpc/fan_out.h"

namespace hivefs {
namespace {

// The call of a silent host fails sooner.
constexpr Duration kHostQueryTimeout = 3s;
constexpr Duration kRepairSampleInterval = 2s;
constexpr Duration kPeerMapTimeout = 1s;
// Enough for the replicas to ask the nodes of a new map.
constexpr Duration kNewMapDelay = 2s;
// With one more survey of the nodes, a ConfirmDiskRequest still ends within kCommandTimeout.
constexpr Duration kLiveNodeResponseTimeout = 10s;
constexpr Duration kLiveNodePollInterval = 200ms;

// Under an outdated map, emptied nodes would bootstrap a group that has moved to other nodes.
Task<> AdoptNewestPeerMap(ShardRouter& router) {
  const auto map = router.GetShardMap();
  co_await FetchNewestShardMap(router, kPeerMapTimeout);
  if (router.GetShardMap() != map) co_await SleepFor(kNewMapDelay);
}

// The result is absent if `nodes` is empty.
Extension<std::vector<std::string>> GetNodeNames(ShardRouter& router,
                                                 const std::set<NodeId>& nodes) {
  Extension<std::vector<std::string>> names;
  if (!nodes.empty()) names.emplace();
  for (const NodeId node : nodes) names->push_back(router.GetShardMap()->GetNodeName(node));
  return names;
}

}  // namespace

template <typename... Requests>
void NodeService::ServeRequests() {
  const auto handler = [this](const Identity&, auto request) {
    return this->HandleRequest(std::move(request));
  };
  (registrations_.push_back(components_.endpoint->Serve<Requests>(ShardId{}, handler)), ...);
}

NodeService::NodeService(NodeComponents& components, Reconciler& reconciler)
    : components_(components),
      reconciler_(reconciler),
      registrations_(ServeLevelRequests(components)) {
  ServeRequests<GetShardMapRequest, GetNodeReportRequest, SyncNodeRequest, MoveLeaderRequest,
                BootstrapRequest, ConfirmDiskRequest, CompactNodeRequest, QueryHostsRequest>();
  registrations_.push_back(ServeAuditRequests(components.environment, *components.router));
  data_loss_reporter_.WatchRestore(components.restore_detector, *components.raft);
}

std::vector<NodeId> NodeService::ListDelayingNodes() const {
  std::vector<NodeId> nodes = components_.chunk_store->ListDelayingMembers();
  std::ranges::copy(components_.raft->ListRecentlyLatePeers(), std::back_inserter(nodes));
  return nodes;
}

uint64_t NodeService::UpdateRepairRate(uint64_t repaired_bytes) {
  const Duration elapsed = GetTime() - repair_sample_time_;
  if (elapsed >= kRepairSampleInterval && repaired_bytes >= sampled_repaired_bytes_) {
    repair_bytes_per_second_ = (repaired_bytes - sampled_repaired_bytes_) * 1000 / (elapsed / 1ms);
    repair_sample_time_ = GetTime();
    sampled_repaired_bytes_ = repaired_bytes;
  }
  return repair_bytes_per_second_;
}

Task<Result<ShardMap>> NodeService::HandleRequest(GetShardMapRequest /*request*/) {
  co_return *components_.router->GetShardMap();
}

Task<Result<NodeReport>> NodeService::HandleRequest(GetNodeReportRequest /*request*/) {
  const std::set<ShardId>& changing_shards = reconciler_.changing_shards();
  NodeReport report{.node = components_.options.id,
                    .program_version = HIVEFS_VERSION,
                    .uptime_ms = static_cast<uint64_t>((GetTime() - start_time_) / 1ms),
                    .map_version = reconciler_.applied_map_version(),
                    .changing_shards = {changing_shards.begin(), changing_shards.end()},
                    .raft = components_.raft->GetStatistics(),
                    .relayed_peers = components_.endpoint->ListRelayedPeers(),
                    .accepted_loss = data_loss_reporter_.state()};
  if (const std::set<ShardId>& shards = reconciler_.retained_shards(); !shards.empty())
    report.retained_shards.emplace(shards.begin(), shards.end());
  if (const uint64_t count = reconciler_.unbootstrapped_shard_count(); count != 0)
    report.unbootstrapped_shard_count = count;
  if (disks_.HasRecentChange()) report.has_changed_disks = true;
  report.split_digest = GetSplitDigest(*components_.router->GetShardMap());
  report.hosts_last_node_id = components_.endpoint->GetHostsLastNodeId();
  report.replicas = co_await components_.raft->GetReplicaStatuses();
  report.chunks = co_await components_.chunk_store->GetStatistics();
  report.repair_bytes_per_second = UpdateRepairRate(report.chunks.counters.repaired_bytes);
  co_return report;
}

Task<Result<NodeReport>> NodeService::HandleRequest(SyncNodeRequest request) {
  ShardRouter& router = *components_.router;
  if (request.map) router.UpdateShardMap(*std::move(request.map));
  if (request.upload_probe_round)
    components_.chunk_store->SetUploadProbeRound(*request.upload_probe_round);
  components_.chunk_store->SetUploadRate(request.upload_cost_per_second);
  NodeReport report = HIVEFS_CO_TRY(co_await HandleRequest(GetNodeReportRequest{}));
  if (router.GetShardMap()->version == request.map_version) {
    reconciler_.ConfirmShardMap(report.replicas);
  }
  co_return report;
}

Task<Result<EmptyReply>> NodeService::HandleRequest(MoveLeaderRequest request) {
  HIVEFS_CO_TRY(co_await components_.raft->TransferLeadership(request.shard, request.target));
  co_return EmptyReply{};
}

Task<Result<EmptyReply>> NodeService::HandleRequest(BootstrapRequest /*request*/) {
  co_await reconciler_.BootstrapShards();
  co_return EmptyReply{};
}

Task<Result<ConfirmDiskReply>> NodeService::HandleRequest(ConfirmDiskRequest request) {
  if (request.node && request.node != components_.options.id) {
    co_return MakeError(ErrorCode::kFailedPrecondition,
                        "the node's address leads to another node, {}",
                        components_.router->GetShardMap()->GetNodeName(components_.options.id));
  }
  const TimePoint deadline = GetTime() + kLiveNodeResponseTimeout;
  if (request.accept_data_loss) {
    co_await SleepUntil(start_time_ + kNewMapDelay);  // Running peers have made contact by then.
    co_await AdoptNewestPeerMap(*components_.router);
  }
  // With an outdated map, this node cannot ask a node that has joined later for its replicas.
  std::set<NodeId> unknown_nodes;
  for (const NodeId node : request.running_nodes.value_or(std::vector<NodeId>())) {
    if (components_.router->GetShardMap()->FindNode(node) == nullptr) unknown_nodes.insert(node);
  }
  if (!unknown_nodes.empty()) {
    co_return ConfirmDiskReply{.awaited_live_nodes =
                                   GetNodeNames(*components_.router, unknown_nodes)};
  }
  if (request.accept_data_loss) {
    co_await reconciler_.OpenLostShards();
  } else if (const uint64_t count = reconciler_.unbootstrapped_shard_count(); count != 0) {
    co_return MakeError(ErrorCode::kFailedPrecondition,
                        "the node has no replica of {} shards of which it is the only voter: run "
                        "`hivefs bootstrap` if the pool is new, or else start the node with its "
                        "disks, or accept the data loss",
                        count);
  }
  // A node stays listed if it fails during the request, because the operator has not given it up.
  RaftRunningNodes running_nodes;
  for (const NodeId node : request.running_nodes.value_or(std::vector<NodeId>()))
    running_nodes[node] = std::nullopt;
  ConfirmDiskReply reply;
  while (true) {
    for (auto& [node, shards] : co_await FindRunningNodes(*components_.router))
      running_nodes[node] = std::move(shards);
    const RaftConfirmation confirmation = HIVEFS_CO_TRY(
        co_await components_.raft->ConfirmDisk(request.accept_data_loss, running_nodes));
    reply.replica_count += confirmation.replica_count;
    if (request.accept_data_loss && confirmation.replica_count != 0)
      HIVEFS_CO_TRY(co_await data_loss_reporter_.RecordLoss(/*is_accepted=*/true));
    reply.awaited_live_nodes = GetNodeNames(*components_.router, confirmation.awaited_live_nodes);
    if (!reply.awaited_live_nodes || GetTime() >= deadline) break;
    for (const NodeId node : confirmation.awaited_live_nodes) running_nodes.try_emplace(node);
    co_await SleepFor(kLiveNodePollInterval);
  }
  if (!request.accept_data_loss) co_return reply;
  if (reply.replica_count == 0) HIVEFS_CO_TRY(co_await data_loss_reporter_.AcceptUndetectedLoss());
  reply.silent_successors =
      GetNodeNames(*components_.router, co_await components_.raft->ListSilentSuccessors());
  co_return reply;
}

Task<Result<EmptyReply>> NodeService::HandleRequest(CompactNodeRequest /*request*/) {
  HIVEFS_CO_TRY(co_await components_.raft->CompactLog());
  HIVEFS_CO_TRY(co_await components_.store->Compact());
  co_return EmptyReply{};
}

Task<Result<QueryHostsReply>> NodeService::HandleRequest(QueryHostsRequest request) {
  std::vector<Task<std::optional<Result<HostStatus>>>> calls;
  calls.reserve(request.journals.size());
  for (const JournalId journal : request.journals) {
    calls.push_back(AwaitFor(
        kHostQueryTimeout, components_.endpoint->Call(journal, ShardId{}, GetHostStatusRequest{})));
  }
  const auto outcomes = co_await AwaitAll(std::move(calls));
  QueryHostsReply reply;
  std::vector<JournalId>& late_journals = reply.late_journals.emplace();
  for (size_t index = 0; index < outcomes.size(); ++index) {
    const std::optional<Result<HostStatus>>& outcome = outcomes[index];
    if (outcome && outcome->ok()) reply.statuses[request.journals[index]] = **outcome;
    if (!outcome) late_journals.push_back(request.journals[index]);
  }
  co_return reply;
}

}  // namespace hivefs
