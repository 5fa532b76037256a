#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "async/semaphore.h"
#include "node/node.h"
#include "node/node_files.h"

namespace hivefs {

// Starts with a slash.
std::string GetDiskRecordName(const NodeOptions& options);

// For a running node, whose first directory has been stamped.
bool IsFirstDiskDetached(Disk& disk, const NodeOptions& options);
// Like ReplaceWholeFile, but fails rather than write below the mount point of a detached disk.
Task<Status> ReplaceFileOnFirstDisk(Disk& disk, const NodeOptions& options, std::string name,
                                    std::string content);

// Holds a node's data directories locked, and stores its DiskRecord and its copy of the shard map.
class DataDirectories {
 public:
  // Creates and stamps the directories that are new. Fails, with no stamp written, if one is in
  // use, has a newer format, or belongs to another pool or node. An I/O error or an unmounted disk
  // is fatal only in the first directory.
  static Task<Result<DataDirectories>> Open(Disk& disk, const NodeOptions& options);

  // NodeOptions::data_directories, with the changes of earlier commands. AddDirectory appends to
  // it, and a directory that is removed while the node runs keeps its index.
  const std::vector<std::string>& paths() const { return options_.data_directories; }
  DiskState GetRecordedState(size_t index) const;
  // Durably records a drain, its cancellation or a removal. A removal also unlocks the directory.
  Task<Status> RecordState(size_t index, DiskState state);
  // Checks, locks, stamps and records the existing directory `path`, which no working disk has.
  // Returns false if it has containers: it then joins `paths` only at the next start.
  Task<Result<bool>> AddDirectory(std::string path);

  // Why a directory must not be used, by its index.
  const std::map<size_t, Status>& errors() const { return errors_; }
  // The directories that have no error and are not removed.
  std::vector<std::string> ListUsablePaths() const;
  // If true, a first replica of a shard that the store lacks has been lost, and is not new.
  bool has_held_replicas() const { return has_held_replicas_; }
  // Makes has_held_replicas true, also for later starts with any one of the directories.
  Task<Status> SaveDiskRecord();

  FeatureLevel stamped_level() const { return stamped_level_; }
  // Durably keeps programs below `level` from starting on the first directory. Lowers no level.
  Task<Status> StampLevel(FeatureLevel level);

  // Returns nullopt if no intact map is stored.
  Task<Result<std::optional<ShardMap>>> LoadShardMap() const;
  // Atomic and durable. It first stamps the map's node level. Calls must not overlap.
  Task<Status> SaveShardMap(ShardMap map);

 private:
  DataDirectories(Disk& disk, NodeOptions options) : disk_(&disk), options_(std::move(options)) {}

  const std::string& GetPath(size_t index) const { return options_.data_directories[index]; }
  DirectoryStamp GetStamp(uint32_t index) const {
    return {options_.seed_map.pool, options_.id, index};
  }
  std::vector<std::string> ListRecordDirectories() const;
  Task<> LoadDiskRecords();
  void ApplyRecordedChanges();
  void FindMountPoint(const std::string& path);
  Task<Status> SaveChange(std::string path, DiskState state);
  // Returns whether the directory has a stamp.
  Task<Result<bool>> LockDirectory(std::string path, uint32_t index);
  Task<Status> CheckUnstampedDirectory(std::string path) const;
  // `names` are the container files in `path`. A node with one container on two disks cannot start.
  Task<Status> CheckContainersAreDistinct(std::string path, std::set<std::string> names) const;
  // Returns `status`, unless the node can run without the directory.
  Status TolerateDiskFailure(size_t index, Status status);

  Disk* disk_;
  NodeOptions options_;
  DiskRecord record_;
  bool has_held_replicas_ = false;
  bool has_first_stamp_ = false;          // An earlier process has stamped the first directory.
  FeatureLevel stamped_level_ = kLevel0;  // Of the first directory.
  std::unique_ptr<Semaphore> record_mutex_ = std::make_unique<Semaphore>(1);
  std::unique_ptr<Semaphore> stamp_mutex_ = std::make_unique<Semaphore>(1);
  std::map<size_t, Status> errors_;
  std::set<size_t> removed_indexes_;
  // By path. The mount points are those of the start, or of AddDirectory.
  std::map<std::string, std::string> mount_points_;
  std::map<std::string, std::shared_ptr<File>> lock_files_;
};

}  // namespace hivefs
