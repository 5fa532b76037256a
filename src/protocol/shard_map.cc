#include "protocol/shard_map.h"

#include <algorithm>

#include "base/check.h"
#include "protocol/shard_split.h"

namespace hivefs {
namespace {

const ShardInfo& GetShardByRange(const std::vector<ShardInfo>& shards, uint32_t position) {
  const auto shard = std::ranges::upper_bound(shards, position, {}, &ShardInfo::range_end);
  HIVEFS_CHECK(shard != shards.end(), "no shard covers position {}", position);
  return *shard;
}

}  // namespace

bool ShardInfo::HasReplicaOn(NodeId node) const {
  return std::ranges::count(nodes, node) + std::ranges::count(leaving_nodes, node) != 0;
}

std::vector<NodeId> ShardInfo::ListReplicaNodes() const {
  std::vector<NodeId> replica_nodes = nodes;
  replica_nodes.insert(replica_nodes.end(), leaving_nodes.begin(), leaving_nodes.end());
  return replica_nodes;
}

std::vector<const ShardInfo*> ShardMap::ListShards() const {
  std::vector<const ShardInfo*> shards{&control_shard};
  for (const ShardInfo& shard : metadata_shards) shards.push_back(&shard);
  for (const ShardInfo& shard : chunk_shards) shards.push_back(&shard);
  return shards;
}

const ShardInfo& ShardMap::GetMetadataShard(InodeId inode) const {
  return GetShardByRange(metadata_shards, GetSlot(inode));
}

const ShardInfo& ShardMap::GetChunkShard(const ChunkHash& hash) const {
  return GetShardByRange(chunk_shards, hash.GetPrefix());
}

bool ShardMap::IsChunkShard(ShardId id) const { return !FindOverlappingShards(*this, id).empty(); }

const ShardInfo* ShardMap::FindShard(ShardId id) const {
  if (id == control_shard.id) return &control_shard;
  // The ids are consecutive, unless shards have been split.
  for (const auto* shards : {&chunk_shards, &metadata_shards}) {
    const size_t index = shards->empty() ? 0 : id.value - shards->front().id.value;
    if (index < shards->size() && (*shards)[index].id == id) return &(*shards)[index];
  }
  const std::span<const ShardInfo> shards = FindOverlappingShards(*this, id);
  if (!shards.empty()) return shards.front().id == id ? &shards.front() : nullptr;
  const auto shard = std::ranges::find(metadata_shards, id, &ShardInfo::id);
  return shard != metadata_shards.end() ? &*shard : nullptr;
}

bool ShardMap::HasNodeFlag(NodeId id, bool NodeInfo::* flag) const {
  const NodeInfo* node = FindNode(id);
  return node != nullptr && node->*flag;
}

Result<const NodeInfo*> ShardMap::GetNodeByName(std::string_view name) const {
  const auto node = std::ranges::find(nodes, name, &NodeInfo::name);
  if (node != nodes.end()) return &*node;
  return MakeError(ErrorCode::kNotFound,
                   "the pool has no node {:?}; `hivefs node list` shows the names", name);
}

std::string ShardMap::GetNodeName(NodeId id) const {
  const NodeInfo* node = FindNode(id);
  return node != nullptr ? node->name : fmt::format("node id {}", id);
}

const NodeInfo* ShardMap::FindNode(NodeId id) const {
  const auto node = std::ranges::find(nodes, id, &NodeInfo::id);
  return node != nodes.end() ? &*node : nullptr;
}

Status CheckNodeLevel(const ShardMap& map, FeatureLevel level, std::string_view feature) {
  if (map.GetLevels().node >= level) return {};
  return MakeError(ErrorCode::kFailedPrecondition,
                   "{} needs node level {}, and the pool has level {}: run hivefs {} on all nodes, "
                   "and then `hivefs upgrade finish`",
                   feature, level, map.GetLevels().node, GetReleaseName(level));
}

}  // namespace hivefs
