#include "cli/node_run_command.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <thread>

#include "async/task_scope.h"
#include "cli/http_server.h"
#include "cli/options.h"
#include "cli/process.h"
#include "config/machine.h"
#include "config/paths.h"
#include "io/credentials.h"
#include "io/posix_file.h"
#include "io/tcp_socket.h"
#include "node/authority_record.h"
#include "node/data_directories.h"
#include "node/node.h"
#include "node/node_files.h"

namespace hivefs {
namespace {

// Keeps the process id, so it needs no service manager. Returns only on failure.
void RestartProcess(const std::string& config_path) {
  std::error_code error;
  const std::string program = std::filesystem::read_symlink("/proc/self/exe", error);
  execl(program.c_str(), program.c_str(), "node", "run", "--config", config_path.c_str(), nullptr);
}

// A manual run with the configuration of hivefs-node.service must find that unit's records. If the
// unit has none, those that a manual run of 0.2.0 left beside the configuration still apply.
std::string SelectNodeStateDirectory(const std::string& config_path, const NodeOptions& options) {
  constexpr const char* kUnitStateDirectory = "/var/lib/hivefs-node";
  if (const char* directory = secure_getenv("STATE_DIRECTORY")) return directory;
  std::string config_directory = std::filesystem::absolute(config_path).parent_path();
  if (const std::string name = GetDiskRecordName(options);
      PathExists(config_directory + name) && !PathExists(kUnitStateDirectory + name)) {
    return config_directory;
  }
  if (std::error_code error;
      std::filesystem::equivalent(config_path, "/etc/hivefs/node.toml", error) &&
      (PathExists(kUnitStateDirectory) || CreateLocalDirectories(kUnitStateDirectory).ok())) {
    return kUnitStateDirectory;
  }
  return config_directory;
}

Result<NodeOptions> CreateNodeOptions(const Config& config) {
  if (!config.node) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "{} has no [node] table; use the node.toml that `hivefs init` wrote",
                     config.path);
  }
  const NodeConfig& node = *config.node;
  const Result<ShardMap> map =
      DecodeShardMapFile(HIVEFS_TRY(ReadFileContents(node.shard_map_path)));
  HIVEFS_TRY(map.status().WithContext(node.shard_map_path));
  NodeOptions options{.id = node.id,
                      .seed_map = *map,
                      .listen_address = node.listen_address,
                      .data_directories = node.data_directories,
                      .memory_bytes = node.memory_bytes.value_or(
                          std::clamp(GetMemoryShare(1), 128 * kMiB, 8 * kGiB)),
                      .capacity_bytes = node.capacity_bytes.value_or(0),
                      .repair_bytes_per_second = node.repair_bytes_per_second,
                      .compaction_bytes_per_second = node.compaction_bytes_per_second,
                      .scrub_period = node.scrub_period};
  options.find_mount_point = FindMountPoint;
  options.state_directory = SelectNodeStateDirectory(config.path, options);
  if (node.gc_interval) options.control.gc_interval = *node.gc_interval;
  if (node.dead_node_timeout) options.control.dead_node_timeout = *node.dead_node_timeout;
  if (node.planned_stop_timeout) options.control.planned_stop_timeout = *node.planned_stop_timeout;
  if (node.shard_split_bytes) options.control.shard_split_bytes = *node.shard_split_bytes;
  return options;
}

// Two processes with one id would break consensus, so the id must be that of the credential.
Result<NodeInfo> IdentifyNode(const Config& config, const NodeOptions& options,
                              const Identity& identity) {
  const NodeInfo* node = options.seed_map.FindNode(options.id);
  if (node != nullptr && identity.role == Role::kNode && identity.name == node->name) return *node;
  return MakeError(
      ErrorCode::kPermissionDenied,
      "{} is the credential of {} {}, not of the node with id {}; correct `credential` or "
      "`node.id` in {}",
      config.credential_path, GetRoleName(identity.role), identity.name, options.id, config.path);
}

Task<Status> ServeUntilStopSignal(LinuxEnvironment& environment, const Config& config) {
  NodeOptions options = HIVEFS_CO_TRY(CreateNodeOptions(config));
  const CredentialInfo credential = HIVEFS_CO_TRY(InspectCredentialFile(config.credential_path));
  const NodeInfo info = HIVEFS_CO_TRY(IdentifyNode(config, options, credential.identity));
  Disk& disk = environment.GetDisk();
  HIVEFS_CO_TRY((co_await CheckRecordedAuthority(disk, options, credential.authority_digest))
                    .WithContext("credential " + config.credential_path));
  if (options.listen_address.empty()) options.listen_address = SelectListenAddress(info.address);
  environment.SetExitHandler([&environment, options, path = config.path](const Status& error) {
    if (PrepareStoreRebuild(environment.GetDisk(), options, error)) RestartProcess(path);
  });
  const auto node = HIVEFS_CO_TRY(co_await Node::Start(environment, options));
  TaskScope scope;
  scope.Spawn(RecordAuthority(disk, options, node->GetRouter(), config.credential_path,
                              credential.authority_digest));
  const auto http_server = StartNodeHttpServer(config, node->GetRouter(), info);
  if (!http_server.ok()) spdlog::warn("{}; running without it", http_server.status().message());
  const Future<int> stop_signal = environment.WaitForStopSignal();
  spdlog::info("{} (hivefs {}) is serving at {}", info.name, HIVEFS_VERSION, info.address);
  NotifyReady();

  const int signal_number = co_await stop_signal;
  spdlog::info("stopping on signal {}", signal_number);
  co_await node->PrepareStop();
  // All acknowledged state is durable, and every start recovers as from a crash.
  _exit(0);
}

Status RunNode(const std::string& config_path) {
  Config config = HIVEFS_TRY(LoadConfig(config_path));
  const uint32_t half_core_count = std::thread::hardware_concurrency() / 2;
  if (!config.event_loop_count) config.event_loop_count = std::clamp(half_core_count, 1U, 16U);
  if (!config.worker_thread_count)
    config.worker_thread_count = std::clamp(half_core_count, 2U, 16U);
  umask(S_IRWXG | S_IRWXO);
  EnableHugePages();
  RetainFreedMemory();
  const size_t network_loop_count = *config.event_loop_count > 1 ? 2 * *config.event_loop_count : 0;
  return RunInEnvironment(
      config,
      [&](LinuxEnvironment& environment) { return ServeUntilStopSignal(environment, config); },
      network_loop_count);
}

}  // namespace

void AddNodeRunCommand(CLI::App& node_command) {
  const auto config_path = std::make_shared<std::string>();
  CLI::App& command = AddCommand(node_command, "run", "Run a hive node in the foreground",
                                 "--config /etc/hivefs/node.toml");
  AddConfigOption(command, *config_path, "node.toml");
  SetAction(command, [config_path] { return RunNode(*config_path); });
}

}  // namespace hivefs
