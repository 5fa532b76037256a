#include "cluster/cluster_setup.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <thread>

#include "admin/bootstrap.h"
#include "admin/erasure_code.h"
#include "admin/pool_directory.h"
#include "cluster/daemon_process.h"
#include "config/machine.h"
#include "config/paths.h"
#include "control/pool_layout.h"
#include "io/posix_file.h"
#include "node/node_files.h"
#include "protocol/chunk_layout.h"

namespace hivefs {
namespace {

constexpr uint32_t kDefaultNodeCount = 3;
constexpr uint32_t kDefaultHostCount = 2;
constexpr uint32_t kDefaultReplicaCount = 3;
// Each cluster listens on a random loopback address of its own, below the ephemeral port range, so
// its ports stay free while it is down (journal/decisions/052-local-cluster.md).
constexpr uint32_t kFirstNodePort = 17400;
constexpr uint32_t kFirstNodeHttpPort = 19400;
constexpr uint32_t kFirstHostHttpPort = 21400;
// With more hosts than this, they share the machine instead of using the production defaults.
constexpr uint32_t kMaxFullSizeHostCount = 16;

// What the configuration of every process depends on.
struct ClusterShape {
  std::string directory;
  std::string ip_address;
  uint32_t node_count = 0;
  uint32_t host_count = 0;
  ClusterOptions options;

