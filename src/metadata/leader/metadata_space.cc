#include "metadata/leader/metadata_space.h"

#include "protocol/chunk_admin.h"

namespace hivefs::metadata {
namespace {

constexpr Duration kSpaceRefreshInterval = 300ms;

}  // namespace

bool MetadataSpace::IsExhausted() {
  is_used_ = true;
  if (scope_.size() == 0) scope_.Spawn(RefreshWhileUsed());
  return is_exhausted_;
}

Task<> MetadataSpace::RefreshWhileUsed() {
  while (std::exchange(is_used_, false) || is_exhausted_) {
    const std::shared_ptr<const ShardMap> map = context_.router.GetShardMap();
    std::vector<Task<std::optional<Result<ChunkSpace>>>> calls;
    for (const NodeId node : map->FindShard(context_.replica.GetShardId())->nodes) {
      calls.push_back(AwaitFor(kSpaceRefreshInterval, context_.router.GetEndpoint().Call(
                                                          map->FindNode(node)->address, ShardId{},
                                                          GetChunkSpaceRequest{})));
    }
    const auto replies = co_await AwaitAll(std::move(calls));
    const auto count_nodes = [&](FirstDiskLevel level) {
      return std::ranges::count_if(replies, [level](const auto& reply) {
        return reply && reply->ok() && (*reply)->first_disk_level == level;
      });
    };
    // A refusal cannot help a disk that is full already, so a majority continues without it.
    is_exhausted_ = count_nodes(FirstDiskLevel::kReserveOnly) > 0 ||
                    2 * count_nodes(FirstDiskLevel::kFull) >= std::ssize(replies);
    co_await SleepFor(kSpaceRefreshInterval);
  }
}

}  // namespace hivefs::metadata
