#pragma once

#include <map>

#include "base/mutex.h"
#include "chunk_store/container_table.h"

namespace hivefs {

// Admits the repairs of one node. They leave the reserve for journaled data, unless the node can
// finish all of them there and has lost no disk: such a node only regains its share of what the
// pool has accepted. Thread-safe.
class RepairSpace {
 public:
  explicit RepairSpace(const ContainerTable& containers) : containers_(containers) {}

  // Returns nullptr if the bytes are refused. The reservation ends when the result is destroyed.
  std::shared_ptr<void> TryReserve(ShardId shard, uint64_t byte_count);
  // These enclose each pass over a repair queue. The refused bytes are the shard's backlog.
  void BeginPass(ShardId shard);
  void EndPass(ShardId shard, uint64_t refused_bytes);

 private:
  bool CanFinishRepairs(uint64_t free_bytes) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const ContainerTable& containers_;
  Mutex mutex_;
  // nullopt is not yet known.
  std::map<ShardId, std::optional<uint64_t>> backlog_bytes_ ABSL_GUARDED_BY(mutex_);
  uint64_t reserved_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace hivefs
