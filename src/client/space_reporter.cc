#include "client/space_reporter.h"

#include <cerrno>

#include "async/task_scope.h"
#include "async/wait.h"
#include "protocol/chunk_admin.h"
#include "protocol/metadata_admin.h"

namespace hivefs {
namespace {

constexpr Duration kQueryTimeout = 1s;
constexpr Duration kFirstQueryTimeout = 5s;
constexpr Duration kResultLifetime = 1s;

}  // namespace

Task<Result<FilesystemSpace>> SpaceReporter::GetSpace() {
  const std::shared_ptr<const ShardMap> map = host_.router->GetShardMap();
  const auto is_unknown = [&] { return ComputePoolSpace(*map, node_spaces_).capacity_bytes == 0; };
  if (GetTime() >= expiry_ || is_unknown()) {
    std::vector<Task<>> queries;
    queries.reserve(map->nodes.size() + map->metadata_shards.size());
    for (const NodeInfo& node : map->nodes) queries.push_back(QueryNode(node));
    for (const ShardInfo& shard : map->metadata_shards) queries.push_back(QueryShard(shard.id));
    TaskScope scope;
    const auto replies = scope.Submit([&] { return AwaitAll(std::move(queries)); });
    co_await AwaitFor(kQueryTimeout, replies);
    if (is_unknown()) co_await AwaitFor(kFirstQueryTimeout - kQueryTimeout, replies);
    expiry_ = GetTime() + kResultLifetime;
  }
  if (is_unknown()) co_return Status::FromErrno(EAGAIN, "no node has reported its space");
  const StorageSpace pool_space = ComputePoolSpace(*map, node_spaces_);
  FilesystemSpace space{pool_space.capacity_bytes, pool_space.available_bytes};
  for (const ShardInfo& shard : map->metadata_shards) space.inode_count += inode_counts_[shard.id];
  co_return space;
}

Task<> SpaceReporter::QueryNode(NodeInfo node) {
  const auto reply =
      co_await host_.endpoint->Call(node.address, {}, GetChunkNodeStatisticsRequest{});
  if (reply.ok()) node_spaces_[node.id] = {reply->capacity_bytes, reply->available_bytes};
}

Task<> SpaceReporter::QueryShard(ShardId shard) {
  const auto reply = co_await host_.router->Call(shard, GetMetadataStatisticsRequest{});
  if (reply.ok()) inode_counts_[shard] = reply->inode_count;
}

}  // namespace hivefs
