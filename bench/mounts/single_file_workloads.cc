#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <iostream>
#include <numeric>

#include "mounts/file_access.h"
#include "mounts/workloads.h"

namespace hivefs {
namespace {

SeededFile CreateSingleContent(const WorkloadOptions& options) {
  std::mt19937_64 random(options.seed);
  return CreateFileContent(options.file_size, options.segment_size, random);
}

double GetGigabyteRate(uint64_t byte_count, const Stopwatch& stopwatch) {
  return RoundFigure(ToGigabytes(byte_count) / stopwatch.GetElapsedSeconds());
}

Result<std::shared_ptr<char>> MapFile(const BlockingFile& file, size_t size, int protection) {
  void* address = mmap(nullptr, size, protection, MAP_SHARED, file.descriptor(), 0);
  if (address == MAP_FAILED) return file.MakeIoError(errno, "map");
  return std::shared_ptr<char>(static_cast<char*>(address),
                               [size](char* bytes) { munmap(bytes, size); });
}

Status WriteThroughMapping(const std::string& path, const SeededFile& content) {
  BlockingFile file(path, HIVEFS_TRY(OpenDescriptor(path, O_RDWR | O_CREAT | O_EXCL)));
  HIVEFS_TRY(file.Truncate(content.size));
  const auto mapping = HIVEFS_TRY(MapFile(file, content.size, PROT_READ | PROT_WRITE));
  content.GenerateBytes(0, {mapping.get(), content.size});
  if (msync(mapping.get(), content.size, MS_SYNC) != 0) return file.MakeIoError(errno, "msync");
  return {};
}

Status CopyFile(const std::string& source_path, const std::string& path, uint64_t size) {
  const FileDescriptor source = HIVEFS_TRY(OpenDescriptor(source_path, O_RDONLY));
  const BlockingFile file(path, HIVEFS_TRY(OpenDescriptor(path, O_WRONLY | O_CREAT | O_EXCL)));
  while (size > 0) {
    const ssize_t length =
        copy_file_range(source.get(), nullptr, file.descriptor(), nullptr, size, 0);
    if (length <= 0) return file.MakeIoError(length == 0 ? ENODATA : errno, "copy to");
    size -= length;
  }
  return SyncFile(file).status();
}

}  // namespace

Status PublishContent(const WorkloadOptions& options, std::string_view name,
                      const SeededFile& content) {
  HIVEFS_TRY(SyncFile(*HIVEFS_TRY(WriteContent(options.GetPath(0, name), content))));
  return WaitUntilVisible(options.GetPath(1, name), content);
}

void PauseBeforeReading(const WorkloadOptions& options) {
  if (!options.pauses_before_reading) return;
  std::cout << '\n' << std::flush;
  std::cin.ignore(std::numeric_limits<std::streamsize>::max());
}

Result<BenchmarkReport> RunFsyncWorkload(const WorkloadOptions& options) {
  std::mt19937_64 random(options.seed);
  const uint64_t block_count = std::max<uint64_t>(options.file_size / kDiskBlockSize, 1);
  SeededFile content = CreateFileContent(block_count * kDiskBlockSize, kDiskBlockSize, random);
  HIVEFS_TRY(PublishContent(options, "file", content));

  auto file = HIVEFS_TRY(BlockingDisk().OpenFile(options.GetPath(0, "file"), {}));
  const MutableBuffer block(kDiskBlockSize, kDiskBlockSize);
  LatencySamples latencies;
  uint64_t write_count = 0;
  const Stopwatch run_stopwatch;
  do {
    const uint64_t block_index = random() % block_count;
    content.segment_ids[block_index] = random();
    content.GenerateBytes(block_index * kDiskBlockSize, {block.data(), block.size()});
    const Stopwatch write_stopwatch;
    HIVEFS_TRY(file->Write(block_index * kDiskBlockSize, {block.Share()}));
    if (++write_count % options.writes_per_fsync != 0) continue;
    HIVEFS_TRY(SyncFile(*file));
    latencies.AddSample(write_stopwatch.GetElapsedTime());
  } while (write_count % options.writes_per_fsync != 0 ||
           run_stopwatch.GetElapsedSeconds() < options.duration_seconds);
  const double seconds = run_stopwatch.GetElapsedSeconds();
  file.reset();
  PauseBeforeReading(options);
  HIVEFS_TRY(RetryUntilOk([&] { return VerifyContent(options.GetPath(1, "file"), content); }));
  return BenchmarkReport{
      {"writes_per_second", RoundFigure(static_cast<double>(write_count) / seconds)},
      {"write_and_fsync_ms", latencies.ComputePercentiles()}};
}

Result<BenchmarkReport> RunHotReadWorkload(const WorkloadOptions& options) {
  const SeededFile content = CreateSingleContent(options);
  HIVEFS_TRY(PublishContent(options, "file", content));
  PauseBeforeReading(options);
  const size_t reader_count = options.mounts.size() - 1;
  const Stopwatch stopwatch;
  HIVEFS_TRY(RunInParallel(reader_count, [&](size_t reader) {
    return VerifyContent(options.GetPath(reader + 1, "file"), content);
  }));
  return BenchmarkReport{
      {"reader_count", reader_count},
      {"verified_read_gb_per_second", GetGigabyteRate(reader_count * content.size, stopwatch)}};
}

Result<BenchmarkReport> RunRandomReadWorkload(const WorkloadOptions& options) {
  const SeededFile content = CreateSingleContent(options);
  HIVEFS_TRY(PublishContent(options, "file", content));
  PauseBeforeReading(options);
  std::vector<uint64_t> block_indexes((content.size + kDiskBlockSize - 1) / kDiskBlockSize);
  std::iota(block_indexes.begin(), block_indexes.end(), 0);
  std::ranges::shuffle(block_indexes, std::mt19937_64(options.seed));

  const std::string path = options.GetPath(1, "file");
  BlockingFile file(path, HIVEFS_TRY(OpenDescriptor(path, O_RDONLY)));
  std::array<char, kDiskBlockSize> block;
  LatencySamples latencies;
  double read_count = 0;
  const Stopwatch run_stopwatch;
  for (const uint64_t block_index : block_indexes) {
    const uint64_t offset = block_index * kDiskBlockSize;
    const size_t length = std::min(block.size(), content.size - offset);
    const Stopwatch read_stopwatch;
    const size_t read_size = HIVEFS_TRY(file.Read(offset, {block.data(), length}));
    latencies.AddSample(read_stopwatch.GetElapsedTime());
    HIVEFS_TRY(VerifyBytes(path, content, offset, length, {block.data(), read_size}));
    ++read_count;
    if (run_stopwatch.GetElapsedSeconds() >= options.duration_seconds) break;
  }
  return BenchmarkReport{
      {"reads_per_second", RoundFigure(read_count / run_stopwatch.GetElapsedSeconds())},
      {"read_ms", latencies.ComputePercentiles()}};
}

Result<BenchmarkReport> RunMmapWorkload(const WorkloadOptions& options) {
  const SeededFile content = CreateSingleContent(options);
  const std::string read_path = options.GetPath(1, "file");
  const Stopwatch write_stopwatch;
  HIVEFS_TRY(WriteThroughMapping(options.GetPath(0, "file"), content));
  HIVEFS_TRY(WaitUntilVisible(read_path, content));
  BenchmarkReport report;
  report["committed_gb_per_second"] = GetGigabyteRate(content.size, write_stopwatch);

  PauseBeforeReading(options);
  const Stopwatch read_stopwatch;
  const BlockingFile file(read_path, HIVEFS_TRY(OpenDescriptor(read_path, O_RDONLY)));
  const auto mapping = HIVEFS_TRY(MapFile(file, content.size, PROT_READ));
  HIVEFS_TRY(VerifyBytes(read_path, content, 0, content.size, {mapping.get(), content.size}));
  report["verified_read_gb_per_second"] = GetGigabyteRate(content.size, read_stopwatch);
  return report;
}

Result<BenchmarkReport> RunCloneWorkload(const WorkloadOptions& options) {
  const SeededFile content = CreateSingleContent(options);
  HIVEFS_TRY(PublishContent(options, "file", content));
  const Stopwatch stopwatch;
  HIVEFS_TRY(CopyFile(options.GetPath(0, "file"), options.GetPath(0, "copy"), content.size));
  HIVEFS_TRY(WaitUntilVisible(options.GetPath(1, "copy"), content));
  BenchmarkReport report;
  report["committed_gb_per_second"] = GetGigabyteRate(content.size, stopwatch);
  PauseBeforeReading(options);
  HIVEFS_TRY(VerifyContent(options.GetPath(1, "copy"), content));
  return report;
}

}  // namespace hivefs
