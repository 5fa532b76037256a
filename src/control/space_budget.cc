#include "control/space_budget.h"

#include <algorithm>

#include "node_status/node_space.h"
#include "protocol/shard_split.h"

namespace hivefs {
namespace {

int64_t GetReplicaBytes(const ChunkShardStatistics& replica) {
  return static_cast<int64_t>(GetLiveBytes(replica));
}

// True for a complete replica of a shard whose members differ in size, because only some of them
// have the whole copies that await their conversion.
bool IsUnevenReplica(const ChunkShardStatistics& replica) {
  return replica.is_complete && replica.unconverted_count.value_or(0) != 0;
}

uint64_t CountRepairableChunks(const ChunkShardStatistics& replica) {
  return replica.repair_count - replica.unrepairable_count;
}

}  // namespace

bool SpaceBudget::NodeBudget::CanAdd(int64_t byte_count, double margin) const {
  return static_cast<double>(free_bytes - missing_bytes - byte_count) >=
         static_cast<double>(capacity_bytes) * margin;
}

void SpaceBudget::AddNode(NodeId node, const ChunkNodeStatistics& statistics) {
  NodeBudget& budget = nodes_[node];
  budget.capacity_bytes = static_cast<int64_t>(statistics.capacity_bytes);
  budget.available_bytes = static_cast<int64_t>(statistics.available_bytes);
  budget.container_bytes = static_cast<int64_t>(statistics.container_bytes);
  budget.free_bytes = static_cast<int64_t>(GetAvailableBytesAfterCompaction(statistics));
  for (const ChunkShardStatistics& replica : statistics.shards) {
    budget.replicas[replica.shard] = replica;
    int64_t& shard_bytes = shard_bytes_[replica.shard];
    if (IsUnevenReplica(replica)) {
      auto& [sum, count] = uneven_replica_bytes_[replica.shard];
      sum += GetReplicaBytes(replica);
      shard_bytes = sum / ++count;
    } else if (!uneven_replica_bytes_.contains(replica.shard)) {
      shard_bytes = std::max(shard_bytes, GetReplicaBytes(replica));
    }
    max_shard_bytes_ = std::max(max_shard_bytes_, shard_bytes);
  }
}

void SpaceBudget::CountShard(const ShardMap& map, const ShardInfo& shard, int64_t sign) {
  if (!shard_bytes_.contains(shard.id)) return;
  for (const NodeId holder : GetHolderNodes(map, shard)) {
    const auto node = nodes_.find(holder);
    if (node == nodes_.end()) continue;
    node->second.assigned_bytes += sign * shard_bytes_.at(shard.id);
    node->second.missing_bytes += sign * GetMissingBytes(node->second, shard.id);
  }
}

bool SpaceBudget::HasSpace(NodeId node, ShardId shard, double margin) const {
  const auto budget = nodes_.find(node);
  return budget == nodes_.end() || !shard_bytes_.contains(shard) ||
         budget->second.CanAdd(GetMissingBytes(budget->second, shard), margin);
}

bool SpaceBudget::HasSpaceForAnyShard(NodeId node) const {
  return nodes_.at(node).CanAdd(max_shard_bytes_, kMoveMargin);
}

double SpaceBudget::GetFreeFraction(NodeId node) const {
  const auto entry = nodes_.find(node);
  if (entry == nodes_.end()) return 1;
  const NodeBudget& budget = entry->second;
  return static_cast<double>(std::max<int64_t>(budget.available_bytes - budget.missing_bytes, 0)) /
         static_cast<double>(budget.capacity_bytes + 1);
}

bool SpaceBudget::IsOverfull(NodeId node) const {
  const auto entry = nodes_.find(node);
  if (entry == nodes_.end()) return false;
  const NodeBudget& budget = entry->second;
  return budget.available_bytes <= budget.missing_bytes &&
         static_cast<double>(budget.assigned_bytes) >
             static_cast<double>(budget.available_bytes + budget.container_bytes) *
                 kMaxCompactedLiveFraction;
}

bool SpaceBudget::IsRepairing(NodeId node, ShardId shard) const {
  if (!nodes_.contains(node)) return false;
  const auto& replicas = nodes_.at(node).replicas;
  const auto replica = replicas.find(shard);
  return replica != replicas.end() && CountRepairableChunks(replica->second) != 0;
}

uint64_t SpaceBudget::GetShardBytes(ShardId shard) const {
  return shard_bytes_.contains(shard) ? shard_bytes_.at(shard) : 0;
}

uint64_t SpaceBudget::GetMissingBytes(NodeId node, ShardId shard) const {
  if (!nodes_.contains(node) || !shard_bytes_.contains(shard)) return GetShardBytes(shard);
  return GetMissingBytes(nodes_.at(node), shard);
}

// A copy that is damaged or on a failed disk counts in the size of its replica until its repair.
int64_t SpaceBudget::GetMissingBytes(const NodeBudget& node, ShardId shard) const {
  const int64_t shard_bytes = shard_bytes_.at(shard);
  const auto entry = node.replicas.find(shard);
  if (entry == node.replicas.end()) {
    // The node's report may precede its split.
    while ((shard = GetParentShard(shard))) {
      if (node.replicas.contains(shard)) return 0;
    }
    return shard_bytes;
  }
  const ChunkShardStatistics& replica = entry->second;
  if (IsUnevenReplica(replica)) return 0;
  const uint64_t mean_bytes = shard_bytes / std::max<uint64_t>(replica.chunk_count, 1);
  return std::max(shard_bytes - GetReplicaBytes(replica),
                  static_cast<int64_t>(mean_bytes * CountRepairableChunks(replica)));
}

}  // namespace hivefs
