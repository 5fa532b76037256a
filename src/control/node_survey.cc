#include "control/node_survey.h"

#include "control/node_requests.h"
#include "rpc/fan_out.h"

namespace hivefs {
namespace {

constexpr Duration kSurveyTimeout = 2s;

}  // namespace

Task<RaftRunningNodes> FindRunningNodes(ShardRouter& router) {
  const std::shared_ptr<const ShardMap> map = router.GetShardMap();
  const std::vector<Result<NodeReport>> reports = co_await CallNodes(
      router.GetEndpoint(), map->nodes, GetNodeReportRequest{}, GetTime() + kSurveyTimeout);
  RaftRunningNodes nodes;
  for (size_t index = 0; index < reports.size(); ++index) {
    const NodeId node = map->nodes[index].id;
    const Result<NodeReport>& report = reports[index];
    if (report.status().code() == ErrorCode::kNotLeader) nodes[node] = std::nullopt;
    if (!report.ok() || report->node != node) continue;
    std::vector<ShardId>& shards = nodes[node].emplace();
    for (const RaftReplicaStatus& replica : report->replicas) shards.push_back(replica.shard);
  }
  co_return nodes;
}

}  // namespace hivefs
