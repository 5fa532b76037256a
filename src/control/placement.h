#pragma once

#include <array>
#include <set>
#include <span>
#include <vector>

#include "base/status.h"
#include "control/space_budget.h"
#include "protocol/shard_map.h"

namespace hivefs {

inline constexpr uint32_t kMaxReplicaCount = 5;
inline constexpr uint32_t kMaxNodeCount = 1024;

struct PoolLayout {
  PoolId pool;
  std::vector<NodeInfo> nodes;
  uint32_t replica_count = 3;
  // 0 selects a count that suits the number of nodes.
  uint32_t metadata_shard_count = 0;
  uint32_t chunk_shard_count = 0;
  std::optional<uint64_t> mean_chunk_size;
  FeatureLevels levels = kNewestLevels;
  std::optional<ErasureCode> erasure_code;
};

// Returns version 1 of a pool's map. The replicas of a shard are in distinct racks where possible,
// and replicas and preferred leaders of each kind are spread evenly. A node with no rack counts as
// a rack of its own.
Result<ShardMap> CreateInitialShardMap(const PoolLayout& layout);

// What the control leader has observed.
struct PlacementConditions {
  std::set<NodeId> live_nodes;
  std::set<NodeId> dead_nodes;  // A node that is silent only briefly is in neither set.
  // These have no space for metadata, and receive no replica. `space` limits the holders of chunks.
  std::set<NodeId> low_first_disk_nodes;
  std::set<ShardId> available_shards;   // Those with a leader; only these can change membership.
  bool has_growing_shards = false;      // See CountGrowingShards.
  std::set<ShardId> recovering_shards;  // A restarted or new replica awaits another voter.
  SpaceBudget space;                    // With no shard counted.
  uint64_t blocked_move_count = 0;      // These delay no other move.
};

// Returns `map` with the next moves started: replicas leave dead, removing and full nodes, and if
// there is nothing else to do, they spread over racks and nodes, and then each shard gets the
// number of voters that suits the live nodes. A stopping node keeps its replicas in the shards that
// have no other fault. A chunk shard moves only to a node with space for it. The version is
// unchanged.
ShardMap PlanReplicaMoves(ShardMap map, const PlacementConditions& conditions);

// The control shard, the metadata shards and the chunk shards.
std::array<std::span<ShardInfo>, 3> GetShardsByKind(ShardMap& map);
uint64_t CountMovingShards(const ShardMap& map);
// Counts the shards that would lose their majority with one rack, and that the pool's racks allow
// to spread more widely.
uint64_t CountRackDependentShards(const ShardMap& map);
// Counts the other shards that would lose their majority with one rack. If no node has a rack, the
// pool claims no such tolerance, and the result is 0.
uint64_t CountShardsWithTooFewRacks(const ShardMap& map);

// Fails if `node` is malformed, or shares its name or address with one of `existing_nodes`.
Status CheckNewNode(const NodeInfo& node, std::span<const NodeInfo> existing_nodes);

}  // namespace hivefs