  ClusterTarget GetTarget(TargetKind kind, uint32_t index) const {
    return {directory, kind, index};
  }
  std::string GetAddress(uint32_t port) const { return fmt::format("{}:{}", ip_address, port); }
};

std::string DeriveLoopbackAddress(PoolId pool) {
  return fmt::format("127.{}.{}.{}", 1 + (pool.value % 254), (pool.value >> 16) % 256,
                     1 + ((pool.value >> 32) % 254));
}

template <typename Value>
void OverrideSetting(std::optional<Value>& setting, const std::optional<Value>& option) {
  if (option) setting = option;
}

Config ApplyOptions(Config config, const ClusterShape& shape, const ClusterTarget& target) {
  const ClusterOptions& options = shape.options;
  if (options.enable_fault_injection) config.fault_directory = target.GetFaultDirectory();
  if (options.enable_http) {
    config.http_address = shape.GetAddress(
        (target.IsHost() ? kFirstHostHttpPort : kFirstNodeHttpPort) + target.index);
  }
  if (config.node) {
    OverrideSetting(config.node->capacity_bytes, options.node_capacity_bytes);
    OverrideSetting(config.node->gc_interval, options.gc_interval);
    OverrideSetting(config.node->dead_node_timeout, options.dead_node_timeout);
  } else {
    OverrideSetting(config.mount.journal_bytes, options.journal_bytes);
    OverrideSetting(config.mount.write_wait, options.write_wait);
  }
  return config;
}

NodeInfo DescribeNode(const ClusterShape& shape, uint32_t index) {
  const uint32_t rack_count = shape.options.rack_count;
  return {.id = NodeId{index + 1},
          .name = shape.GetTarget(TargetKind::kNode, index).GetName(),
          .address = shape.GetAddress(kFirstNodePort + index),
          .rack = rack_count == 0 ? "" : fmt::format("rack-{}", index % rack_count)};
}

// A new process starts from the settings of the first one of its kind.
Config LoadTemplateConfig(const ClusterShape& shape, TargetKind kind) {
  Result<Config> config = LoadConfig(shape.GetTarget(kind, 0).GetConfigPath());
  return config.ok() ? Config{.node = config->node, .mount = config->mount} : Config{};
}

Status CreateNodeFiles(const Config& admin, const ClusterShape& shape, const ShardMap& map,
                       NodeId id, uint32_t index) {
  const ClusterTarget target = shape.GetTarget(TargetKind::kNode, index);
  NodeConfig node = LoadTemplateConfig(shape, target.kind).node.value_or(NodeConfig{});
  node.memory_bytes = std::clamp(GetMemoryShare(shape.node_count), 128 * kMiB, kGiB);
  node.data_directories.clear();
  for (uint32_t disk = 0; disk < shape.options.disk_count; ++disk) {
    node.data_directories.push_back(fmt::format("{}/disk-{}", target.GetStateDirectory(), disk));
  }
  if (node.data_directories.empty()) node.data_directories = {target.GetStateDirectory()};
  const uint32_t core_share = std::thread::hardware_concurrency() / shape.node_count;
  const Config config{.event_loop_count = std::clamp(core_share, 1U, 6U),
                      .worker_thread_count = std::clamp(core_share, 2U, 8U),
                      .node = node};
  return WriteNodeFiles(admin, map, id, ApplyOptions(config, shape, target),
                        GetParentPath(admin.path))
      .status();
}

Status CreateHostFiles(const Config& admin, const ClusterShape& shape, uint32_t index) {
  const ClusterTarget target = shape.GetTarget(TargetKind::kHost, index);
  Config config = LoadTemplateConfig(shape, target.kind);
  config.mount.journal_path = target.GetStateDirectory() + "/journal";
  if (shape.host_count > kMaxFullSizeHostCount) {
    config.event_loop_count = 1;
    config.worker_thread_count =
        std::clamp(2 * std::thread::hardware_concurrency() / shape.host_count, 1U, 4U);
    config.mount.memory_bytes =
        std::clamp(GetMemoryShare(2 * shape.host_count), 16 * kMiB, 128 * kMiB);
  }
  return WriteHostFiles(admin, target.GetName(), Role::kHost, ApplyOptions(config, shape, target),
                        GetParentPath(admin.path))
      .status();
}

Status CreatePool(const std::string& directory, const ClusterOptions& options) {
  const uint32_t node_count = options.node_count.value_or(kDefaultNodeCount);
  PoolLayout layout{
      .pool = GeneratePoolId(),
      .replica_count = options.replica_count.value_or(std::min(kDefaultReplicaCount, node_count)),
      .metadata_shard_count = options.metadata_shard_count,
      .chunk_shard_count = options.chunk_shard_count,
      .mean_chunk_size = options.mean_chunk_size};
  const ClusterShape shape{.directory = GetAbsolutePath(directory),
                           .ip_address = DeriveLoopbackAddress(layout.pool),
                           .node_count = node_count,
                           .options = options};
  for (uint32_t index = 0; index < node_count; ++index) {
    layout.nodes.push_back(DescribeNode(shape, index));
  }
  if (options.erasure_code) HIVEFS_TRY(SelectErasureCode(*options.erasure_code, layout));
  const ShardMap map = HIVEFS_TRY(CreateInitialShardMap(layout));
  const Config admin = HIVEFS_TRY(CreateAdminCredentials(directory, map));
  for (uint32_t index = 0; index < node_count; ++index) {
    HIVEFS_TRY(CreateNodeFiles(admin, shape, map, map.nodes[index].id, index));
  }
  HIVEFS_TRY(CreateBootstrapPermit(admin, map));
  return SaveConfig(admin);
}

std::string GetRackCountPath(const std::string& directory) { return directory + "/rack-count"; }

// Returns 0 if none is saved.
Result<uint32_t> LoadRackCount(const std::string& directory) {
  const std::string path = GetRackCountPath(directory);
  uint32_t rack_count = 0;
  if (PathExists(path) && !absl::SimpleAtoi(HIVEFS_TRY(ReadFileContents(path)), &rack_count)) {
    return MakeError(ErrorCode::kCorruption, "{} does not contain a number; pass --racks", path);
  }
  return rack_count;
}

// Combines `options` with the existing configuration, and refuses a change that would lose data.
Result<ClusterShape> LoadShape(const std::string& directory, const ClusterOptions& options) {
  const ClusterTargets targets = HIVEFS_TRY(ListClusterTargets(directory));
  const auto node_count = static_cast<uint32_t>(FilterTargets(targets, TargetKind::kNode).size());
  if (node_count == 0) {
    return MakeError(ErrorCode::kFailedPrecondition,
                     "{} holds a pool that is not a local cluster; choose another directory",
                     directory);
  }
  if (options.node_count && options.node_count < node_count) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "--nodes cannot shrink this cluster of {} nodes; use `hivefs node remove`",
                     node_count);
  }
  const Config config = HIVEFS_TRY(LoadConfig(targets.front().GetConfigPath()));
  const std::string map_path = config.node.value_or(NodeConfig{}).shard_map_path;
  const ShardMap map = HIVEFS_TRY(DecodeShardMapFile(HIVEFS_TRY(ReadFileContents(map_path))));
  if (options.erasure_code
          ? HIVEFS_TRY(ParseErasureCode(*options.erasure_code)) != GetErasureCode(map)
          : options.replica_count && map.erasure_code) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "this cluster was created with {}, which cannot change",
                     DescribeRedundancy(map));
  }
  if (options.replica_count && options.replica_count != map.replica_count) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "this cluster was created with --replicas {}, which cannot change",
                     map.replica_count);
  }
  if (options.mean_chunk_size && options.mean_chunk_size != map.chunking.mean_size) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "this cluster was created with --chunk-size {}, which cannot change",
                     map.chunking.mean_size);
  }
  ClusterShape shape{.directory = GetAbsolutePath(directory),
                     .ip_address = DeriveLoopbackAddress(map.pool),
                     .node_count = options.node_count.value_or(node_count),
                     .host_count = options.host_count.value_or(0),
                     .options = options};
  shape.options.enable_fault_injection |= !config.fault_directory.empty();
  if (options.rack_count == 0) shape.options.rack_count = HIVEFS_TRY(LoadRackCount(directory));
  return shape;
}

}  // namespace

