#include "chunk_store/shard_registry.h"

namespace hivefs {

std::shared_ptr<ShardContainerState> ChunkShardRegistry::GetContainerState(ShardId id) {
  const MutexLock lock(mutex_);
  return entries_[id].state;
}

void ChunkShardRegistry::AttachShard(ShardId id, ChunkShard& shard, TaskScope& scope) {
  const MutexLock lock(mutex_);
  Entry& entry = entries_.at(id);
  entry.shard = &shard;
  entry.scope = &scope;
  entry.was_opened = true;
}

void ChunkShardRegistry::DetachShard(ShardId id) {
  const MutexLock lock(mutex_);
  entries_.at(id).shard = nullptr;
}

void ChunkShardRegistry::ForgetShard(ShardId id, ContainerTable& containers) {
  const MutexLock lock(mutex_);
  const auto entry = entries_.extract(id);
  if (entry.empty()) return;
  HIVEFS_CHECK(entry.mapped().shard == nullptr, "shard {} is still open", id);
  for (const auto& [container, usage] : entry.mapped().state->usage) {
    containers.AddLiveBytes(container, -usage.GetLiveBytes());
  }
}

void ChunkShardRegistry::ForgetUnopenedShards() {
  const MutexLock lock(mutex_);
  std::erase_if(entries_, [](const auto& entry) {
    return !entry.second.was_opened && entry.second.state.use_count() == 1;
  });
}

std::vector<ShardId> ChunkShardRegistry::ListShards() const {
  const MutexLock lock(mutex_);
  std::vector<ShardId> ids;
  ids.reserve(entries_.size());
  for (const auto& [id, entry] : entries_) ids.push_back(id);
  return ids;
}

}  // namespace hivefs
