#pragma once

#include <optional>
#include <random>
#include <string>

#include "base/status.h"
#include "measurement.h"
#include "mounts/file_access.h"

namespace hivefs {

struct WorkloadOptions {
  std::vector<std::string> mounts;
  uint64_t seed = std::random_device()();
  std::optional<uint64_t> library_seed;
  size_t stream_count = 0;
  size_t writer_count = 0;
  bool uses_one_mount = false;
  size_t directory_count = 0;
  std::string shared_directory;
  uint64_t bytes_per_stream = kGiB;
  uint64_t file_size = 256 * kMiB;
  WritePattern write_pattern;
  uint64_t segment_size = 16 * kMiB;
  uint64_t library_size = 512 * kMiB;
  unsigned duplicate_percent = 0;
  double zipf_exponent = 1;
  bool pregenerates = false;
  bool uses_private_directories = false;
  bool publish_by_rename = false;
  uint64_t start_unix_seconds = 0;
  double duration_seconds = 4;
  std::optional<double> max_write_seconds;
  uint64_t writes_per_fsync = 1;
  bool reports_timelines = false;
  bool pauses_before_reading = false;
  std::vector<pid_t> server_pids;
  std::vector<pid_t> client_pids;

  // The path of `name` in this run's directory. `mount_index` wraps around.
  std::string GetPath(size_t mount_index, std::string_view name) const {
    const std::string& mount = mounts[mount_index % mounts.size()];
    if (shared_directory.empty()) return fmt::format("{}/benchmark-{}/{}", mount, seed, name);
    if (name.empty()) return fmt::format("{}/{}/", mount, shared_directory);
    return fmt::format("{}/{}/{}-{}", mount, shared_directory, seed, name);
  }
};

// Writes a file through mount 0, and waits until mount 1 shows it.
Status PublishContent(const WorkloadOptions& options, std::string_view name,
                      const SeededFile& content);
// With `pauses_before_reading`, prints an empty line and waits for the end of the standard input.
void PauseBeforeReading(const WorkloadOptions& options);

// In each workload, stream N uses mount N, and mount N + 1 verifies what the stream wrote.

// The main job: writes files, and stops the clock when another mount shows them all.
Result<BenchmarkReport> RunWriteWorkload(const WorkloadOptions& options);
// Overwrites random 4 KiB blocks of one file, with an fsync after every `writes_per_fsync`.
Result<BenchmarkReport> RunFsyncWorkload(const WorkloadOptions& options);
// All mounts but the first read one file at once.
Result<BenchmarkReport> RunHotReadWorkload(const WorkloadOptions& options);
// Reads distinct random 4 KiB blocks of a file that another mount wrote.
Result<BenchmarkReport> RunRandomReadWorkload(const WorkloadOptions& options);
// Writes one file through a shared mapping, and reads it through a mapping on another mount.
Result<BenchmarkReport> RunMmapWorkload(const WorkloadOptions& options);
// Loads cached small files in each stream, all on mount 1, beside `writer_count` bulk writers.
Result<BenchmarkReport> RunOpenWorkload(const WorkloadOptions& options);
// Copies one file with copy_file_range(2).
Result<BenchmarkReport> RunCloneWorkload(const WorkloadOptions& options);

}  // namespace hivefs