Result<std::vector<NodeInfo>> ConfigureCluster(const std::string& directory,
                                               const ClusterOptions& options) {
  const bool is_new = !PathExists(GetAdminConfigPath(directory));
  if (is_new) HIVEFS_TRY(CreatePool(directory, options));
  ClusterShape shape = HIVEFS_TRY(LoadShape(directory, options));
  if (is_new) shape.host_count = options.host_count.value_or(kDefaultHostCount);
  if (options.rack_count != 0) {
    HIVEFS_TRY(
        ReplaceFileContents(GetRackCountPath(directory), fmt::format("{}\n", options.rack_count)));
  }

  const Config admin = HIVEFS_TRY(LoadConfig(GetAdminConfigPath(directory)));
  for (const ClusterTarget& target : HIVEFS_TRY(ListClusterTargets(directory))) {
    const Config config = HIVEFS_TRY(LoadConfig(target.GetConfigPath()));
    const Config updated_config = ApplyOptions(config, shape, target);
    if (updated_config == config) continue;
    if (DaemonProcess::Find(target.GetPidPath())) {
      return MakeError(ErrorCode::kFailedPrecondition,
                       "the options change the configuration of {}, which is running; run `hivefs "
                       "cluster down {}` first",
                       target.GetName(), directory);
    }
    HIVEFS_TRY(SaveConfig(updated_config, GetParentPath(admin.path)));
  }
  for (uint32_t index = 0; index < shape.host_count; ++index) {
    if (PathExists(shape.GetTarget(TargetKind::kHost, index).GetConfigPath())) continue;
    HIVEFS_TRY(CreateHostFiles(admin, shape, index));
  }
  std::vector<NodeInfo> added_nodes;
  for (uint32_t index = 0; index < options.node_count.value_or(0); ++index) {
    if (PathExists(shape.GetTarget(TargetKind::kNode, index).GetConfigPath())) continue;
    added_nodes.push_back(DescribeNode(shape, index));
  }
  return added_nodes;
}

Status ConfigureAddedNode(const std::string& directory, const ClusterOptions& options,
                          const ShardMap& map, const std::string& name) {
  const Config admin = HIVEFS_TRY(LoadConfig(GetAdminConfigPath(directory)));
  const auto index = static_cast<uint32_t>(std::stoul(name.substr(name.find('-') + 1)));
  return CreateNodeFiles(admin, HIVEFS_TRY(LoadShape(directory, options)), map,
                         HIVEFS_TRY(map.GetNodeByName(name))->id, index);
}

}  // namespace hivefs
