#include <fcntl.h>

#include <atomic>

#include "mounts/workloads.h"

namespace hivefs {
namespace {

constexpr size_t kFileCount = 1000;
constexpr uint64_t kFileSize = 8 * kKiB - 100;

// The calls of a program that loads a small file: open, fstat, read until the end, and close.
Status LoadFile(const std::string& path, std::string_view expected_bytes) {
  BlockingFile file(path, HIVEFS_TRY(OpenDescriptor(path, O_RDONLY)));
  const uint64_t size = HIVEFS_TRY(file.GetSize());
  std::array<char, 2 * kFileSize> buffer;
  const size_t read_size = HIVEFS_TRY(file.Read(0, buffer));
  if (size == read_size && std::string_view(buffer.data(), read_size) == expected_bytes) return {};
  return MakeError(ErrorCode::kCorruption, "{} has other bytes than were written", path);
}

}  // namespace

Result<BenchmarkReport> RunOpenWorkload(const WorkloadOptions& options) {
  std::mt19937_64 random(options.seed);
  std::vector<std::pair<std::string, Buffer>> files;
  for (size_t index = 0; index < kFileCount; ++index) {
    const std::string name = fmt::format("file-{}", index);
    const SeededFile content = CreateFileContent(kFileSize, kFileSize, random);
    HIVEFS_TRY(WriteContent(options.GetPath(0, name), content));
    files.emplace_back(options.GetPath(1, name),
                       content.GetBytes(0, kFileSize, MutableBuffer(kFileSize)));
  }
  for (const auto& file : files) {
    HIVEFS_TRY(RetryUntilOk([&] { return LoadFile(file.first, file.second.view()); }));
  }
  // Each writer repeats one segment, so that the hive does not limit it.
  SeededFile bulk_content = CreateFileContent(options.file_size, options.segment_size, random);
  std::ranges::fill(bulk_content.segment_ids, 0);
  const Buffer segment =
      bulk_content.GetBytes(0, options.segment_size, MutableBuffer(options.segment_size));
  bulk_content.stored_segments = std::make_shared<SegmentsById>(SegmentsById{{0, segment}});
  PauseBeforeReading(options);

  LatencySamples latencies;
  std::atomic<uint64_t> written_bytes = 0;
  const CpuStopwatch client_cpu(options.client_pids);
  const Stopwatch stopwatch;
  HIVEFS_TRY(RunInParallel(options.stream_count + options.writer_count, [&](size_t stream) {
    std::mt19937_64 stream_random(stream);
    for (size_t index = 0; stopwatch.GetElapsedSeconds() < options.duration_seconds; ++index) {
      if (stream >= options.stream_count) {
        const std::string name = fmt::format("bulk-{}-{}", stream, index);
        HIVEFS_TRY(WriteContent(options.GetPath(1, name), bulk_content));
        written_bytes += bulk_content.size;
        continue;
      }
      const auto& [path, bytes] = files[stream_random() % files.size()];
      const Stopwatch open_stopwatch;
      HIVEFS_TRY(LoadFile(path, bytes.view()));
      latencies.AddSample(open_stopwatch.GetElapsedTime());
    }
    return Status();
  }));
  const BenchmarkReport percentiles = latencies.ComputePercentiles();
  const double open_count = percentiles["count"];
  return BenchmarkReport{
      {"opens_per_second", RoundFigure(open_count / options.duration_seconds)},
      {"open_ms", percentiles},
      {"client_cpu_ms_per_open", RoundFigure(1000 * client_cpu.GetElapsedSeconds() / open_count)},
      {"written_gb_per_second",
       RoundFigure(ToGigabytes(written_bytes) / stopwatch.GetElapsedSeconds())}};
}

}  // namespace hivefs
