// Benchmarks a shared filesystem through its mount points alone (docs/development/benchmarks.md).

#include <sys/stat.h>

#include <CLI/CLI.hpp>
#include <filesystem>

#include "io/blocking_disk.h"
#include "mounts/workloads.h"

namespace hivefs {
namespace {

using Workload = Result<BenchmarkReport> (*)(const WorkloadOptions&);

void AddWorkloadOptions(CLI::App& program, WorkloadOptions& options) {
  const auto add_size = [&](const char* name, uint64_t& size, const char* description) {
    program.add_option(name, size, description)
        ->transform(CLI::AsSizeValue(/*kb_is_1000=*/false).description("SIZE"))
        ->check(CLI::PositiveNumber.description(""));
  };
  program.add_option("mounts", options.mounts, "Two or more mount points of one filesystem")
      ->required()
      ->expected(2, -1)
      ->check(CLI::ExistingDirectory);
  program.add_option("--seed", options.seed, "Selects the data; the default is random");
  program.add_option("--library-seed", options.library_seed,
                     "Runs with the same value draw duplicates from the same library");
  program.add_option("--max-seconds", options.max_write_seconds,
                     "After this time a stream starts no further file");
  program
      .add_option("--shared-directory", options.shared_directory,
                  "Use this directory of the mounts, together with runs on other machines")
      ->needs("--keep");
  program.add_option("--directories", options.directory_count,
                     "Spread the files over this many subdirectories");
  program.add_option("--streams", options.stream_count,
                     "Concurrent writers; the default is one per mount");
  program.add_option("--writers", options.writer_count, "Bulk writers beside the open workload");
  program.add_flag("--one-mount", options.uses_one_mount, "All streams write to the first mount");
  program.add_option("--server-pids", options.server_pids, "Comma-separated, for CPU time")
      ->delimiter(',')
      ->allow_extra_args(false);
  program.add_option("--client-pids", options.client_pids, "Comma-separated, for CPU time")
      ->delimiter(',')
      ->allow_extra_args(false);
  program.add_flag("--rename", options.publish_by_rename,
                   "Write under a temporary name, then rename");
  program.add_flag("--read-write", options.write_pattern.opens_read_write,
                   "Open new files with O_RDWR instead of O_WRONLY");
  program.add_flag("--rewrite-header", options.write_pattern.rewrites_header,
                   "Overwrite the first 512 bytes of a file after each MiB");
  program.add_flag("--pregenerate", options.pregenerates,
                   "Generate all distinct data in memory before the clock starts");
  program.add_flag("--private", options.uses_private_directories,
                   "Each stream creates a directory, which is observed only after its last write");
  program.add_flag("--pause", options.pauses_before_reading,
                   "Before reading, print an empty line and wait for the end of stdin");
  program.add_flag("--timelines", options.reports_timelines,
                   "Report the Unix time at which each file passed each step");
  program.add_option("--start-time", options.start_unix_seconds,
                     "Unix time of the first write, to align runs on several machines");
  program.option_defaults()->always_capture_default();
  add_size("--size", options.bytes_per_stream, "Bytes that each stream writes");
  add_size("--file-size", options.file_size, "Bytes per file");
  add_size("--write-size", options.write_pattern.write_size, "Bytes per write call");
  add_size("--segment-size", options.segment_size, "Length of a run of new or duplicate bytes");
  add_size("--library-size", options.library_size, "Distinct bytes that duplicates are drawn from");
  program.add_option("--duplicates", options.duplicate_percent, "Percentage of duplicate segments")
      ->check(CLI::Range(0, 100));
  program
      .add_option("--seconds", options.duration_seconds, "Duration of fsync, open and random-read")
      ->check(CLI::PositiveNumber);
  program.add_option("--writes-per-fsync", options.writes_per_fsync, "For the fsync workload")
      ->check(CLI::PositiveNumber);
  program.add_option("--zipf", options.zipf_exponent, "Exponent of the duplicates' popularity")
      ->check(CLI::Range(0.0, 10.0));
}

Status RunBenchmark(Workload workload, const WorkloadOptions& options, bool keep_files) {
  const std::string directory = options.GetPath(0, "");
  if (mkdir(directory.c_str(), 0700) != 0 && (errno != EEXIST || options.shared_directory.empty()))
    return Status::FromErrno(errno, "cannot create " + directory);
  for (size_t index = 0; index < options.mounts.size(); ++index) {
    HIVEFS_TRY(BlockingDisk::ListDirectory(options.GetPath(index, "")));
  }
  BenchmarkReport report = HIVEFS_TRY(workload(options));
  report["seed"] = options.seed;
  fmt::print("{}\n", report.dump());
  std::error_code error;
  if (!keep_files) std::filesystem::remove_all(directory, error);
  return error ? Status::FromErrno(error.value(), "cannot remove " + directory) : Status();
}

int RunProgram(int argc, char** argv) {
  const std::map<std::string, Workload> workloads = {
      {"write", RunWriteWorkload},      {"fsync", RunFsyncWorkload},
      {"hot-read", RunHotReadWorkload}, {"random-read", RunRandomReadWorkload},
      {"mmap", RunMmapWorkload},        {"clone", RunCloneWorkload},
      {"open", RunOpenWorkload}};
  CLI::App program("Benchmarks a shared filesystem, verifies every byte and prints JSON");
  program.footer("Example: mount_benchmark --duplicates 80 --size 5GiB pool/mnt/0 pool/mnt/1");
  std::string workload = "write";
  bool keep_files = false;
  WorkloadOptions options;
  program.add_option("--workload", workload)
      ->check(CLI::IsMember(workloads))
      ->capture_default_str();
  program.add_flag("--keep", keep_files, "Keep the files; a failed run always does");
  AddWorkloadOptions(program, options);
  CLI11_PARSE(program, argc, argv);
  if (options.stream_count == 0) options.stream_count = options.mounts.size();
  const Status status = RunBenchmark(workloads.at(workload), options, keep_files);
  if (!status.ok()) fmt::print(stderr, "mount_benchmark: {}\n", status.message());
  return status.ok() ? 0 : 1;
}

}  // namespace
}  // namespace hivefs

int main(int argc, char** argv) { return hivefs::RunProgram(argc, argv); }
