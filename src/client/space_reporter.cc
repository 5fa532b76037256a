#include "client/space_reporter.h"

#include "async/wait.h"
#include "protocol/metadata_admin.h"

namespace hivefs {
namespace {

constexpr Duration kQueryTimeout = 1s;
constexpr Duration kFirstQueryTimeout = 5s;
constexpr Duration kQueryRetryDelay = 200ms;
constexpr Duration kResultLifetime = 1s;

}  // namespace

Task<Result<FilesystemSpace>> SpaceReporter::GetSpace() {
  if (GetTime() >= expiry_ || !HasFigures()) {
    const Future<> refreshed = refreshed_.Wait();
    if (scope_.size() == 0) scope_.Spawn(RefreshFigures());
    co_await refreshed;
  }
  if (!HasFigures() && !refusal_.ok()) co_return refusal_;
  // A new shard map can name only nodes whose space is unknown.
  if (!HasFigures()) co_return co_await GetSpace();
  const std::shared_ptr<const ShardMap> map = router_.GetShardMap();
  const StorageSpace pool_space = ComputeSpace();
  FilesystemSpace space{pool_space.capacity_bytes, pool_space.available_bytes};
  space.free_bytes = space.available_bytes;
  for (const ShardInfo& shard : map->metadata_shards) space.inode_count += inode_counts_[shard.id];
  co_return space;
}

Task<Result<FilesystemSpace>> SpaceReporter::GetSpace(ProjectId project) {
  FilesystemSpace space = HIVEFS_CO_TRY(co_await GetSpace());
  if (project == kRootProject) co_return space;
  const auto reply = co_await router_.Call(kControlShard, GetProjectSpaceRequest{project},
                                           GetTime() + kQueryTimeout);
  if (reply.ok()) project_spaces_[project] = *reply;
  const auto& [limits, usage] = project_spaces_[project];
  if (limits.max_bytes != 0) {
    const uint64_t remaining_bytes =
        limits.max_bytes - std::min(limits.max_bytes, usage.mapped_bytes);
    space.total_bytes = limits.max_bytes;
    space.free_bytes = remaining_bytes;
    space.available_bytes = std::min(space.available_bytes, remaining_bytes);
  }
  if (limits.HasAnyLimit()) space.inode_count = usage.inode_count;
  space.max_inode_count = limits.max_inode_count;
  co_return space;
}

StorageSpace SpaceReporter::ComputeSpace() {
  const std::shared_ptr<const ShardMap> map = router_.GetShardMap();
  std::map<NodeId, ChunkSpace> node_spaces;
  for (const NodeInfo& node : map->nodes) {
    if (const auto space = node_statuses_.GetStatus(node.id).space) node_spaces[node.id] = *space;
  }
  return ComputePoolSpace(*map, node_spaces);
}

Task<> SpaceReporter::RefreshFigures() {
  refusal_ = {};
  co_await QueryPool();
  while (!HasFigures() && refusal_.ok()) {
    co_await SleepFor(kQueryRetryDelay);
    co_await QueryPool();
  }
  expiry_ = GetTime() + kResultLifetime;
  refreshed_.NotifyAll();
}

Task<> SpaceReporter::QueryPool() {
  const std::shared_ptr<const ShardMap> map = router_.GetShardMap();
  std::vector<Task<>> queries;
  queries.reserve(map->nodes.size() + map->metadata_shards.size());
  for (const NodeInfo& node : map->nodes) queries.push_back(QueryNode(node.id));
  for (const ShardInfo& shard : map->metadata_shards) queries.push_back(QueryShard(shard.id));
  TaskScope scope;
  const auto replies = scope.Submit([&] { return AwaitAll(std::move(queries)); });
  co_await AwaitFor(kQueryTimeout, replies);
  if (!HasFigures()) co_await AwaitFor(kFirstQueryTimeout - kQueryTimeout, replies);
}

Task<> SpaceReporter::QueryNode(NodeId node) { co_await node_statuses_.RefreshStatus(node); }

Task<> SpaceReporter::QueryShard(ShardId shard) {
  const auto reply = co_await router_.Call(shard, GetMetadataStatisticsRequest{});
  if (reply.ok()) inode_counts_[shard] = reply->inode_count;
  if (IsConnectionRefusal(reply.status())) refusal_ = reply.status();
}

}  // namespace hivefs
