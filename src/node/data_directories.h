#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "async/task.h"
#include "io/disk.h"
#include "protocol/shard_map.h"

namespace hivefs {

// Holds a node's data directories locked, and stores its copy of the shard map.
class DataDirectories {
 public:
  // Creates and stamps the directories that are new. Fails if one is in use, has a newer format,
  // or belongs to another pool or node. An I/O error is fatal only in the first directory.
  static Task<Result<DataDirectories>> Open(Disk& disk, std::vector<std::string> paths, PoolId pool,
                                            NodeId node);

  // Returns nullopt if no intact map is stored.
  Task<Result<std::optional<ShardMap>>> LoadShardMap() const;
  // Atomic and durable. Calls must not overlap.
  Task<Status> SaveShardMap(ShardMap map) const;

 private:
  DataDirectories(Disk& disk, std::string first_path)
      : disk_(&disk), first_path_(std::move(first_path)) {}

  Disk* disk_;
  std::string first_path_;
  std::vector<std::shared_ptr<File>> lock_files_;
};

}  // namespace hivefs
