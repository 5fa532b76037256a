#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "async/task.h"
#include "control/control_options.h"
#include "io/environment.h"
#include "rpc/shard_router.h"

namespace hivefs {

struct NodeOptions {
  NodeId id;
  // Any map of the pool that lists this node, such as that of CreateInitialShardMap. Every start
  // may pass the same one, also on an empty or restored disk.
  ShardMap seed_map;
  std::string listen_address;  // Empty selects the node's address in the map.
  // One for each disk. The first also holds the Raft log and the key-value store.
  std::vector<std::string> data_directories;
  // Returns where the filesystem that now contains a directory is mounted. It may be empty.
  std::function<std::string(const std::string&)> find_mount_point;
  // A directory on none of the data disks, for a copy of the DiskRecord. If it is empty, a node
  // whose disks are all missing cannot be told from a new one.
  std::string state_directory;
  uint64_t memory_bytes = kGiB;  // The budget for caches and buffers.
  uint64_t capacity_bytes = 0;   // Limits the chunk bytes on this node; 0 leaves that to the disks.
  // These override the defaults of ChunkStoreOptions.
  std::optional<uint64_t> repair_bytes_per_second;
  std::optional<uint64_t> compaction_bytes_per_second;
  std::optional<Duration> scrub_period;
  std::optional<uint64_t> index_memory_bytes;  // By default a part of memory_bytes.
  ControlOptions control;

  std::string GetSpillDirectory() const { return data_directories.front() + "/spill"; }
};

// The environment of a node calls this in ExitWithError, on any thread. Returns true if `error` is
// damage to the store, and the next start will rebuild it.
bool PrepareStoreRebuild(Disk& disk, const NodeOptions& options, const Status& error);

// One hive node, used on the main loop. Destroying it equals a crash, and requires that no other
// loop is running.
class Node {
 public:
  // Returns once the node listens, without waiting for any peer.
  static Task<Result<std::unique_ptr<Node>>> Start(Environment& environment, NodeOptions options);
  virtual ~Node() = default;

  virtual ShardRouter& GetRouter() = 0;
  // Acts as BootstrapRequest. Returns at once if the node is the only voter of no new shard.
  virtual Task<> BootstrapShards() = 0;
  // Marks this node as stopping and transfers its leaderships, so that its exit causes no replica
  // move and no election. Returns within about 3 s, also without a quorum.
  virtual Task<> PrepareStop() = 0;
};

}  // namespace hivefs
