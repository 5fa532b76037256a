#pragma once

// The options of `hivefs mount`, from the command line, from `-o` and from the configuration.

#include <CLI/CLI.hpp>

#include "config/config.h"
#include "fuse/mount/fuse_mount.h"

namespace hivefs {

inline constexpr Duration kDefaultStopTimeout = 20s;

struct MountArguments {
  std::string config_path;
  std::optional<std::string> snapshot;
  std::string subdirectory;
  std::string journal_path;
  std::optional<uint64_t> journal_bytes;
  std::optional<uint64_t> memory_bytes;
  std::optional<std::string> cache_directory;
  std::optional<uint64_t> cache_bytes;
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

void AddMountOptions(CLI::App& command, MountArguments& arguments);
// Applies the words of `-o`, and refuses options that contradict each other.
Status ResolveMountOptions(MountArguments& arguments);
// The command line overrides the [mount] table, which overrides the defaults.
Result<FilesystemOptions> BuildFilesystemOptions(const MountArguments& arguments,
                                                 const Config& config);
// Returns nullptr without a cache directory, and if its disk fails.
Result<std::shared_ptr<DiskChunkCache>> OpenDiskCache(const MountArguments& arguments,
                                                      const Config& config, uint64_t memory_bytes);
// Returns the log file of the daemon, and creates the directory of the default one.
std::string PrepareMountLog(const MountArguments& arguments, const FilesystemOptions& options);

}  // namespace hivefs
