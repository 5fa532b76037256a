#include "protocol/shard_map_validation.h"

#include <algorithm>
#include <set>
#include <tuple>

#include "protocol/shard_split.h"

namespace hivefs {
namespace {

bool HasValidPositions(const ShardMap& map, const ShardInfo& shard) {
  if (!map.erasure_code || !map.IsChunkShard(shard.id)) return !shard.positions;
  return shard.positions && shard.nodes.size() == map.erasure_code->GetFragmentCount() &&
         std::ranges::is_permutation(*shard.positions, shard.nodes);
}

}  // namespace

Status ValidateNextShardMap(const ShardMap& current, const ShardMap& next) {
  const auto get_range = [](const ShardInfo& shard) {
    return std::tuple(shard.id, shard.range_begin, shard.range_end);
  };
  if (next.replica_count != current.replica_count ||
      get_range(next.control_shard) != get_range(current.control_shard) ||
      !std::ranges::equal(next.metadata_shards, current.metadata_shards, {}, get_range,
                          get_range) ||
      (!std::ranges::equal(next.chunk_shards, current.chunk_shards, {}, get_range, get_range) &&
       !HasSameOriginalChunkShards(current, next))) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "shard map version {} differs from version {} in its shards or replica_count",
                     next.version, current.version);
  }
  for (const ShardInfo* shard : next.ListShards()) {
    const std::vector<NodeId> nodes = shard->ListReplicaNodes();
    if (shard->nodes.empty() || std::set(nodes.begin(), nodes.end()).size() != nodes.size() ||
        std::ranges::any_of(nodes, [&](NodeId node) { return next.FindNode(node) == nullptr; })) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "shard map version {} puts shard {} on [{}]; expected distinct, known nodes",
                       next.version, shard->id, fmt::join(nodes, ", "));
    }
    if (!HasValidPositions(next, *shard)) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "in shard map version {}, the positions of shard {} do not match its nodes "
                       "or the pool's erasure code",
                       next.version, shard->id);
    }
  }
  return {};
}

bool IsForkedShardMap(const ShardMap& current, const ShardMap& other) {
  return other.version >= current.version && other.last_node_id < current.last_node_id &&
         other.version / kMapVersionsPerSecond == current.version / kMapVersionsPerSecond;
}

uint64_t GetSupersedingVersion(const ShardMap& current, const ShardMap& forked) {
  // With whole steps, nodes that raise different maps get different versions.
  constexpr uint64_t kVersionStep = 1000;
  return current.version +
         ((((forked.version - current.version) / kVersionStep) + 1) * kVersionStep);
}

}  // namespace hivefs
