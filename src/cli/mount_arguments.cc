#include "cli/mount_arguments.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>

#include <filesystem>

#include "admin/pool_directory.h"
#include "cli/journal_disk.h"
#include "cli/options.h"
#include "client/content/disk_chunk_cache.h"
#include "config/quantity.h"
#include "io/credentials.h"
#include "protocol/snapshot_catalog.h"

namespace hivefs {
namespace {

constexpr std::string_view kMountStateDirectory = "/var/lib/hivefs";
constexpr uint64_t kDefaultDiskCacheBytes = 10 * kGiB;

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
  } else if (key == "snapshot") {
    arguments.snapshot = value;
  } else if (key == "subdirectory") {
    arguments.subdirectory = value;
  } else if (key == "journal") {
    arguments.journal_path = value;
  } else if (key == "log-file") {
    arguments.log_path = value;
  } else if (key == "journal-size") {
    arguments.journal_bytes = HIVEFS_TRY(ParseSize(value));
  } else if (key == "memory") {
    arguments.memory_bytes = HIVEFS_TRY(ParseSize(value));
  } else if (key == "cache-directory") {
    arguments.cache_directory = value;
  } else if (key == "cache-size") {
    arguments.cache_bytes = HIVEFS_TRY(ParseSize(value));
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

Result<std::string> ResolveJournalPath(const MountArguments& arguments, const Config& config,
                                       const Identity& identity) {
  std::string path =
      arguments.journal_path.empty() ? config.mount.journal_path : arguments.journal_path;
  if (path.empty()) path = fmt::format("{}/{}.journal", kMountStateDirectory, identity.name);
  HIVEFS_TRY(CheckJournalDisk(config.path, path));
  std::error_code error;
  // The journal is renamed to its path, and only an existing target has a canonical one.
  if (std::filesystem::is_symlink(path, error) && !std::filesystem::exists(path, error)) {
    HIVEFS_TRY(OpenDescriptor(path, O_WRONLY | O_CREAT)
                   .status()
                   .WithContext("the target of the journal's symlink"));
  }
  std::string resolved = std::filesystem::weakly_canonical(std::filesystem::absolute(path), error);
  if (error) return Status::FromErrno(error.value(), "journal " + path);
  if (std::filesystem::is_other(resolved, error)) {
    return MakeError(ErrorCode::kInvalidArgument, "journal {} is not a regular file", path);
  }
  RecordJournalDisk(config.path, path);
  return resolved;
}

}  // namespace

void AddMountOptions(CLI::App& command, MountArguments& arguments) {
  command.add_option("MOUNTPOINT", arguments.fuse.mount_point, "An existing directory")->required();
  AddConfigOption(command, arguments.config_path, "host.toml");
  command.add_option("--snapshot", arguments.snapshot,
                     "Mount this snapshot, read-only and without a journal");
  command.add_option("--subdirectory", arguments.subdirectory,
                     "With --snapshot: the directory to show as the mount's root");
  command.add_option("--journal", arguments.journal_path,
                     "The journal file on a local disk (default: /var/lib/hivefs/HOST.journal)");
  AddSizeOption(command, "--journal-size", arguments.journal_bytes,
                "The journal's size (default: 900MiB)");
  AddSizeOption(command, "--memory", arguments.memory_bytes,
                "Memory for caches and buffers (default: 384MiB)");
  command.add_option("--cache-directory", arguments.cache_directory,
                     "Keep downloaded chunks in this directory of a local disk");
  AddSizeOption(command, "--cache-size", arguments.cache_bytes,
                "The size of that cache (default: 10GiB)");
  AddDurationOption(command, "--write-wait", arguments.write_wait,
                    "How long a writer waits for a file that another host owns (default: 30s)");
  AddDurationOption(command, "--connect-timeout", arguments.connect_timeout,
                    "How long to wait for the first node to answer (default: 10s)");
  AddDurationOption(command, "--stop-timeout", arguments.stop_timeout,
                    "How long to drain the journal after SIGTERM or umount (default: 20s)");
  command.add_flag("--read-only", arguments.read_only, "Refuse all changes");
  command.add_flag("--no-polling", arguments.no_polling,
                   "Do not poll for the next request; saves CPU time and adds latency");
  command.add_flag("-f,--foreground", arguments.foreground,
                   "Stay in the foreground, and log to stderr");
  command.add_option(
      "--log-file", arguments.log_path,
      "The log file of the daemon (default: JOURNAL.log, or /var/lib/hivefs/snapshot-NAME.log)");
  command
      .add_option(
          "-o", arguments.mount_options,
          "Options as in fstab: ro, suid, dev, noexec, sync, and the options above as NAME=VALUE")
      ->delimiter(',')
      ->allow_extra_args(false);
}

Status ResolveMountOptions(MountArguments& arguments) {
  for (const std::string& option : arguments.mount_options) {
    HIVEFS_TRY(ApplyMountOption(option, arguments).WithContext("-o " + option));
  }
  if (!arguments.snapshot) {
    if (arguments.subdirectory.empty()) return {};
    return {ErrorCode::kInvalidArgument,
            "--subdirectory needs --snapshot; for live files, bind-mount the directory"};
  }
  if (!arguments.journal_path.empty() || arguments.journal_bytes) {
    return {ErrorCode::kInvalidArgument,
            "a mount with --snapshot has no journal; omit --journal and --journal-size"};
  }
  return ValidateSnapshotName(*arguments.snapshot);
}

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
  if (!arguments.snapshot)
    options.journal_path = HIVEFS_TRY(ResolveJournalPath(arguments, config, identity));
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
  options.read_only = arguments.read_only || arguments.snapshot ||
                      arguments.fuse.kernel_options.IsReadOnly() ||
                      identity.role == Role::kReadOnlyHost;
  // A read-only mount confirms no write.
  if (!options.read_only) HIVEFS_TRY(CheckJournalPersistence(config.path, options.journal_path));
  return options;
}

Result<std::shared_ptr<DiskChunkCache>> OpenDiskCache(const MountArguments& arguments,
                                                      const Config& config, uint64_t memory_bytes) {
  const std::string directory = arguments.cache_directory.value_or(config.mount.cache_directory);
  if (directory.empty()) {
    if (!arguments.cache_bytes) return std::shared_ptr<DiskChunkCache>();
    return Status(ErrorCode::kInvalidArgument, "--cache-size needs --cache-directory");
  }
  const uint64_t size =
      arguments.cache_bytes.value_or(config.mount.cache_bytes.value_or(kDefaultDiskCacheBytes));
  if (size < kMinDiskCacheBytes || size > kMaxDiskCacheBytes) {
    return MakeError(ErrorCode::kInvalidArgument, "--cache-size is {} bytes; expected {} to {}",
                     size, FormatSize(kMinDiskCacheBytes), FormatSize(kMaxDiskCacheBytes));
  }
  // The chunks that await the disk are the newest ones, which the memory cache has anyway.
  return DiskChunkCache::Open(directory, size, /*max_backlog_bytes=*/memory_bytes / 6);
}

std::string PrepareMountLog(const MountArguments& arguments, const FilesystemOptions& options) {
  const std::filesystem::path default_path =
      arguments.snapshot
          ? fmt::format("{}/snapshot-{}.log", kMountStateDirectory, *arguments.snapshot)
          : options.journal_path + ".log";
  std::error_code error;  // Daemonize reports a directory that is still missing.
  if (!arguments.snapshot || arguments.log_path.empty())
    std::filesystem::create_directories(default_path.parent_path(), error);
  return arguments.log_path.empty() ? default_path.native() : arguments.log_path;
}

}  // namespace hivefs
