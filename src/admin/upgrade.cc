#include "admin/upgrade.h"

#include "admin/formatting.h"
#include "control/node_requests.h"
#include "protocol/upgrade.h"
#include "rpc/fan_out.h"

namespace hivefs {
namespace {

constexpr Duration kNodeTimeout = 5s;
constexpr Duration kSurveyInterval = 500ms;
constexpr Duration kLeaderTimeout = 15s;
// For the replicas to apply the new levels, and again for their checkpoints.
constexpr Duration kCompletionTimeout = 60s;
constexpr Duration kCompletionPollInterval = 250ms;

struct NodeSurvey {
  std::vector<NodeUpgradeStatus> nodes;
  std::map<JournalId, FeatureLevel> mount_levels;
};

Task<NodeSurvey> SurveyNodes(ShardRouter& router) {
  co_await FetchNewestShardMap(router, kNodeTimeout);
  const std::shared_ptr<const ShardMap> map = router.GetShardMap();
  RpcEndpoint& endpoint = router.GetEndpoint();
  const auto reports =
      co_await CallNodes(endpoint, map->nodes, GetNodeReportRequest{}, GetTime() + kNodeTimeout);
  const auto replies =
      co_await CallNodes(endpoint, map->nodes, GetNodeLevelsRequest{}, GetTime() + kNodeTimeout);
  NodeSurvey survey;
  for (size_t index = 0; index < map->nodes.size(); ++index) {
    const Result<NodeReport>& report = reports[index];
    const Result<NodeLevelsReply>& reply = replies[index];
    NodeUpgradeStatus& node = survey.nodes.emplace_back(NodeUpgradeStatus{map->nodes[index].name});
    const Status answer =
        report.ok() ? CheckAnsweringNode(map->nodes[index], report->node) : report.status();
    if (!answer.ok()) {
      node.error = answer.message();
      continue;
    }
    node.program_version = report->program_version;
    if (reply.ok()) {
      node.supported_level = reply->supported_level;
      node.stamped_level = reply->stamped_level;
      // During a remount, the connections of both mounts may be open. The lower level counts.
      for (const auto& [journal, level] : reply->mount_levels) {
        FeatureLevel& lowest_level = survey.mount_levels.try_emplace(journal, level).first->second;
        lowest_level = std::min(lowest_level, level);
      }
    } else if (reply.status().code() == ErrorCode::kUnsupportedVersion) {
      node.supported_level = kLevel0;  // Level 0 only: later levels serve the request.
    } else {
      node.error = reply.status().message();
    }
  }
  co_return survey;
}

std::vector<HostUpgradeStatus> MatchMountLevels(std::vector<HostSummary> summaries,
                                                std::map<JournalId, FeatureLevel> mount_levels) {
  std::vector<HostUpgradeStatus> hosts;
  for (HostSummary& summary : summaries) {
    HostUpgradeStatus& host = hosts.emplace_back(HostUpgradeStatus{std::move(summary)});
    if (const auto entry = mount_levels.extract(host.summary.journal))
      host.supported_level = entry.mapped();
  }
  // These mounts have connected, and have not registered yet.
  for (const auto& [journal, level] : mount_levels)
    hosts.push_back({{.journal = journal, .has_late_status = true}, level});
  return hosts;
}

// A busy node can miss one survey, which must not make the command refuse.
Task<UpgradeStatus> CollectStatusOfAllNodes(ShardRouter& router) {
  const TimePoint deadline = GetTime() + kNodeTimeout;
  while (true) {
    UpgradeStatus status = co_await CollectUpgradeStatus(router);
    const bool has_all_nodes = std::ranges::all_of(
        status.nodes, [](const NodeUpgradeStatus& node) { return node.error.empty(); });
    if (has_all_nodes || GetTime() >= deadline) co_return status;
    co_await SleepFor(kSurveyInterval);
  }
}

Status CheckPreconditions(const UpgradeStatus& status, FinishUpgradeOptions options) {
  const std::string_view release = GetReleaseName(kNewestLevel);
  const std::vector<std::string> nodes = DescribeBlockingNodes(status.nodes);
  if (status.levels.node < kNewestLevel && !nodes.empty()) {
    return MakeError(ErrorCode::kFailedPrecondition,
                     "nothing was changed, because node level {} needs hivefs {} on all nodes:\n  "
                     "{}\nStart these nodes with hivefs {}, or remove them, and repeat the command",
                     kNewestLevel, release, fmt::join(nodes, "\n  "), release);
  }
  if (!options.raises_host_level || options.ignores_blocking_hosts ||
      status.levels.host >= kNewestLevel)
    return {};
  HIVEFS_TRY(status.hosts.status().WithContext("nothing was changed: cannot list the hosts"));
  const std::vector<std::string> hosts = DescribeBlockingHosts(*status.hosts);
  if (hosts.empty()) return {};
  return MakeError(ErrorCode::kFailedPrecondition,
                   "nothing was changed, because host level {} needs hivefs {} on all hosts:\n  "
                   "{}\nMount these hosts with hivefs {}, and repeat the command. With --force, "
                   "the pool refuses them until then, and their journals keep their writes",
                   kNewestLevel, release, fmt::join(hosts, "\n  "), release);
}

// Calls `check` until it succeeds. Returns its last error after kCompletionTimeout.
Task<Status> RepeatUntilSuccess(std::function<Task<Status>()> check) {
  const TimePoint deadline = GetTime() + kCompletionTimeout;
  while (true) {
    Status status = co_await check();
    if (status.ok() || GetTime() >= deadline) co_return status;
    co_await SleepFor(kCompletionPollInterval);
  }
}

Task<Status> CheckLoggedLevels(ShardRouter& router, FeatureLevels levels) {
  const std::shared_ptr<const ShardMap> map = router.GetShardMap();
  const auto logged_levels = HIVEFS_CO_TRY(CollectValues(co_await CallShards(
      router, map->metadata_shards, GetLoggedLevelsRequest{}, GetTime() + kLeaderTimeout)));
  for (size_t index = 0; index < logged_levels.size(); ++index) {
    if (logged_levels[index].Includes(levels)) continue;
    co_return MakeError(ErrorCode::kUnavailable, "shard {} has not logged the levels",
                        map->metadata_shards[index].id);
  }
  co_return Status();
}

// Returns the reply of each node, or the first error with the name of its node.
template <typename Request>
Task<Result<std::map<std::string, typename Request::Reply>>> CallAllNodes(ShardRouter& router,
                                                                          Duration timeout) {
  const std::shared_ptr<const ShardMap> map = router.GetShardMap();
  auto results =
      co_await CallNodes(router.GetEndpoint(), map->nodes, Request{}, GetTime() + timeout);
  std::map<std::string, typename Request::Reply> replies;
  for (size_t index = 0; index < results.size(); ++index) {
    HIVEFS_CO_TRY(results[index].status().WithContext(map->nodes[index].name));
    replies.emplace(map->nodes[index].name, *std::move(results[index]));
  }
  co_return replies;
}

// The first call that reaches all nodes fills `commit_indexes`, which every replica must apply.
Task<Status> CheckAppliedLevels(ShardRouter& router, FeatureLevels levels,
                                std::map<ShardId, uint64_t>& commit_indexes) {
  co_await FetchNewestShardMap(router, kNodeTimeout);  // A node may have been removed.
  const auto replies =
      HIVEFS_CO_TRY(co_await CallAllNodes<GetNodeLevelsRequest>(router, kNodeTimeout));
  for (const auto& [name, reply] : replies) {
    if (reply.enforced_levels.Includes(levels)) continue;
    co_return MakeError(ErrorCode::kUnavailable, "{} lacks the new shard map", name);
  }
  const auto reports =
      HIVEFS_CO_TRY(co_await CallAllNodes<GetNodeReportRequest>(router, kNodeTimeout));
  const bool is_first_call = commit_indexes.empty();
  for (const auto& [name, report] : reports) {
    for (const RaftReplicaStatus& replica : report.replicas) {
      uint64_t& commit_index = commit_indexes[replica.shard];
      if (is_first_call) commit_index = std::max(commit_index, replica.commit_index);
    }
  }
  const std::shared_ptr<const ShardMap> map = router.GetShardMap();
  for (const auto& [name, report] : reports) {
    for (const RaftReplicaStatus& replica : report.replicas) {
      // A leaving replica may receive no more entries, and only a pool with these levels splits.
      const ShardInfo* shard = map->FindShard(replica.shard);
      if (replica.applied_index >= commit_indexes[replica.shard] || shard == nullptr ||
          std::ranges::count(shard->nodes, report.node) == 0)
        continue;
      co_return MakeError(ErrorCode::kUnavailable, "{} has applied entry {} of shard {}, not {}",
                          name, replica.applied_index, replica.shard,
                          commit_indexes[replica.shard]);
    }
  }
  co_return Status();
}

// The next release has no rules for the entries of an earlier level, so it must replay none.
Task<Status> CheckpointLevels(ShardRouter& router, FeatureLevels levels, StepCallback report_step) {
  report_step("waiting for the replicas to apply the levels");
  HIVEFS_CO_TRY(co_await RepeatUntilSuccess([&] { return CheckLoggedLevels(router, levels); }));
  std::map<ShardId, uint64_t> commit_indexes;
  HIVEFS_CO_TRY(co_await RepeatUntilSuccess(
      [&] { return CheckAppliedLevels(router, levels, commit_indexes); }));
  report_step("writing checkpoints");
  co_return co_await RepeatUntilSuccess([&]() -> Task<Status> {
    co_return (co_await CallAllNodes<CheckpointRequest>(router, kCompletionTimeout)).status();
  });
}

}  // namespace

bool HostUpgradeStatus::BlocksNewestLevel() const {
  if (supported_level) return *supported_level < kNewestLevel;
  return !summary.is_evicted && (summary.IsConnected() || summary.MayHoldUncommittedData());
}

Task<UpgradeStatus> CollectUpgradeStatus(ShardRouter& router) {
  NodeSurvey survey = co_await SurveyNodes(router);
  UpgradeStatus status{router.GetShardMap()->GetLevels(), std::move(survey.nodes)};
  auto summaries = co_await ListHosts(router, /*max_path_count=*/0, GetTime() + kLeaderTimeout);
  if (summaries.ok()) {
    status.hosts = MatchMountLevels(*std::move(summaries), std::move(survey.mount_levels));
  } else {
    status.hosts = summaries.status();
  }
  co_return status;
}

std::vector<std::string> DescribeBlockingNodes(const std::vector<NodeUpgradeStatus>& nodes) {
  std::vector<std::string> descriptions;
  for (const NodeUpgradeStatus& node : nodes) {
    if (!node.supported_level) {
      descriptions.push_back(fmt::format("{} does not answer ({})", node.name, node.error));
    } else if (*node.supported_level < kNewestLevel) {
      descriptions.push_back(fmt::format("{} runs hivefs {}", node.name, node.program_version));
    }
  }
  return descriptions;
}

std::vector<std::string> DescribeBlockingHosts(const std::vector<HostUpgradeStatus>& hosts) {
  std::vector<std::string> descriptions;
  for (const HostUpgradeStatus& host : hosts) {
    if (!host.BlocksNewestLevel()) continue;
    std::string reason = host.summary.IsConnected() ? "runs an unknown release"
                                                    : "is offline, and may hold uncommitted data";
    if (host.supported_level)
      reason = fmt::format("runs hivefs {}", GetReleaseName(*host.supported_level));
    descriptions.push_back(fmt::format("{} (journal {}) {}", EscapeName(host.summary.name),
                                       FormatJournalId(host.summary.journal), reason));
  }
  return descriptions;
}

Task<Status> RequireNodeLevel(ShardRouter& router, FeatureLevel level, std::string feature) {
  if (router.GetShardMap()->GetLevels().node >= level) co_return Status();
  const std::vector<std::string> nodes =
      DescribeBlockingNodes((co_await SurveyNodes(router)).nodes);
  Status status = CheckNodeLevel(*router.GetShardMap(), level, feature);
  if (status.ok() || nodes.empty()) co_return status;
  co_return MakeError(status.code(), "{}. These nodes hold the level back:\n  {}", status.message(),
                      fmt::join(nodes, "\n  "));
}

Task<Status> FinishUpgrade(ShardRouter& router, FinishUpgradeOptions options,
                           StepCallback report_step) {
  report_step("checking the releases");
  HIVEFS_CO_TRY(CheckPreconditions(co_await CollectStatusOfAllNodes(router), options));
  report_step("raising the levels");
  const FeatureLevels levels{kNewestLevel, options.raises_host_level ? kNewestLevel : kLevel0};
  Result<ShardMap> map =
      co_await router.Call(kControlShard, RaiseLevelsRequest{levels}, GetTime() + kLeaderTimeout);
  HIVEFS_CO_TRY(map.status().WithContext("the upgrade is unfinished; repeat the command"));
  router.UpdateShardMap(*std::move(map));
  const Status status =
      co_await CheckpointLevels(router, router.GetShardMap()->GetLevels(), std::move(report_step));
  co_return status.WithContext(
      "the levels are raised, but not all nodes have checkpointed them; repeat the command");
}

}  // namespace hivefs
