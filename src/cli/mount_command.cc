#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <filesystem>
#include <thread>

#include "admin/pool_directory.h"
#include "async/wait.h"
#include "cli/command.h"
#include "cli/http_server.h"
#include "cli/options.h"
#include "cli/process.h"
#include "config/quantity.h"
#include "fuse/caller/mount_requirements.h"
#include "fuse/mount/exit_watchdog.h"
#include "fuse/mount/fuse_mount.h"
#include "fuse/mount/mount_control.h"
#include "fuse/mount/position_probe.h"
#include "io/credentials.h"
#include "io/posix_file.h"
#include "io/scheduler_slice.h"

namespace hivefs {
namespace {

constexpr Duration kDefaultStopTimeout = 20s;

struct MountArguments {
  std::string config_path;
  std::string journal_path;
  std::optional<uint64_t> journal_bytes;
  std::optional<uint64_t> memory_bytes;
  std::optional<Duration> write_wait;
  std::optional<Duration> stop_timeout;
  std::optional<Duration> connect_timeout;
  std::string log_path;
  std::vector<std::string> mount_options;
  bool read_only = false;
  bool remount = false;
  bool foreground = false;
  bool no_polling = false;
  FuseMountOptions fuse;
};

// Applies one word of `-o`, as mount(8) passes it from fstab.
Status ApplyMountOption(const std::string& option, MountArguments& arguments) {
  // Options of mount(8) itself, of access times, which reads never change, and those that a remount
  // copies from /proc/mounts.
  const std::set<std::string> ignored_flags = absl::StrSplit(
      "defaults auto noauto nofail _netdev user users nouser owner group comment silent loud atime "
      "noatime relatime norelatime diratime nodiratime strictatime nostrictatime lazytime "
      "nolazytime user_id group_id default_permissions allow_other",
      ' ');
  const auto [key, value] =
      std::pair<std::string, std::string>(absl::StrSplit(option, absl::MaxSplits('=', 1)));
  if (key == "config") {
    arguments.config_path = value;
  } else if (key == "journal") {
    arguments.journal_path = value;
  } else if (key == "log-file") {
    arguments.log_path = value;
  } else if (key == "journal-size") {
    arguments.journal_bytes = HIVEFS_TRY(ParseSize(value));
  } else if (key == "memory") {
    arguments.memory_bytes = HIVEFS_TRY(ParseSize(value));
  } else if (key == "write-wait") {
    arguments.write_wait = HIVEFS_TRY(ParseDuration(value));
  } else if (key == "stop-timeout") {
    arguments.stop_timeout = HIVEFS_TRY(ParseDuration(value));
  } else if (key == "connect-timeout") {
    arguments.connect_timeout = HIVEFS_TRY(ParseDuration(value));
  } else if (key == "no-polling" || key == "read-only" || key == "foreground") {
    bool& flag = key == "no-polling"  ? arguments.no_polling
                 : key == "read-only" ? arguments.read_only
                                      : arguments.foreground;
    flag = true;
    if (option != key && !absl::SimpleAtob(value, &flag)) {
      return {ErrorCode::kInvalidArgument, "expected true or false"};
    }
  } else if (option == "remount") {
    arguments.remount = true;
  } else if (key == "source") {
    arguments.fuse.kernel_options.SetSource(value);
  } else if (!arguments.fuse.kernel_options.SetFlag(option) && !key.empty() &&
             !ignored_flags.contains(key) && !key.starts_with("x-")) {
    return {ErrorCode::kInvalidArgument, "unknown option; see `hivefs mount --help`"};
  }
  return {};
}

// The command line overrides the [mount] table, which overrides the defaults.
Result<FilesystemOptions> BuildFilesystemOptions(const MountArguments& arguments,
                                                 const Config& config) {
  const Identity identity = HIVEFS_TRY(InspectCredentialFile(config.credential_path)).identity;
  if (identity.role != Role::kHost && identity.role != Role::kReadOnlyHost) {
    return MakeError(ErrorCode::kPermissionDenied,
                     "credential {} has the role {}; mount with a host's configuration, which "
                     "`hivefs host add` creates",
                     config.credential_path, GetRoleName(identity.role));
  }
  FilesystemOptions options{.node_addresses = config.node_addresses,
                            .last_node_ids = HIVEFS_TRY(LoadLastNodeIds(config)),
                            .detects_journal_copies = true,
                            .stop_timeout = arguments.stop_timeout.value_or(kDefaultStopTimeout)};
  std::string path =
      arguments.journal_path.empty() ? config.mount.journal_path : arguments.journal_path;
  if (path.empty()) path = fmt::format("/var/lib/hivefs/{}.journal", identity.name);
  std::error_code error;
  // The journal is renamed to its path, and only an existing target has a canonical one.
  if (std::filesystem::is_symlink(path, error) && !std::filesystem::exists(path, error)) {
    HIVEFS_TRY(OpenDescriptor(path, O_WRONLY | O_CREAT)
                   .status()
                   .WithContext("the target of the journal's symlink"));
  }
  options.journal_path = std::filesystem::weakly_canonical(std::filesystem::absolute(path), error);
  if (error) return Status::FromErrno(error.value(), "journal " + path);
  if (std::filesystem::is_other(options.journal_path, error)) {
    return MakeError(ErrorCode::kInvalidArgument, "journal {} is not a regular file", path);
  }
  options.journal_size =
      arguments.journal_bytes.value_or(config.mount.journal_bytes.value_or(options.journal_size));
  options.memory_bytes =
      arguments.memory_bytes.value_or(config.mount.memory_bytes.value_or(options.memory_bytes));
  if (options.memory_bytes < kMinMountMemoryBytes) {
    return MakeError(ErrorCode::kInvalidArgument, "--memory is {} bytes; expected at least {}",
                     options.memory_bytes, FormatSize(kMinMountMemoryBytes));
  }
  options.write_wait =
      arguments.write_wait.value_or(config.mount.write_wait.value_or(options.write_wait));
  options.connect_timeout = arguments.connect_timeout.value_or(options.connect_timeout);
  options.read_only = arguments.read_only || arguments.fuse.kernel_options.IsReadOnly() ||
                      identity.role == Role::kReadOnlyHost;
  return options;
}

// Returns the result of `future`, or nullopt at SIGTERM or SIGINT.
template <typename Value>
Task<std::optional<Value>> AwaitUnlessSignalled(LinuxEnvironment& environment,
                                                Future<Value> future) {
  const Promise<std::optional<Value>> outcome;
  TaskScope scope;
  scope.Spawn([&]() -> Task<> { outcome.SetValue(co_await future); });
  scope.Spawn([&]() -> Task<> {
    co_await environment.WaitForStopSignal();
    outcome.SetValue(std::nullopt);
  });
  co_return co_await outcome.GetFuture();
}

// After umount(8) returns, the previous process holds the journal while it drains.
Task<Result<std::unique_ptr<Filesystem>>> StartFilesystem(Environment& environment,
                                                          const FilesystemOptions& options) {
  constexpr Duration kTimeout = kDefaultStopTimeout + 4s;
  const TimePoint deadline = GetTime() + kTimeout;
  for (int attempt = 0;; ++attempt) {
    auto filesystem = co_await Filesystem::Start(environment, options);
    if (filesystem.status().code() != ErrorCode::kBusy || GetTime() >= deadline)
      co_return filesystem;
    if (attempt == 10) {
      spdlog::warn("waiting up to {} s for the process that uses journal {}", kTimeout / 1s,
                   options.journal_path);
    }
    co_await SleepFor(200ms);
  }
}

Task<Status> ServeMount(LinuxEnvironment& environment, const MountArguments& arguments,
                        const Config& config, const FilesystemOptions& options,
                        const ExitWatchdog& watchdog) {
  const auto filesystem = HIVEFS_CO_TRY(co_await StartFilesystem(environment, options));
  FuseMount mount(environment, *filesystem, arguments.fuse);
  HIVEFS_CO_TRY(co_await mount.Mount(watchdog));
  spdlog::info("mounted at {} with journal {}", arguments.fuse.mount_point, options.journal_path);

  const auto http_server = StartHostHttpServer(config, [&] { return filesystem->GetHostStatus(); });
  if (!http_server.ok())
    spdlog::warn("metrics are unavailable: {}", http_server.status().message());

  TaskScope scope;
  co_await AwaitUnlessSignalled(environment, scope.Submit([&] {
    NotifyReady();  // Only now does a signal no longer end the process.
    return mount.WaitUntilDisconnected();
  }));
  co_await mount.Unmount();
  const auto outcome = co_await AwaitFor(
      arguments.stop_timeout.value_or(kDefaultStopTimeout),
      AwaitUnlessSignalled(environment, scope.Submit([&] { return filesystem->Shutdown(); })));
  const Status status =
      outcome.value_or(std::nullopt)
          .value_or(Status(ErrorCode::kTimeout, "the hive did not answer in time"));
  if (status.ok()) {
    if (filesystem->GetHostStatus().has_unreported_loss) {
      spdlog::error(
          "unmounted with an empty journal, but some changes could not be committed; see "
          "/lost+found");
    } else {
      spdlog::info("unmounted; all changes are committed");
    }
    co_return status;
  }
  co_return MakeError(
      status.code(),
      "unmounted with {} pending ({}); mount again with journal {} to commit them and "
      "release this host's files",
      FormatBacklog(filesystem->GetHostStatus()), status.message(), options.journal_path);
}

Status ChangeMountFlags(const FuseMountOptions& options) {
  const HostStatus status = HIVEFS_TRY(QueryMountStatus(options.mount_point));
  if (status.is_read_only && !options.kernel_options.IsReadOnly()) {
    return MakeError(ErrorCode::kFailedPrecondition,
                     "{} was mounted read-only; unmount it and mount it again for writing",
                     options.mount_point);
  }
  return options.kernel_options.Remount(options.mount_point);
}

Status RunMount(MountArguments& arguments) {
  for (const std::string& option : arguments.mount_options) {
    HIVEFS_TRY(ApplyMountOption(option, arguments).WithContext("-o " + option));
  }
  if (arguments.remount) return ChangeMountFlags(arguments.fuse);
  HIVEFS_TRY(CheckMountRequirements());
  Config config = HIVEFS_TRY(LoadConfig(arguments.config_path));
  const FilesystemOptions options = HIVEFS_TRY(BuildFilesystemOptions(arguments, config));
  const MountPoint mount_point = HIVEFS_TRY(PrepareMountPoint(arguments.fuse.mount_point));
  arguments.fuse.mount_point = mount_point.path;
  arguments.fuse.dead_device = mount_point.dead_device;
  if (options.read_only) arguments.fuse.kernel_options.SetFlag("ro");
  arguments.fuse.allows_polling = !arguments.no_polling;
  arguments.fuse.max_unanswered_write_bytes = std::max(options.memory_bytes / 4, 16 * kMiB);
  arguments.fuse.spill_directory = "/var/tmp";

  if (options.memory_bytes >= 64 * kMiB) EnableHugePages();
  // A host with little memory gets few threads too.
  const uint64_t parallelism =
      std::min<uint64_t>(std::thread::hardware_concurrency(), options.memory_bytes / (48 * kMiB));
  arguments.fuse.prefetches_pages = options.memory_bytes >= 256 * kMiB;
  if (!config.worker_thread_count)
    config.worker_thread_count = std::clamp<uint64_t>(parallelism, 2, 16);
  if (!config.event_loop_count)
    config.event_loop_count = std::clamp<uint64_t>(parallelism / 2, 1, 4);

  if (!arguments.foreground) {
    std::error_code error;  // Daemonize reports a directory that is still missing.
    std::filesystem::create_directories(std::filesystem::path(options.journal_path).parent_path(),
                                        error);
    HIVEFS_TRY(
        Daemonize(arguments.log_path.empty() ? options.journal_path + ".log" : arguments.log_path));
  }
  arguments.fuse.position_advance = ProbePositionAdvance();
  RequestShortSchedulerSlice();
  const ExitWatchdog watchdog;
  return RunInEnvironment(config, [&](LinuxEnvironment& environment) {
    return ServeMount(environment, arguments, config, options, watchdog);
  });
}

const CommandRegistration kMountCommand([](CLI::App& program) {
  const auto arguments = std::make_shared<MountArguments>();
  CLI::App& command = AddCommand(program, "mount", "Mount the pool on this host",
                                 "/mnt/hive --config render-01.toml --journal /cache/journal");
  command.add_option("MOUNTPOINT", arguments->fuse.mount_point, "An existing directory")
      ->required();
  AddConfigOption(command, arguments->config_path, "host.toml");
  command.add_option("--journal", arguments->journal_path,
                     "The journal file on a local disk (default: /var/lib/hivefs/HOST.journal)");
  AddSizeOption(command, "--journal-size", arguments->journal_bytes,
                "The journal's size (default: 900MiB)");
  AddSizeOption(command, "--memory", arguments->memory_bytes,
                "Memory for caches and buffers (default: 384MiB)");
  AddDurationOption(command, "--write-wait", arguments->write_wait,
                    "How long a writer waits for a file that another host owns (default: 30s)");
  AddDurationOption(command, "--connect-timeout", arguments->connect_timeout,
                    "How long to wait for the first node to answer (default: 10s)");
  AddDurationOption(command, "--stop-timeout", arguments->stop_timeout,
                    "How long to drain the journal after SIGTERM or umount (default: 20s)");
  command.add_flag("--read-only", arguments->read_only, "Refuse all changes");
  command.add_flag("--no-polling", arguments->no_polling,
                   "Do not poll for the next request; saves CPU time and adds latency");
  command.add_flag("-f,--foreground", arguments->foreground,
                   "Stay in the foreground, and log to stderr");
  command.add_option("--log-file", arguments->log_path,
                     "The log file of the daemon (default: JOURNAL.log)");
  command
      .add_option(
          "-o", arguments->mount_options,
          "Options as in fstab: ro, suid, dev, noexec, sync, and the options above as NAME=VALUE")
      ->delimiter(',')
      ->allow_extra_args(false);
  SetAction(command, [arguments] { return RunMount(*arguments); });
});

}  // namespace
}  // namespace hivefs
