#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <thread>

#include "async/wait.h"
#include "cli/command.h"
#include "cli/http_server.h"
#include "cli/mount_arguments.h"
#include "cli/process.h"
#include "client/snapshots/snapshot_host.h"
#include "fuse/caller/mount_requirements.h"
#include "fuse/mount/exit_watchdog.h"
#include "fuse/mount/mount_control.h"
#include "fuse/mount/position_probe.h"
#include "fuse/snapshots/snapshot_session.h"
#include "io/scheduler_slice.h"

namespace hivefs {
namespace {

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
  constexpr Duration kLateStartDelay = 12s;  // Longer than the default --connect-timeout.
  TaskScope scope;
  scope.Spawn([&]() -> Task<> {
    co_await SleepFor(kLateStartDelay);
    spdlog::warn("not mounted yet: waiting for the nodes {}, or for the journal {}",
                 fmt::join(options.node_addresses, ", "), options.journal_path);
  });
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

// Fails with `timeout_message` after `timeout`, and at SIGTERM or SIGINT. `step` continues in
// `scope`.
template <typename Step>
Task<Status> RunStopStep(LinuxEnvironment& environment, TaskScope& scope, Duration timeout,
                         const char* timeout_message, Step step) {
  const auto outcome =
      co_await AwaitFor(timeout, AwaitUnlessSignalled(environment, scope.Submit(std::move(step))));
  co_return outcome.value_or(std::nullopt).value_or(Status(ErrorCode::kTimeout, timeout_message));
}

Task<> WaitForUnmountOrSignal(LinuxEnvironment& environment, FuseMount& mount) {
  TaskScope scope;
  co_await AwaitUnlessSignalled(environment, scope.Submit([&] {
    NotifyReady();  // Only now does a signal no longer end the process.
    return mount.WaitUntilDisconnected();
  }));
}

// It serves no metrics, because `http_address` belongs to the host's mount of the live files.
Task<Status> ServeSnapshot(LinuxEnvironment& environment, const MountArguments& arguments,
                           const FilesystemOptions& options, const ExitWatchdog& watchdog) {
  const auto host = HIVEFS_CO_TRY(co_await SnapshotHost::Start(
      environment, options, *arguments.snapshot, arguments.subdirectory));
  FuseMount mount(arguments.fuse, [&](FuseDevice& device) {
    return std::make_unique<SnapshotSession>(environment, *host, device);
  });
  HIVEFS_CO_TRY(co_await mount.Mount(watchdog));
  spdlog::info("mounted snapshot {} at {}", *arguments.snapshot, arguments.fuse.mount_point);
  co_await WaitForUnmountOrSignal(environment, mount);
  co_await mount.Unmount();
  const HostStatus status = host->GetHostStatus();
  spdlog::info("unmounted after {} requests; read {} bytes, and downloaded {} bytes",
               status.operation_count, status.read_bytes, status.downloaded_bytes);
  co_return Status();
}

Task<Status> StopMount(LinuxEnvironment& environment, FuseMount& mount, Filesystem& filesystem,
                       Duration timeout, const std::string& journal_path) {
  TaskScope scope;
  // Stores that are not in the journal are lost, so they get most of `timeout`. The rest is for the
  // sync of the journal.
  const TimePoint start_time = GetTime();
  const Status writeback_status = co_await RunStopStep(environment, scope, timeout * 3 / 4,
                                                       "their writeback did not end in time",
                                                       [&] { return mount.WriteBackStores(); });
  scope.CancelAll();
  timeout -= std::min(GetTime() - start_time, timeout * 3 / 4);
  co_await mount.Unmount();
  Status status =
      co_await RunStopStep(environment, scope, timeout, "the hive did not answer in time",
                           [&] { return filesystem.Shutdown(); });
  if (!status.ok()) {
    status =
        MakeError(status.code(),
                  "unmounted with {} pending ({}); mount again with journal {} to commit them and "
                  "release this host's files",
                  FormatBacklog(filesystem.GetHostStatus()), status.message(), journal_path);
  }
  if (!writeback_status.ok()) {
    co_return MakeError(writeback_status.code(), "stores to mappings may be lost ({}); {}",
                        writeback_status.message(),
                        status.ok() ? "unmounted with an empty journal" : status.message());
  }
  HIVEFS_CO_TRY(status);
  if (filesystem.GetHostStatus().has_unreported_loss) {
    spdlog::error(
        "unmounted with an empty journal, but some changes could not be committed; see "
        "/lost+found");
  } else {
    spdlog::info("unmounted; all changes are committed");
  }
  co_return Status();
}

Task<Status> ServeMount(LinuxEnvironment& environment, const MountArguments& arguments,
                        const Config& config, const FilesystemOptions& options,
                        const ExitWatchdog& watchdog) {
  const auto filesystem = HIVEFS_CO_TRY(co_await StartFilesystem(environment, options));
  if (arguments.fuse.position_advance != PositionAdvance::kIfSynchronous) {
    spdlog::info("direct I/O is asynchronous, so io_uring may not advance file positions");
  }
  FuseMount mount(arguments.fuse, [&](FuseDevice& device) {
    return std::make_unique<FuseSession>(environment, *filesystem, device, arguments.fuse);
  });
  // The first requests can precede the return of Mount.
  filesystem->SetSyncModeSource([&] { return arguments.fuse.kernel_options.GetSyncMode(); });
  HIVEFS_CO_TRY(co_await mount.Mount(watchdog));
  filesystem->SetSyncModeSource(mount.MonitorSyncMode());
  spdlog::info("mounted at {} with journal {}", arguments.fuse.mount_point, options.journal_path);

  const auto http_server = StartHostHttpServer(config, [&] { return filesystem->GetHostStatus(); });
  if (!http_server.ok())
    spdlog::warn("metrics are unavailable: {}", http_server.status().message());

  co_await WaitForUnmountOrSignal(environment, mount);
  co_return co_await StopMount(environment, mount, *filesystem,
                               arguments.stop_timeout.value_or(kDefaultStopTimeout),
                               options.journal_path);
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
  HIVEFS_TRY(ResolveMountOptions(arguments));
  if (arguments.remount) return ChangeMountFlags(arguments.fuse);
  HIVEFS_TRY(CheckMountRequirements());
  Config config = HIVEFS_TRY(LoadConfig(arguments.config_path));
  FilesystemOptions options = HIVEFS_TRY(BuildFilesystemOptions(arguments, config));
  const MountPoint mount_point =
      HIVEFS_TRY(PrepareMountPoint(arguments.fuse.mount_point, arguments.snapshot.has_value()));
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

  options.disk_cache = HIVEFS_TRY(OpenDiskCache(arguments, config, options.memory_bytes));
  if (!arguments.foreground) HIVEFS_TRY(Daemonize(PrepareMountLog(arguments, options)));
  if (!arguments.snapshot) arguments.fuse.position_advance = ProbePositionAdvance();
  RequestShortSchedulerSlice();
  const ExitWatchdog watchdog;
  return RunInEnvironment(config, [&](LinuxEnvironment& environment) {
    return arguments.snapshot ? ServeSnapshot(environment, arguments, options, watchdog)
                              : ServeMount(environment, arguments, config, options, watchdog);
  });
}

const CommandRegistration kMountCommand([](CLI::App& program) {
  const auto arguments = std::make_shared<MountArguments>();
  CLI::App& command = AddCommand(program, "mount", "Mount the pool on this host",
                                 "/mnt/hive --config render-01.toml --journal /cache/journal");
  AddMountOptions(command, *arguments);
  SetAction(command, [arguments] { return RunMount(*arguments); });
});

}  // namespace
}  // namespace hivefs
