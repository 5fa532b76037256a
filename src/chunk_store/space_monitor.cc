#include "chunk_store/space_monitor.h"

#include "async/wait.h"
#include "protocol/chunk_layout.h"
#include "protocol/shard_split.h"

namespace hivefs {
namespace {

// A report that takes longer is late.
constexpr Duration kMaxReportWait = 300ms;
constexpr Duration kAvailableReportLifetime = 1s;
constexpr Duration kFullReportLifetime = 100ms;
// Other leaders may have used all the space of an older report.
constexpr Duration kMaxLateReportAge = 30s;

SpaceLevel GetNodeLevel(const NodeStatus& status) {
  return status.state == NodeState::kReachable ? GetSpaceLevel(*status.space)
                                               : SpaceLevel::kAvailable;
}

bool IsExpired(const NodeStatus& status) {
  return status.GetAge() >= (GetNodeLevel(status) == SpaceLevel::kAvailable
                                 ? kAvailableReportLifetime
                                 : kFullReportLifetime);
}

bool NeedsReport(const ShardMap& map, const NodeStatus& status) {
  if (status.state != NodeState::kReachable) return status.state == NodeState::kUnknown;
  if (GetNodeLevel(status) == SpaceLevel::kAvailable)
    return status.charged_bytes > status.space->available_bytes / map.nodes.size();
  return IsExpired(status) ||
         status.charged_bytes > status.space->uploadable_bytes / map.nodes.size();
}

// True if an upload could fill the disks of `node`, whose report is late.
bool ExceedsReserve(const ShardMap& map, NodeId node, const NodeStatus& status) {
  const NodeInfo* info = map.FindNode(node);
  // Entries reach a slow or stopping node without chunk bytes, and its repairs check its space.
  if (info == nullptr || info->is_slow || info->is_stopping) return false;
  if (GetNodeLevel(status) == SpaceLevel::kExhausted) return false;  // The upload is refused.
  const uint64_t capacity_bytes =
      status.space ? status.space->capacity_bytes : info->capacity_bytes.value_or(0);
  const uint64_t free_bytes = status.GetAge() <= kMaxLateReportAge
                                  ? status.space->uploadable_bytes
                                  : GetJournalReserve(capacity_bytes);
  return status.charged_bytes > free_bytes / map.nodes.size();
}

}  // namespace

Task<SpaceLevel> SpaceMonitor::CheckSpace(ShardId shard, uint64_t upload_bytes) {
  const std::shared_ptr<const ShardMap> map = router_.GetShardMap();
  SpaceLevel level = SpaceLevel::kAvailable;
  const ShardInfo* info = map->FindShard(shard);
  // A shard that has just been split has the nodes of its children.
  if (info == nullptr) info = &FindOverlappingShards(*map, shard).front();
  for (const NodeId node : info->nodes) {
    NodeStatus status = statuses_.ChargeBytes(node, upload_bytes);
    if (NeedsReport(*map, status)) {
      status = co_await WaitForReport(node, status, upload_bytes > 0);
    } else if (IsExpired(status)) {
      statuses_.StartRefresh(node);
    }
    level = std::max(level, GetNodeLevel(status));
  }
  co_return level;
}

bool SpaceMonitor::AllowsConversion(ShardId shard) {
  const std::shared_ptr<const ShardMap> map = router_.GetShardMap();
  return std::ranges::all_of(GetPositions(*map, shard), [this](NodeId node) {
    const NodeStatus status = statuses_.GetStatus(node);
    return !status.space || HasSpaceForConversion(*status.space);
  });
}

bool SpaceMonitor::IsNodeNearlyFull(NodeId node) {
  const NodeStatus status = statuses_.GetStatus(node);
  return status.space && IsNearlyFull(*status.space);
}

Task<NodeStatus> SpaceMonitor::WaitForReport(NodeId node, NodeStatus status, bool is_upload) {
  const TimePoint update_time = status.update_time;
  for (TimePoint deadline = status.request_time.value_or(GetTime()) + kMaxReportWait;;
       deadline = GetTime() + kMaxReportWait) {
    if (GetTime() < deadline) co_await AwaitUntil(deadline, statuses_.RefreshStatus(node));
    status = statuses_.GetStatus(node);
    if (!status.request_time || status.update_time != update_time || !is_upload ||
        !ExceedsReserve(*router_.GetShardMap(), node, status)) {
      co_return status;
    }
  }
}

}  // namespace hivefs
