#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <CLI/CLI.hpp>
#include <filesystem>

#include "admin/bootstrap.h"
#include "admin/formatting.h"
#include "admin/node_addition.h"
#include "admin/pool_directory.h"
#include "admin/pool_status.h"
#include "cli/cluster_fault_commands.h"
#include "cli/options.h"
#include "cli/process.h"
#include "cluster/cluster_setup.h"
#include "cluster/daemon_process.h"
#include "cluster/process_control.h"
#include "config/paths.h"
#include "control/pool_layout.h"
#include "fuse/caller/mount_requirements.h"
#include "protocol/control.h"

namespace hivefs {
namespace {

constexpr Duration kPoolStartTimeout = 120s;

// Bootstraps a new pool, adds `nodes`, and waits until the pool is available.
Status StartPool(const std::string& directory, const ClusterOptions& options,
                 const std::vector<NodeInfo>& nodes) {
  const Config admin = HIVEFS_TRY(LoadConfig(GetAdminConfigPath(directory)));
  return RunWithPool(
      admin.path,
      [&](Environment&, ShardRouter& router) -> Task<Status> {
        if (HasBootstrapPermit(admin))
          HIVEFS_CO_TRY(co_await BootstrapPool(router, admin, GetTime() + kPoolStartTimeout));
        for (const NodeInfo& node : nodes) {
          const ShardMap map =
              HIVEFS_CO_TRY(co_await AddNodeToPool(router, node, GetTime() + kPoolStartTimeout));
          HIVEFS_CO_TRY(ConfigureAddedNode(directory, options, map, node.name));
        }
        co_return co_await WaitUntilAvailable(router, GetTime() + kPoolStartTimeout);
      },
      kPoolStartTimeout);
}

Status CheckMount(const ClusterTarget& host) {
  struct stat attributes{};
  if (stat(host.GetMountPath().c_str(), &attributes) == 0) return {};
  return Status::FromErrno(errno, host.GetMountPath());
}

Status StartCluster(std::string directory, const ClusterOptions& options) {
  if (options.host_count != 0) HIVEFS_TRY(CheckMountRequirements());
  HIVEFS_TRY(CreateLocalDirectories(directory));
  directory = std::filesystem::canonical(directory);
  const FileDescriptor lock = HIVEFS_TRY(OpenDescriptor(directory, O_RDONLY | O_DIRECTORY));
  if (flock(lock.get(), LOCK_EX) != 0) return Status::FromErrno(errno, directory);

  const std::vector<NodeInfo> added_nodes = HIVEFS_TRY(ConfigureCluster(directory, options));
  ClusterTargets targets = HIVEFS_TRY(ListClusterTargets(directory));
  HIVEFS_TRY(ResumeTargets(targets));
  HIVEFS_TRY(StartTargets(FilterTargets(targets, TargetKind::kNode)));
  HIVEFS_TRY(StartPool(directory, options, added_nodes));
  targets = HIVEFS_TRY(ListClusterTargets(directory));
  HIVEFS_TRY(StartTargets(targets));
  const ClusterTargets hosts = FilterTargets(targets, TargetKind::kHost);
  HIVEFS_TRY(ForEachTarget(hosts, CheckMount));

  fmt::print("{} nodes and {} hosts are running.\n", targets.size() - hosts.size(), hosts.size());
  if (!hosts.empty()) {
    fmt::print("  Mounts: {} to {}\n", hosts.front().GetMountPath(), hosts.back().GetMountPath());
  }
  fmt::print("  Status: hivefs status --config {}\n  Stop:   hivefs cluster down {}\n",
             GetAdminConfigPath(directory), directory);
  return {};
}

void AddUpCommand(CLI::App& cluster) {
  struct Arguments {
    std::string directory;
    ClusterOptions options;
  };
  const auto arguments = std::make_shared<Arguments>();
  ClusterOptions& options = arguments->options;
  CLI::App& command =
      AddCommand(cluster, "up", "Create, restart or enlarge a cluster, and wait for its mounts",
                 "/tmp/hive --nodes 3 --hosts 2");
  command.add_option("DIRECTORY", arguments->directory, "Holds all files and mounts")->required();
  command.add_option("--nodes", options.node_count, "Number of hive nodes (default 3)")
      ->check(CLI::Range(1U, kMaxNodeCount));
  command.add_option("--hosts", options.host_count, "Number of mounted hosts (default 2)")
      ->check(CLI::Range(0U, kMaxClusterHostCount));
  command.add_option("--replicas", options.replica_count,
                     "Copies of each chunk (default 3, or the number of nodes if that is less)");
  AddErasureCodeOption(command, options.erasure_code);
  AddSizeOption(command, "--journal-size", options.journal_bytes,
                "Size of each host's journal (default 900MiB)");
  command.add_flag("--fault-injection", options.enable_fault_injection,
                   "Enable power-cut, partition and disk-fault");
  command.add_flag("--http", options.enable_http,
                   "Serve metrics and the web page, at the addresses that `cluster list` shows");
  command.add_option("--racks", options.rack_count, "Put node N into rack N modulo this number");
  command
      .add_option("--disks", options.disk_count, "Data directories of each new node (default 1)")
      ->check(CLI::Range(1, 64));
  command.add_option("--metadata-shards", options.metadata_shard_count, "As for `hivefs init`");
  command.add_option("--chunk-shards", options.chunk_shard_count, "As for `hivefs init`");
  AddSizeOption(command, "--chunk-size", options.mean_chunk_size, "As for `hivefs init`");
  AddDurationOption(command, "--write-wait", options.write_wait, "Sets mount.write_wait");
  AddSizeOption(command, "--node-capacity", options.node_capacity_bytes, "Sets node.capacity");
  AddDurationOption(command, "--gc-interval", options.gc_interval, "Sets node.gc_interval");
  AddDurationOption(command, "--dead-node-timeout", options.dead_node_timeout,
                    "Sets node.dead_node_timeout");
  SetAction(command,
            [arguments] { return StartCluster(arguments->directory, arguments->options); });
}

void AddDownCommand(CLI::App& cluster) {
  const auto directory = std::make_shared<std::string>();
  CLI::App& command =
      AddCommand(cluster, "down", "Unmount and stop everything, and keep the data", "/tmp/hive");
  command.add_option("DIRECTORY", *directory, "The cluster's directory")->required();
  SetAction(command,
            [directory] { return StopTargets(HIVEFS_TRY(ListClusterTargets(*directory))); });
}

Status PrintTargets(const std::string& directory, bool use_json) {
  JsonValue json = JsonValue::array();
  std::vector<TableRow> rows{{"TARGET", "STATE", "PID", "LOG", "HTTP"}};
  for (const ClusterTarget& target : HIVEFS_TRY(ListClusterTargets(directory))) {
    const auto process = DaemonProcess::Find(target.GetPidPath());
    std::string state = "stopped";
    if (process) state = process->IsPaused() ? "paused" : "running";
    const std::string http_address = HIVEFS_TRY(LoadConfig(target.GetConfigPath())).http_address;
    json.push_back({{"name", target.GetName()},
                    {"state", state},
                    {"pid", process ? JsonValue(process->pid()) : JsonValue()},
                    {"log", target.GetLogPath()},
                    {"http_address", http_address}});
    rows.push_back({target.GetName(), state, process ? std::to_string(process->pid()) : "-",
                    target.GetLogPath(), http_address});
  }
  fmt::print("{}", use_json ? FormatJson({{"targets", json}}) : FormatTable(rows));
  return {};
}

void AddListCommand(CLI::App& cluster) {
  struct Arguments {
    std::string directory;
    bool use_json = false;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = AddCommand(cluster, "list", "Show the state of each process", "/tmp/hive");
  command.add_option("DIRECTORY", arguments->directory, "The cluster's directory")->required();
  AddJsonFlag(command, arguments->use_json);
  SetAction(command,
            [arguments] { return PrintTargets(arguments->directory, arguments->use_json); });
}

void AddClusterCommand(CLI::App& program) {
  CLI::App& cluster =
      AddCommand(program, "cluster", "Run nodes and mounts on this machine", "up /tmp/hive");
  cluster.require_subcommand(1);
  AddUpCommand(cluster);
  AddDownCommand(cluster);
  AddListCommand(cluster);
  AddTargetCommand(cluster, "kill", "Send SIGKILL to the targets", "node-1", KillTargets);
  AddTargetCommand(cluster, "stop", "Stop the targets as `down` does", "node-1", StopTargets);
  AddTargetCommand(cluster, "start", "Start the targets, and wait until they listen or are mounted",
                   "node-1 host-0", StartTargets);
  AddTargetCommand(cluster, "pause", "Send SIGSTOP to the targets", "node-1", PauseTargets);
  AddTargetCommand(cluster, "resume", "Send SIGCONT to the targets", "node-1", ResumeTargets);
  AddClusterFaultCommands(cluster);
}

const CommandRegistration kClusterRegistration(AddClusterCommand);

}  // namespace
}  // namespace hivefs
