#pragma once

#include "control/node_requests.h"
#include "control/pool_layout.h"
#include "node_status/pool_space.h"

namespace hivefs {

inline NodeInfo CreateNode(uint32_t id, uint32_t rack_count) {
  return {NodeId{id}, fmt::format("n{}", id), fmt::format("n{}:7400", id),
          rack_count == 0 ? "" : fmt::format("rack{}", id % rack_count)};
}

inline PoolLayout CreateLayout(uint32_t node_count, uint32_t rack_count = 0,
                               uint32_t replica_count = 3) {
  PoolLayout layout{.pool = PoolId{1}, .replica_count = replica_count};
  for (uint32_t id = 1; id <= node_count; ++id) layout.nodes.push_back(CreateNode(id, rack_count));
  return layout;
}

inline PlacementConditions CreateConditions(const ShardMap& map,
                                            const std::set<NodeId>& dead_nodes = {}) {
  PlacementConditions conditions{.dead_nodes = dead_nodes};
  for (const NodeInfo& node : map.nodes) {
    if (!dead_nodes.contains(node.id)) conditions.live_nodes.insert(node.id);
  }
  for (const ShardInfo* shard : map.ListShards()) conditions.available_shards.insert(shard->id);
  return conditions;
}

// Plans and finishes moves until nothing changes, and returns their number.
inline uint64_t RunMoves(ShardMap& map) {
  uint64_t move_count = 0;
  for (ShardMap previous_map; previous_map != map;) {
    previous_map = std::exchange(map, PlanReplicaMoves(map, CreateConditions(map)));
    move_count += CountMovingShards(map);
    for (const std::span<ShardInfo> shards : GetShardsByKind(map)) {
      for (ShardInfo& shard : shards) shard.leaving_nodes.clear();
    }
  }
  return move_count;
}

// The reports of a healthy pool with `data_bytes` of distinct chunks, and the map's capacities.
inline NodeReports CreateReports(const ShardMap& map, uint64_t data_bytes) {
  NodeReports reports;
  for (const NodeInfo& node : map.nodes)
    reports[node.id] = {.node = node.id, .chunks = {.capacity_bytes = *node.capacity_bytes}};
  for (const ShardInfo& shard : map.chunk_shards) {
    const auto byte_count =
        static_cast<uint64_t>(static_cast<double>(data_bytes) * GetShardShare(map, shard));
    for (const NodeId node : GetHolderNodes(map, shard)) {
      ChunkNodeStatistics& chunks = reports[node].chunks;
      chunks.shards.push_back({.shard = shard.id, .stored_bytes = byte_count, .is_complete = true});
      chunks.container_bytes += byte_count;
    }
  }
  for (auto& [node, report] : reports) {
    const uint64_t writable_bytes = GetWritableBytes(report.chunks.capacity_bytes);
    report.chunks.available_bytes =
        writable_bytes - std::min(writable_bytes, report.chunks.container_bytes);
  }
  return reports;
}

// Gives the nodes these capacities, in units of 1,000 GiB and repeated as needed.
inline void SetCapacities(ShardMap& map, const std::vector<double>& sizes) {
  for (NodeInfo& node : map.nodes)
    node.capacity_bytes =
        static_cast<uint64_t>(sizes[(node.id.value - 1) % sizes.size()] * 1000) * kGiB;
}

}  // namespace hivefs
