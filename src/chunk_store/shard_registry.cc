#include "chunk_store/shard_registry.h"

namespace hivefs {
namespace {

void MoveStagedCopies(StagedCopyMap& source, PrefixRange range, StagedCopyMap& target) {
  const auto is_in_range = [range](const StagedCopy& copy) { return range.Contains(copy.hash); };
  for (auto& [key, copies] : source) {
    for (StagedCopy& copy : copies) {
      if (is_in_range(copy)) target[key].push_back(std::move(copy));
    }
    std::erase_if(copies, is_in_range);
  }
}

}  // namespace

std::shared_ptr<ShardContainerState> ChunkShardRegistry::GetContainerState(ShardId id) {
  const MutexLock lock(mutex_);
  return entries_[id].state;
}

std::shared_ptr<ShardContainerState> ChunkShardRegistry::ClaimContainerState(ShardId id,
                                                                             PrefixRange range) {
  const MutexLock lock(mutex_);
  Entry& entry = entries_[id];
  entry.range = range;
  // No ancestor or descendant is open, so no other loop uses their state.
  for (auto& [other_id, other] : entries_) {
    if (IsAncestorShard(other_id, id) || IsAncestorShard(id, other_id))
      MoveStagedCopies(other.state->staged, range, entry.state->staged);
  }
  return entry.state;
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

std::map<ShardId, std::vector<ScannedRecord>> ChunkShardRegistry::GroupRecords(
    std::span<const ScannedRecord> records) const {
  std::map<ShardId, std::vector<ScannedRecord>> shard_records;
  const MutexLock lock(mutex_);
  for (const ScannedRecord& record : records) {
    const auto has_hash = [&](const auto& entry) {
      return entry.second.range.Contains(record.hash);
    };
    auto owner = entries_.find(record.shard);
    if (owner == entries_.end() || !has_hash(*owner))
      owner = std::ranges::find_if(entries_, has_hash);
    if (owner != entries_.end()) shard_records[owner->first].push_back(record);
  }
  return shard_records;
}

}  // namespace hivefs
