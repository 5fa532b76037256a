#include "mounts/file_access.h"
#include "mounts/workloads.h"

namespace hivefs {

Status PublishContent(const WorkloadOptions& options, std::string_view name,
                      const FileContent& content) {
  HIVEFS_TRY(SyncFile(*HIVEFS_TRY(WriteContent(options.GetPath(0, name), content, kMiB))));
  return WaitUntilVisible(options.GetPath(1, name), content);
}

Result<BenchmarkReport> RunFsyncWorkload(const WorkloadOptions& options) {
  std::mt19937_64 random(options.seed);
  const uint64_t block_count = std::max<uint64_t>(options.file_size / kDiskBlockSize, 1);
  FileContent content = CreateFileContent(block_count * kDiskBlockSize, kDiskBlockSize, random);
  HIVEFS_TRY(PublishContent(options, "file", content));

  auto file = HIVEFS_TRY(BlockingDisk().OpenFile(options.GetPath(0, "file"), {}));
  const MutableBuffer block(kDiskBlockSize, kDiskBlockSize);
  LatencySamples latencies;
  double write_count = 0;
  const Stopwatch run_stopwatch;
  do {
    const uint64_t block_index = random() % block_count;
    content.segment_ids[block_index] = random();
    content.GenerateBytes(block_index * kDiskBlockSize, {block.data(), block.size()});
    const Stopwatch write_stopwatch;
    HIVEFS_TRY(file->Write(block_index * kDiskBlockSize, {block.Share()}));
    HIVEFS_TRY(SyncFile(*file));
    latencies.AddSample(write_stopwatch.GetElapsedTime());
    ++write_count;
  } while (run_stopwatch.GetElapsedSeconds() < options.duration_seconds);
  const double seconds = run_stopwatch.GetElapsedSeconds();
  file.reset();
  HIVEFS_TRY(RetryUntilOk([&] { return VerifyContent(options.GetPath(1, "file"), content); }));
  return BenchmarkReport{{"writes_per_second", RoundFigure(write_count / seconds)},
                         {"write_and_fsync_ms", latencies.ComputePercentiles()}};
}

Result<BenchmarkReport> RunHotReadWorkload(const WorkloadOptions& options) {
  std::mt19937_64 random(options.seed);
  const FileContent content = CreateFileContent(options.file_size, options.segment_size, random);
  HIVEFS_TRY(PublishContent(options, "file", content));
  const size_t reader_count = options.mounts.size() - 1;
  const Stopwatch stopwatch;
  HIVEFS_TRY(RunInParallel(reader_count, [&](size_t reader) {
    return VerifyContent(options.GetPath(reader + 1, "file"), content);
  }));
  return BenchmarkReport{
      {"reader_count", reader_count},
      {"verified_read_gb_per_second",
       RoundFigure(ToGigabytes(reader_count * content.size) / stopwatch.GetElapsedSeconds())}};
}

}  // namespace hivefs
