#include "metadata/leader/metadata_space.h"

namespace hivefs::metadata {
namespace {

constexpr Duration kSpaceRefreshInterval = 300ms;
// The previous report of a node holds until its request is answered or takes this long.
constexpr Duration kSpaceRequestTimeout = 2s;

}  // namespace

bool MetadataSpace::IsExhausted() {
  is_used_ = true;
  if (scope_.size() == 0) scope_.Spawn(RefreshWhileUsed());
  return is_exhausted_;
}

Task<> MetadataSpace::RefreshWhileUsed() {
  while (std::exchange(is_used_, false) || is_exhausted_) {
    const std::shared_ptr<const ShardMap> map = context_.router.GetShardMap();
    for (const NodeId node : map->FindShard(context_.replica.GetShardId())->nodes) {
      if (queried_nodes_.insert(node).second) requests_.Spawn(RefreshNode(*map->FindNode(node)));
    }
    co_await SleepFor(kSpaceRefreshInterval);
  }
}

Task<> MetadataSpace::RefreshNode(NodeInfo node) {
  const std::optional<Result<ChunkSpace>> reply = co_await AwaitFor(
      kSpaceRequestTimeout,
      context_.router.GetEndpoint().Call(node.address, ShardId{}, GetChunkSpaceRequest{}));
  queried_nodes_.erase(node.id);
  if (reply && reply->ok()) {
    levels_[node.id] = (*reply)->first_disk_level;
  } else {
    levels_.erase(node.id);
  }

  const std::shared_ptr<const ShardMap> map = context_.router.GetShardMap();
  const std::vector<NodeId>& voters = map->FindShard(context_.replica.GetShardId())->nodes;
  const auto count_nodes = [&](FirstDiskLevel level) {
    return std::ranges::count_if(voters, [&](NodeId voter) {
      return levels_.contains(voter) && levels_.at(voter) == level;
    });
  };
  // A refusal cannot help a disk that is full already, so a majority continues without it.
  is_exhausted_ = count_nodes(FirstDiskLevel::kReserveOnly) > 0 ||
                  2 * count_nodes(FirstDiskLevel::kFull) >= std::ssize(voters);
}

}  // namespace hivefs::metadata
