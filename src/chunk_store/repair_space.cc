#include "chunk_store/repair_space.h"

namespace hivefs {

std::shared_ptr<void> RepairSpace::TryReserve(ShardId shard, uint64_t byte_count) {
  const MutexLock lock(mutex_);
  const ChunkSpace space = containers_.GetSpace();
  const uint64_t required_bytes = reserved_bytes_ + byte_count;
  if (required_bytes > space.available_bytes &&
      (required_bytes > space.uploadable_bytes ||
       !CanFinishRepairs(space.uploadable_bytes - reserved_bytes_))) {
    return nullptr;
  }
  if (std::optional<uint64_t>& backlog = backlog_bytes_[shard])
    *backlog -= std::min(*backlog, byte_count);
  reserved_bytes_ += byte_count;
  return {this, [byte_count](RepairSpace* self) {
            const MutexLock release_lock(self->mutex_);
            self->reserved_bytes_ -= byte_count;
          }};
}

void RepairSpace::BeginPass(ShardId shard) {
  const MutexLock lock(mutex_);
  backlog_bytes_.try_emplace(shard);
}

void RepairSpace::EndPass(ShardId shard, uint64_t refused_bytes) {
  const MutexLock lock(mutex_);
  if (refused_bytes == 0) {
    backlog_bytes_.erase(shard);
  } else {
    backlog_bytes_[shard] = refused_bytes;
  }
}

bool RepairSpace::CanFinishRepairs(uint64_t free_bytes) const {
  uint64_t byte_count = 0;
  for (const auto& [shard, backlog] : backlog_bytes_) {
    if (!backlog) return false;
    byte_count += *backlog;
  }
  return byte_count <= free_bytes && containers_.ListFailedDirectories().empty();
}

}  // namespace hivefs
