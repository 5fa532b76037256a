#include "node_status/node_status_cache.h"

namespace hivefs {

NodeStatus NodeStatusCache::ChargeBytes(NodeId node, uint64_t byte_count) {
  const MutexLock lock(mutex_);
  NodeStatus& status = entries_[node].status;
  status.charged_bytes += byte_count;
  return status;
}

void NodeStatusCache::StartRefresh(NodeId node) {
  const MutexLock lock(mutex_);
  StartRequest(node, entries_[node].status);
}

Future<> NodeStatusCache::RefreshStatus(NodeId node) {
  const MutexLock lock(mutex_);
  Entry& entry = entries_[node];
  StartRequest(node, entry.status);
  return entry.waiters.emplace_back().GetFuture();
}

void NodeStatusCache::StartRequest(NodeId node, NodeStatus& status) {
  if (status.request_time) return;
  status.request_time = GetTime();
  std::ignore = scope_.Submit([this, node, charged_bytes = status.charged_bytes] {
    return RunRequest(node, charged_bytes);
  });
}

Task<> NodeStatusCache::RunRequest(NodeId node, uint64_t charged_bytes) {
  const Result<ChunkSpace> space = co_await FetchSpace(node);
  const MutexLock lock(mutex_);
  Entry& entry = entries_[node];
  NodeStatus& status = entry.status;
  status.state = space.ok() ? NodeState::kReachable : NodeState::kUnreachable;
  if (space.ok()) status.space = *space;
  status.update_time = GetTime();
  status.request_time.reset();
  status.charged_bytes -= charged_bytes;
  for (const Promise<>& waiter : std::exchange(entry.waiters, {})) waiter.SetValue();
}

Task<Result<ChunkSpace>> NodeStatusCache::FetchSpace(NodeId node) {
  const std::shared_ptr<const ShardMap> map = router_.GetShardMap();
  const NodeInfo* info = map->FindNode(node);
  if (info == nullptr)
    co_return MakeError(ErrorCode::kNotFound, "the pool has no node id {}", node);
  RpcEndpoint& endpoint = router_.GetEndpoint();
  if (role_ == Role::kNode || map->GetLevels().node >= kLevel1)
    co_return co_await endpoint.Call(info->address, ShardId{}, GetChunkSpaceRequest{});
  // Level 0 only: such a node accepts GetChunkSpaceRequest only from nodes.
  co_return GetChunkSpace(HIVEFS_CO_TRY(
      co_await endpoint.Call(info->address, ShardId{}, GetChunkNodeStatisticsRequest{})));
}

}  // namespace hivefs
