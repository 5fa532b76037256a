#pragma once

#include <optional>
#include <random>
#include <string>

#include "base/status.h"
#include "measurement.h"
#include "mounts/content.h"

namespace hivefs {

struct WorkloadOptions {
  std::vector<std::string> mounts;
  uint64_t seed = std::random_device()();
  std::optional<uint64_t> library_seed;
  size_t stream_count = 0;
  uint64_t bytes_per_stream = kGiB;
  uint64_t file_size = 256 * kMiB;
  uint64_t write_size = kMiB;
  uint64_t segment_size = 16 * kMiB;
  uint64_t library_size = 512 * kMiB;
  unsigned duplicate_percent = 0;
  double zipf_exponent = 1;
  bool publish_by_rename = false;
  uint64_t start_unix_seconds = 0;
  uint64_t verify_unix_seconds = 0;
  double duration_seconds = 4;
  std::optional<double> max_write_seconds;
  std::vector<pid_t> server_pids;
  std::vector<pid_t> client_pids;

  // The path of `name` in this run's directory. `mount_index` wraps around.
  std::string GetPath(size_t mount_index, std::string_view name) const {
    return fmt::format("{}/benchmark-{}/{}", mounts[mount_index % mounts.size()], seed, name);
  }
};

// Writes a file through mount 0, and waits until mount 1 shows it.
Status PublishContent(const WorkloadOptions& options, std::string_view name,
                      const FileContent& content);

// In each workload, stream N uses mount N, and mount N + 1 verifies what the stream wrote.

// The main job: writes files, and stops the clock when another mount shows them all.
Result<BenchmarkReport> RunWriteWorkload(const WorkloadOptions& options);
// Overwrites random 4 KiB blocks of one file, with an fsync after each.
Result<BenchmarkReport> RunFsyncWorkload(const WorkloadOptions& options);
// All mounts but the first read one file at once.
Result<BenchmarkReport> RunHotReadWorkload(const WorkloadOptions& options);

}  // namespace hivefs
