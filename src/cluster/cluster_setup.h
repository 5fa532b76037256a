#pragma once

#include <optional>
#include <string>

#include "base/units.h"
#include "cluster/target.h"
#include "config/config.h"
#include "protocol/shard_map.h"

namespace hivefs {

inline constexpr uint32_t kMaxClusterHostCount = 4096;

// An unset field keeps the value of an existing cluster, or else selects the default.
struct ClusterOptions {
  std::optional<uint32_t> node_count;
  std::optional<uint32_t> host_count;
  std::optional<uint32_t> replica_count;
  std::optional<std::string> erasure_code;
  std::optional<uint64_t> mean_chunk_size;
  std::optional<uint64_t> journal_bytes;
  std::optional<Duration> write_wait;
  std::optional<uint64_t> node_capacity_bytes;
  std::optional<Duration> gc_interval;
  std::optional<Duration> dead_node_timeout;
  bool enable_fault_injection = false;
  bool enable_http = false;
  // These apply only when the pool or a node is created; 0 selects the default.
  uint32_t rack_count = 0;
  uint32_t disk_count = 0;
  uint32_t metadata_shard_count = 0;
  uint32_t chunk_shard_count = 0;
};

// Creates the configuration files of a local cluster, or applies `options` to the existing ones and
// adds hosts. Returns the nodes that the caller must add to the running pool.
Result<std::vector<NodeInfo>> ConfigureCluster(const std::string& directory,
                                               const ClusterOptions& options);

// Creates the files of a node from ConfigureCluster, once `map` lists it.
Status ConfigureAddedNode(const std::string& directory, const ClusterOptions& options,
                          const ShardMap& map, const std::string& name);

}  // namespace hivefs
