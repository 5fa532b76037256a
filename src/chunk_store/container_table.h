#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <string>
#include <vector>

#include "base/mutex.h"
#include "chunk_store/container_format.h"
#include "protocol/chunk_admin.h"
#include "protocol/disk_admin.h"

namespace hivefs {

// While a pin exists, its container may hold records that are needed although no location names
// them yet. So it is not compacted, and it is scanned after a restart.
using ContainerPin = std::shared_ptr<const void>;

struct ContainerSummary {
  ContainerId id;
  uint64_t size = 0;
  uint64_t live_bytes = 0;      // The records that a location names, with their headers.
  uint64_t overhead_bytes = 0;  // See AddOverheadBytes.
  bool is_pinned = false;
  bool is_checkpointed = false;  // A restart need not scan it.
  bool is_on_first_disk = false;
  bool must_move = false;  // Its disk is draining, and another accepts appends.
};

// The containers and disks of one node, in memory. Thread-safe.
class ContainerTable {
 public:
  // `capacity_bytes` is 0 if only the disks limit the containers.
  ContainerTable(Disk& disk, const std::vector<std::string>& directories, uint64_t capacity_bytes);

  Disk& GetDisk() const { return disk_; }
  // Includes failed and removed disks, whose indexes are never reused.
  size_t GetDiskCount() const;
  std::string GetDirectory(size_t disk_index) const;
  // Appends a working disk without containers.
  void AddDisk(std::string directory, DiskSpace space);
  void SetDraining(size_t disk_index, bool is_draining);
  // Has no effect, and returns false, if the disk works and has a container.
  bool TryRemoveDisk(size_t disk_index);
  DiskState GetDiskState(size_t disk_index) const;
  // By index. DiskReport::path is empty.
  std::vector<DiskReport> ListDisks() const;
  size_t CountWorkingDisks() const;
  // nullopt marks the disk as failed.
  void SetDiskSpace(size_t disk_index, std::optional<DiskSpace> space);
  // The free space that the key-value store and the index merges need on the first disk.
  void SetStoreWorkspace(uint64_t byte_count);
  // The disks that accept appends. `random_value` selects the first, in proportion to free space.
  std::vector<size_t> RankDisks(uint64_t random_value) const;
  std::vector<std::string> ListFailedDirectories() const;
  ChunkSpace GetSpace() const;
  // What GetSpace would return during a drain of that disk, or nullopt if no other is active.
  std::optional<ChunkSpace> GetSpaceWithoutDisk(size_t disk_index) const;
  // The bytes that should move off the first disk, so that metadata can grow. It is 0 unless the
  // other disks have space for `container_bytes`.
  uint64_t GetFirstDiskExcess(uint64_t container_bytes) const;
  // The sizes of the containers on the working disks.
  uint64_t GetTotalBytes() const;
  // Since the start of the process.
  uint64_t GetAppendedBytes() const;
  // Records the outcome of an append that has tried each working disk.
  void RecordAppend(bool has_failed);
  // The working disks, if appends keep failing on all of them.
  std::vector<std::string> ListUnwritableDirectories() const;
  // The size at which a container is sealed.
  uint64_t GetTargetContainerSize() const;

  // Returns nullptr if `id` is in use.
  ContainerPin AddContainer(ContainerId id, size_t disk_index);
  // `is_new` bytes are not yet reflected in the last SetDiskSpace.
  void GrowContainer(ContainerId id, uint64_t added_bytes, bool is_new);
  // Counts group headers and padding that another compaction would write again.
  void AddOverheadBytes(ContainerId id, uint64_t byte_count);
  void MarkCheckpointed(ContainerId id);
  void EraseContainer(ContainerId id);
  // Has no effect for an unknown container.
  void AddLiveBytes(ContainerId id, int64_t delta);
  uint64_t GetLiveBytes(ContainerId id) const;
  // False if the container is unknown or on a failed disk.
  bool IsAvailable(ContainerId id) const;
  // Also false if the container ends before the copy, as one from a backup can.
  bool ContainsCopy(const ChunkLocation& location) const;
  std::vector<ContainerSummary> ListContainers() const;
  // Empty for an unknown container.
  std::string GetPath(ContainerId id) const;

  // These fail with kNotFound for an unknown container. They still try a failed disk.
  Task<Result<std::shared_ptr<File>>> OpenContainer(ContainerId id);
  // Returns the stored bytes. Fails with kCorruption if their checksum differs.
  Task<Result<Buffer>> ReadCopy(ChunkLocation location);
  // The same for several copies. Adjacent ones share one read and one allocation.
  Task<std::vector<Result<Buffer>>> ReadCopies(std::vector<ChunkLocation> locations);
  // Later reads open their files again, and so notice those that have been removed.
  void CloseFiles();

 private:
  struct Container {
    size_t disk_index = 0;
    uint64_t size = 0;
    uint64_t live_bytes = 0;
    uint64_t overhead_bytes = 0;
    bool is_checkpointed = false;
    std::weak_ptr<const void> pin;
    std::shared_ptr<File> file;
  };

  // A draining disk accepts appends only if no active one works.
  bool AcceptsAppends(size_t disk_index) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool HasActiveDisk(std::optional<size_t> excluded_index = {}) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  DiskState DeriveDiskState(size_t disk_index) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  ChunkSpace ComputeSpace(std::optional<size_t> excluded_index) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  uint64_t SumWorkingDiskBytes() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  Task<Result<Buffer>> ReadRange(ContainerId id, uint32_t begin, uint32_t end);
  std::shared_ptr<File> FindOpenFile(ContainerId id) const;
  void CacheOpenFile(ContainerId id, std::shared_ptr<File> file);

  Disk& disk_;
  const uint64_t capacity_bytes_;

  mutable Mutex mutex_;
  std::vector<std::string> directories_ ABSL_GUARDED_BY(mutex_);
  // Never kFailed: a failed disk, like a removed one, has no entry in `disk_spaces_`.
  std::vector<DiskState> disk_states_ ABSL_GUARDED_BY(mutex_);
  std::vector<std::optional<DiskSpace>> disk_spaces_ ABSL_GUARDED_BY(mutex_);
  absl::btree_map<ContainerId, Container> containers_ ABSL_GUARDED_BY(mutex_);
  std::deque<ContainerId> open_files_ ABSL_GUARDED_BY(mutex_);  // Oldest first.
  // The sizes of each disk's containers.
  std::vector<uint64_t> disk_bytes_ ABSL_GUARDED_BY(mutex_);
  uint64_t appended_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  // The first and the last of the appends that have failed in a row.
  std::optional<std::pair<TimePoint, TimePoint>> append_failure_times_ ABSL_GUARDED_BY(mutex_);
  uint64_t store_workspace_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace hivefs
