#pragma once

#include <atomic>
#include <map>
#include <set>

#include "base/ids.h"
#include "base/mutex.h"
#include "io/temporary_space.h"

namespace hivefs {

using RunId = Id<struct RunIdTag>;  // Random.

// The run files of all chunk tables of a node. It knows which are in use, and limits the disk space
// that merges take. Thread-safe.
class RunDirectory {
 public:
  RunDirectory(std::shared_ptr<TemporarySpace> space, std::string path)
      : space_(std::move(space)), disk_(space_->GetDisk()), path_(std::move(path)) {}

  const std::shared_ptr<TemporarySpace>& GetTemporarySpace() const { return space_; }
  Disk& GetDisk() const { return disk_; }
  const std::string& GetPath() const { return path_; }
  std::string GetRunPath(RunId id) const;

  // A run is retained from before its file is created until its table's manifest omits it. The
  // children of a split each retain the runs of their parent.
  void RetainRun(ShardId shard, RunId id);
  void ReleaseRun(ShardId shard, RunId id, uint64_t size);
  void ReleaseShard(ShardId shard);

  // `byte_count` is the size of the run that a merge of the whole table would write, at most.
  void SetTableSize(ShardId shard, uint64_t byte_count);
  // The free space that the merge of the largest table needs, less the space that the temporary
  // files and the garbage will return.
  uint64_t GetWorkspaceBytes() const;

  // True while the first disk lacks its workspace, so that the node counts as full.
  bool IsSpaceShort() const { return is_space_short_; }
  void SetSpaceShort(bool is_short) { is_space_short_ = is_short; }
  // A merge of all runs of a table is due while it runs or waits for space.
  void SetFullMergeDue(ShardId shard, bool is_due);
  // True if further rows would take the space that such a merge needs.
  bool IsMergeShortOfSpace() const;

  // Returns nullptr while other merges and their garbage take too much space. The reservation ends
  // when the result is destroyed.
  std::shared_ptr<void> TryReserveMerge(uint64_t input_bytes);

  // True if the garbage is worth a flush of the key-value store. Any garbage is while space is
  // short, or after the budget has refused a write.
  bool IsRemovalDue() const;
  // Removes the files that are not retained; every stored shard must be open. It first awaits
  // `flush_manifests`, which returns whether all earlier manifest changes are durable.
  Task<> RemoveGarbage(Task<bool> flush_manifests);

 private:
  const std::shared_ptr<TemporarySpace> space_;
  Disk& disk_;
  const std::string path_;
  std::atomic<bool> is_space_short_ = false;
  mutable Mutex mutex_;
  std::set<ShardId> merging_shards_ ABSL_GUARDED_BY(mutex_);
  std::map<std::string, std::set<ShardId>> retained_names_ ABSL_GUARDED_BY(mutex_);
  std::map<ShardId, uint64_t> table_sizes_ ABSL_GUARDED_BY(mutex_);
  uint64_t reserved_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  // Their difference estimates the garbage, and is 0 only if there is none. A crash may leave some.
  uint64_t released_bytes_ ABSL_GUARDED_BY(mutex_) = 1;
  uint64_t removed_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  TimePoint next_removal_time_ ABSL_GUARDED_BY(mutex_);
  uint64_t refusal_count_at_removal_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace hivefs
