#include "chunk_store/space_monitor.h"

#include "async/wait.h"

namespace hivefs {
namespace {

constexpr Duration kMaxReportWait = 300ms;  // For an upload.
constexpr Duration kSpaceRequestTimeout = 2s;
constexpr Duration kAvailableReportLifetime = 1s;
constexpr Duration kFullReportLifetime = 100ms;

}  // namespace

Task<SpaceLevel> SpaceMonitor::CheckSpace(ShardId shard, uint64_t upload_bytes) {
  const std::shared_ptr<const ShardMap> map = router_.GetShardMap();
  SpaceLevel level = SpaceLevel::kAvailable;
  for (const NodeId node : map->FindShard(shard)->nodes) {
    const SpaceLevel node_level = co_await CheckNode(node, upload_bytes);
    level = std::max(level, node_level);
  }
  co_return level;
}

Future<SpaceLevel> SpaceMonitor::CheckNode(NodeId node, uint64_t upload_bytes) {
  const MutexLock lock(mutex_);
  NodeSpace& space = nodes_[node];
  space.budget_bytes -= static_cast<int64_t>(upload_bytes);
  const bool is_expired = GetTime() >= space.expiry_time;
  if ((is_expired || space.budget_bytes < 0) && !std::exchange(space.is_refreshing, true)) {
    std::ignore = scope_.Submit([this, node] { return RefreshNode(node); });
  }
  const bool needs_report =
      space.budget_bytes < 0 || (is_expired && space.level != SpaceLevel::kAvailable);
  if (needs_report && !space.is_report_late) return space.waiters.emplace_back().GetFuture();
  return MakeReadyFuture(space.level);
}

Task<> SpaceMonitor::RefreshNode(NodeId node) {
  TaskScope timer_scope;
  timer_scope.Spawn(MarkReportLateAfterDelay(node));
  const ChunkSpace report =
      (co_await FetchSpace(node)).value_or(ChunkSpace{.available_bytes = INT64_MAX});
  // Every node may lead shards that store bytes on `node`.
  const uint64_t leader_count = router_.GetShardMap()->nodes.size();
  const MutexLock lock(mutex_);
  NodeSpace& space = nodes_[node];
  if (report.available_bytes > 0) {
    space.level = SpaceLevel::kAvailable;
    space.budget_bytes = static_cast<int64_t>(report.available_bytes / leader_count);
    space.expiry_time = GetTime() + kAvailableReportLifetime;
  } else {
    space.level = report.uploadable_bytes > 0 ? SpaceLevel::kReserveOnly : SpaceLevel::kExhausted;
    space.budget_bytes = static_cast<int64_t>(report.uploadable_bytes / leader_count);
    space.expiry_time = GetTime() + kFullReportLifetime;
  }
  space.is_refreshing = false;
  space.is_report_late = false;
  space.ResumeWaiters();
}

Task<> SpaceMonitor::MarkReportLateAfterDelay(NodeId node) {
  co_await SleepFor(kMaxReportWait);
  const MutexLock lock(mutex_);
  NodeSpace& space = nodes_[node];
  space.is_report_late = true;
  space.ResumeWaiters();
}

void SpaceMonitor::NodeSpace::ResumeWaiters() {
  for (const Promise<SpaceLevel>& waiter : std::exchange(waiters, {})) waiter.SetValue(level);
}

Task<std::optional<ChunkSpace>> SpaceMonitor::FetchSpace(NodeId node) {
  if (node == local_node_) co_return containers_.GetSpace();
  const std::shared_ptr<const ShardMap> map = router_.GetShardMap();
  const NodeInfo* info = map->FindNode(node);
  if (info == nullptr) co_return std::nullopt;
  const std::optional<Result<ChunkSpace>> reply = co_await AwaitFor(
      kSpaceRequestTimeout,
      router_.GetEndpoint().Call(info->address, ShardId{}, GetChunkSpaceRequest{}));
  if (!reply || !reply->ok()) co_return std::nullopt;
  co_return **reply;
}

}  // namespace hivefs
