#include "metadata/leader/metadata_space.h"

namespace hivefs::metadata {
namespace {

constexpr Duration kSpaceRefreshInterval = 300ms;
// An older report is from before an idle period, in which the disk may have gained space.
constexpr Duration kMaxRefusingReportAge = 10s;

}  // namespace

bool MetadataSpace::IsExhausted() {
  is_used_ = true;
  if (scope_.size() == 0) scope_.Spawn(RefreshWhileUsed());
  return is_exhausted_;
}

Task<> MetadataSpace::RefreshWhileUsed() {
  while (std::exchange(is_used_, false) || is_exhausted_) {
    TaskScope requests;
    const std::shared_ptr<const ShardMap> map = context_.router.GetShardMap();
    for (const NodeId node : map->FindShard(context_.replica.GetShardId())->nodes) {
      // The other leaders on this node share the reports.
      if (context_.node_statuses.GetStatus(node).GetAge() >= kSpaceRefreshInterval / 2)
        requests.Spawn(RefreshNode(node));
    }
    UpdateExhaustion();
    co_await SleepFor(kSpaceRefreshInterval);
  }
}

Task<> MetadataSpace::RefreshNode(NodeId node) {
  co_await context_.node_statuses.RefreshStatus(node);
  UpdateExhaustion();
}

void MetadataSpace::UpdateExhaustion() {
  const std::shared_ptr<const ShardMap> map = context_.router.GetShardMap();
  const std::vector<NodeId>& voters = map->FindShard(context_.replica.GetShardId())->nodes;
  const auto count_nodes = [&](FirstDiskLevel level) {
    return std::ranges::count_if(voters, [&](NodeId voter) {
      const NodeStatus status = context_.node_statuses.GetStatus(voter);
      return status.state == NodeState::kReachable && status.space->first_disk_level == level &&
             status.GetAge() <= kMaxRefusingReportAge;
    });
  };
  // A refusal cannot help a disk that is full already, so a majority continues without it.
  is_exhausted_ = count_nodes(FirstDiskLevel::kReserveOnly) > 0 ||
                  2 * count_nodes(FirstDiskLevel::kFull) >= std::ssize(voters);
}

}  // namespace hivefs::metadata
