#include "protocol/voter_roles.h"

#include <algorithm>

#include "protocol/shard_split.h"

namespace hivefs {

size_t GetMaxBaseVoterCount(const ShardMap& map, const ShardInfo& shard) {
  if (shard.positions) return map.erasure_code->GetFragmentCount();
  return std::max(map.replica_count, 3U);  // Two voters tolerate no failure.
}

std::span<const NodeId> GetBaseVoters(const ShardMap& map, const ShardInfo& shard) {
  return std::span(shard.nodes)
      .first(std::min(shard.nodes.size(), GetMaxBaseVoterCount(map, shard)));
}

std::span<const NodeId> GetIndexOnlyVoters(const ShardMap& map, ShardId shard) {
  const std::span<const ShardInfo> shards = FindOverlappingShards(map, shard);
  if (shards.empty()) return {};
  const ShardInfo& info = shards.front();
  return std::span(info.nodes).subspan(GetBaseVoters(map, info).size());
}

}  // namespace hivefs
