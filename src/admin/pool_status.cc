#include "admin/pool_status.h"

#include "admin/pool_warnings.h"
#include "protocol/shard_split.h"
#include "rpc/fan_out.h"

namespace hivefs {
namespace {

constexpr Duration kRequestTimeout = 5s;
constexpr Duration kElectionTimeout = 2s;
constexpr Duration kAvailabilityPollInterval = 50ms;
constexpr uint32_t kMaxOwnedPathCount = 3;

// A slow link can delay a request for so long that the call fails, although the node is up.
Task<Result<NodeReport>> FetchNodeReport(RpcEndpoint& endpoint, NodeInfo node) {
  for (const TimePoint deadline = GetTime() + kRequestTimeout;;) {
    auto report = co_await CallNode(endpoint, node, GetNodeReportRequest{}, deadline);
    if (report.ok() || !node.is_slow || GetTime() + kAvailabilityPollInterval >= deadline)
      co_return report;
    co_await SleepFor(kAvailabilityPollInterval);
  }
}

bool HasQuorum(const NodeReports& reports, ShardId shard, const std::vector<NodeId>& voters) {
  const size_t live_count = std::ranges::count_if(voters, [&](NodeId node) {
    return reports.contains(node) && reports.at(node).FindReplica(shard) != nullptr;
  });
  return 2 * live_count > voters.size();
}

// The leader's figures, or else those of any replica.
const ChunkShardStatistics* FindShardStatistics(const NodeReports& reports, ShardId shard) {
  if (const NodeReport* leader = FindLeaderReport(reports, shard))
    return leader->FindChunkShard(shard);
  for (const auto& [node, report] : reports) {
    if (const ChunkShardStatistics* statistics = report.FindChunkShard(shard)) return statistics;
  }
  return nullptr;
}

void ComputeTotals(PoolStatus& status) {
  PoolTotals& totals = status.totals;
  for (const ShardInfo& shard : status.map.chunk_shards) {
    const ChunkShardStatistics* statistics = FindShardStatistics(status.reports, shard.id);
    if (statistics == nullptr) continue;
    totals.chunk_count += statistics->chunk_count;
    totals.distinct_bytes += statistics->distinct_bytes;
    totals.condemned_bytes += statistics->condemned_bytes;
    totals.unconverted_count += statistics->unconverted_count.value_or(0);
  }
  std::map<NodeId, ChunkSpace> node_spaces;
  for (const auto& [node, report] : status.reports) {
    node_spaces[node] = GetChunkSpace(report.chunks);
    totals.stored_bytes += report.chunks.stored_bytes;
    totals.container_bytes += report.chunks.container_bytes;
    totals.raw_space.capacity_bytes += report.chunks.capacity_bytes;
    totals.raw_space.available_bytes += report.chunks.available_bytes;
    totals.uploaded_bytes += report.chunks.counters.uploaded_bytes;
    totals.read_bytes += report.chunks.counters.read_bytes;
    totals.unrepairable_count += report.SumChunkShards(&ChunkShardStatistics::unrepairable_count);
    const uint64_t repair_count = report.SumChunkShards(&ChunkShardStatistics::repair_count);
    totals.repair_count += repair_count;

    const uint64_t held_count = report.SumChunkShards(&ChunkShardStatistics::held_count);
    if (repair_count == 0 || held_count == 0 || report.repair_bytes_per_second == 0) continue;
    const uint64_t repair_bytes = report.chunks.stored_bytes / held_count * repair_count;
    const Duration remaining =
        std::chrono::seconds(1 + (repair_bytes / report.repair_bytes_per_second));
    status.remaining_repair_time = std::max(remaining, status.remaining_repair_time.value_or(0s));
  }
  totals.missing_copies = CountMissingCopies(status.map, status.reports);
  totals.space = ComputePoolSpace(status.map, node_spaces);
}

Task<> CollectControlStatus(ShardRouter& router, PoolStatus& status) {
  if (std::ranges::count(status.leaderless_shards, kControlShard) != 0) co_return;
  auto reply =
      co_await router.Call(kControlShard, GetControlStatusRequest{}, GetTime() + kRequestTimeout);
  if (reply.ok()) {
    status.control = *std::move(reply);
  } else {
    status.leaderless_shards.push_back(kControlShard);
  }
}

Task<> CollectMetadataStatus(ShardRouter& router, PoolStatus& status) {
  std::vector<ShardInfo> shards = status.map.metadata_shards;
  size_t missing_count = std::erase_if(shards, [&](const ShardInfo& shard) {
    return std::ranges::count(status.leaderless_shards, shard.id) != 0;
  });
  const auto replies = co_await CallShards(router, shards, GetMetadataStatisticsRequest{},
                                           GetTime() + kRequestTimeout);
  MetadataStatistics& total = status.metadata;
  for (size_t index = 0; index < replies.size(); ++index) {
    const Result<MetadataStatistics>& reply = replies[index];
    if (!reply.ok()) {
      status.leaderless_shards.push_back(shards[index].id);
      ++missing_count;
      continue;
    }
    total.inode_count += reply->inode_count;
    total.orphan_count += reply->orphan_count;
    total.logical_bytes +=
        std::min(reply->GetSaturatedLogicalBytes(), UINT64_MAX - total.logical_bytes);
    total.mapped_bytes += reply->mapped_bytes;
    total.prepared_reference_count += reply->prepared_reference_count;
    total.unsealed_delta_count += reply->unsealed_delta_count;
    total.rechunk_count += reply->rechunk_count;
  }
  if (missing_count != 0) co_return;
  auto hosts = co_await ListHosts(router, kMaxOwnedPathCount, GetTime() + kRequestTimeout);
  if (hosts.ok()) {
    status.hosts = *std::move(hosts);
  } else if (hosts.status().code() != ErrorCode::kPermissionDenied) {
    status.host_error = hosts.status().message();
  }
}

Task<> CollectProjectReports(ShardRouter& router, PoolStatus& status) {
  if (!CheckProjectLevels(status.map).ok()) co_return;
  auto reply =
      co_await router.Call(kControlShard, ListProjectsRequest{}, GetTime() + kRequestTimeout);
  if (!reply.ok() || !reply->is_usage_current) co_return;
  status.projects = std::move(reply->projects);
  std::erase_if(status.projects, [](const auto& project) { return project.info.name.empty(); });
}

}  // namespace

std::string_view GetHealthName(PoolHealth health) {
  constexpr std::array kNames{"ok", "degraded", "unavailable"};
  return kNames.at(static_cast<size_t>(health));
}

Task<PoolStatus> CollectNodeReports(ShardRouter& router) {
  while (true) {
    PoolStatus status{.map = *router.GetShardMap()};
    std::vector<Task<Result<NodeReport>>> calls;
    calls.reserve(status.map.nodes.size());
    for (const NodeInfo& node : status.map.nodes)
      calls.push_back(FetchNodeReport(router.GetEndpoint(), node));
    auto replies = co_await AwaitAll(std::move(calls));
    const TimePoint deadline = GetTime() + kRequestTimeout;
    for (size_t index = 0; index < replies.size(); ++index) {
      const NodeInfo& node = status.map.nodes[index];
      if (!replies[index].ok()) {
        status.node_errors[node.id] = replies[index].status().message();
        continue;
      }
      if (replies[index]->node != node.id) {
        status.node_errors[node.id] = DescribeOtherNode(status.map, node, replies[index]->node);
        continue;
      }
      if (replies[index]->map_version > router.GetShardMap()->version) {
        auto map = co_await CallNode(router.GetEndpoint(), node, GetShardMapRequest{}, deadline);
        if (map.ok()) router.UpdateShardMap(*std::move(map));
      }
      status.reports[node.id] = *std::move(replies[index]);
    }
    if (router.GetShardMap()->version != status.map.version) continue;
    for (const ShardInfo* shard : status.map.ListShards()) {
      const NodeReport* leader = FindLeaderReport(status.reports, shard->id);
      if (leader == nullptr ||
          !HasQuorum(status.reports, shard->id, leader->FindReplica(shard->id)->voters)) {
        status.leaderless_shards.push_back(shard->id);
      }
    }
    ComputeTotals(status);
    co_return status;
  }
}

Task<PoolStatus> CollectPoolStatus(ShardRouter& router) {
  PoolStatus status = co_await CollectNodeReports(router);
  // An election, a leadership transfer or a split is not reported as an outage.
  const TimePoint deadline = GetTime() + kElectionTimeout;
  const auto can_elect_leader = [&](ShardId shard) {
    const std::vector<NodeId>& voters = status.map.FindShard(shard)->nodes;
    // A node that is cloning a replica reports neither it nor its children.
    const size_t live_count =
        std::ranges::count_if(voters, [&](NodeId node) { return status.reports.contains(node); });
    return GetParentShard(shard) ? 2 * live_count > voters.size()
                                 : HasQuorum(status.reports, shard, voters);
  };
  while (GetTime() < deadline && (std::ranges::any_of(status.leaderless_shards, can_elect_leader) ||
                                  HasEstimatedStatistics(status.reports))) {
    co_await SleepFor(kAvailabilityPollInterval);
    status = co_await CollectNodeReports(router);
  }
  co_await CollectControlStatus(router, status);
  co_await CollectMetadataStatus(router, status);
  if (status.leaderless_shards.empty()) {
    auto snapshots = co_await SurveySnapshots(router, kRootProject, kRequestTimeout);
    if (snapshots.ok()) status.snapshots = *std::move(snapshots);
    co_await CollectProjectReports(router, status);
  }
  status.capacity = ComputePoolCapacity(status.map, status.reports);
  status.moves = ForecastMoves(status.map, status.reports);
  status.warnings = ListPoolWarnings(status);
  for (const PoolWarning& warning : status.warnings) {
    status.health = std::max(status.health, warning.health);
  }
  co_return status;
}

Task<Status> WaitUntilAvailable(ShardRouter& router, TimePoint deadline) {
  while (true) {
    const PoolStatus status = co_await CollectNodeReports(router);
    if (status.leaderless_shards.empty()) co_return Status();
    if (GetTime() >= deadline) {
      co_return MakeError(ErrorCode::kTimeout, "the pool is unavailable:\n{}",
                          FormatWarnings(ListPoolWarnings(status)));
    }
    co_await SleepFor(kAvailabilityPollInterval);
  }
}

}  // namespace hivefs
