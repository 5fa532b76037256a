#include <unistd.h>

#include <CLI/CLI.hpp>
#include <future>

#include "cli/command.h"
#include "cli/options.h"
#include "fuse/mount/mount_control.h"

namespace hivefs {
namespace {

struct DrainArguments {
  std::string mount_point;
  std::optional<Duration> timeout;
  bool acknowledges_loss = false;
  bool exports_unreadable_files = false;
  bool uses_stop_timeout = false;
};

Status RunDrain(DrainArguments arguments) {
  if (arguments.uses_stop_timeout) {
    const HostStatus status = HIVEFS_TRY(QueryMountStatus(arguments.mount_point));
    // A mount of an earlier release can outlast the upgrade of the package, and reports none.
    constexpr uint64_t kEarlierTimeoutMs = 20'000;
    arguments.timeout =
        static_cast<int64_t>(status.stop_timeout_ms.value_or(kEarlierTimeoutMs)) * 1ms;
  }
  if (arguments.acknowledges_loss) HIVEFS_TRY(AcknowledgeMountLoss(arguments.mount_point));
  if (arguments.exports_unreadable_files)
    HIVEFS_TRY(RequestUnreadableFileExport(arguments.mount_point));
  auto drain =
      std::async(std::launch::async, RequestMountDrain, arguments.mount_point, arguments.timeout);
  bool has_progress_line = false;
  while (isatty(STDERR_FILENO) != 0 && drain.wait_for(500ms) == std::future_status::timeout) {
    if (const auto status = QueryMountStatus(arguments.mount_point); status.ok()) {
      fmt::print(stderr, "\r\033[KDraining: {} left", FormatBacklog(*status));
      has_progress_line = true;
    }
  }
  if (has_progress_line) fmt::print(stderr, "\r\033[K");
  return drain.get();
}

const CommandRegistration kDrainCommand([](CLI::App& program) {
  const auto arguments = std::make_shared<DrainArguments>();
  CLI::App& command = AddCommand(
      program, "drain", "Wait until all earlier writes of a mount are committed in the hive",
      "/mnt/hive --timeout 60");
  command.add_option("MOUNTPOINT", arguments->mount_point, "A hivefs mount")->required();
  AddDurationOption(command, "--timeout", arguments->timeout,
                    "Fail after this many seconds (default: no limit)");
  command
      .add_flag("--use-stop-timeout", arguments->uses_stop_timeout,
                "Fail after the mount's --stop-timeout")
      ->excludes("--timeout");
  command.add_flag("--acknowledge-loss", arguments->acknowledges_loss,
                   "First clear the error that each drain gives after a loss of changes");
  command.add_flag("--export-unreadable", arguments->exports_unreadable_files,
                   "First give up the data that the journal's disk fails to read, and export the "
                   "rest of those files to /lost+found");
  SetAction(command, [arguments] { return RunDrain(*arguments); });
});

}  // namespace
}  // namespace hivefs
