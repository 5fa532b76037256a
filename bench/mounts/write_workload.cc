#include <deque>
#include <future>

#include "config/paths.h"
#include "io/thread_pool.h"
#include "mounts/file_access.h"
#include "mounts/workloads.h"

namespace hivefs {
namespace {

double GetUnixSeconds() { return ToSeconds(std::chrono::system_clock::now().time_since_epoch()); }

// The Unix times at which one file passed each step.
struct FileTimeline {
  double start = 0;
  double written = 0;
  double synced = 0;
  double closed = 0;
  double visible = 0;
  double read_start = 0;
  double verified = 0;
};

BenchmarkReport ReportTimelines(const std::vector<std::vector<FileTimeline>>& streams) {
  BenchmarkReport report = BenchmarkReport::array();
  for (const std::vector<FileTimeline>& files : streams) {
    BenchmarkReport& stream = report.emplace_back(BenchmarkReport::array());
    for (const FileTimeline& file : files) {
      stream.push_back({{"start", file.start},
                        {"written", file.written},
                        {"synced", file.synced},
                        {"closed", file.closed},
                        {"visible", file.visible},
                        {"read_start", file.read_start},
                        {"verified", file.verified}});
    }
  }
  return report;
}

class WriteWorkload {
 public:
  explicit WriteWorkload(const WorkloadOptions& options)
      : options_(options),
        random_(options.seed),
        segment_size_(std::min(options.segment_size, options.file_size)),
        library_(PlanLibrary()),
        streams_(options.stream_count),
        timelines_(options.stream_count) {
    std::ranges::generate(streams_, [this] { return PlanStream(); });
  }

  Result<BenchmarkReport> Run() {
    if (options_.pregenerates) HIVEFS_TRY(StoreSegments());
    HIVEFS_TRY(CreateDirectories());
    if (options_.duplicate_percent > 0) HIVEFS_TRY(PublishContent(options_, "library", library_));
    std::this_thread::sleep_until(std::chrono::sys_seconds(options_.start_unix_seconds * 1s));
    const auto start_time = std::chrono::system_clock::now();
    const CpuStopwatch server_cpu(options_.server_pids);
    std::deque<CpuStopwatch> server_cpus;
    for (const pid_t pid : options_.server_pids) server_cpus.emplace_back(std::vector{pid});
    const CpuStopwatch client_cpu(options_.client_pids);
    const CpuStopwatch writer_cpu({0});
    const Stopwatch write_stopwatch;
    HIVEFS_TRY(
        RunInParallel(streams_.size(), [this](size_t stream) { return WriteStream(stream); }));
    const double seconds = write_stopwatch.GetElapsedSeconds();
    uint64_t byte_count = 0;
    size_t file_count = 0;
    for (const std::vector<SeededFile>& files : streams_) {
      file_count += files.size();
      for (const SeededFile& file : files) byte_count += file.size;
    }
    const double gigabytes = ToGigabytes(byte_count);
    BenchmarkReport report = {
        {"stream_count", streams_.size()},
        {"duplicate_percent", options_.duplicate_percent},
        {"logical_gb", RoundFigure(gigabytes)},
        {"start_unix_seconds", RoundFigure(ToSeconds(start_time.time_since_epoch()))},
        {"seconds", RoundFigure(seconds)},
        {"committed_gb_per_second", RoundFigure(gigabytes / seconds)},
        {"files_per_second", RoundFigure(static_cast<double>(file_count) / seconds)},
        {"fsync_ms", fsync_latencies_.ComputePercentiles()},
        {"visibility_lag_ms", visibility_lags_.ComputePercentiles()},
        {"server_cpu_seconds_per_gb", RoundFigure(server_cpu.GetElapsedSeconds() / gigabytes)},
        {"client_cpu_seconds_per_gb", RoundFigure(client_cpu.GetElapsedSeconds() / gigabytes)},
        {"writer_cpu_seconds_per_gb", RoundFigure(writer_cpu.GetElapsedSeconds() / gigabytes)}};
    for (const CpuStopwatch& cpu : server_cpus) {
      report["cpu_seconds_by_server"].push_back(RoundFigure(cpu.GetElapsedSeconds()));
    }

    PauseBeforeReading(options_);
    const Stopwatch read_stopwatch;
    HIVEFS_TRY(
        RunInParallel(streams_.size(), [this](size_t stream) { return VerifyStream(stream); }));
    report["verified_read_gb_per_second"] =
        RoundFigure(gigabytes / read_stopwatch.GetElapsedSeconds());
    if (options_.reports_timelines) report["timelines"] = ReportTimelines(timelines_);
    return report;
  }

 private:
  SeededFile PlanLibrary() {
    std::mt19937_64 random(options_.library_seed.value_or(random_()));
    const uint64_t segment_count = std::max<uint64_t>(options_.library_size / segment_size_, 1);
    return CreateFileContent(segment_count * segment_size_, segment_size_, random);
  }

  // Exactly the duplicate share of the segments, at random positions, comes from the library.
  std::vector<SeededFile> PlanStream() {
    std::vector<SeededFile> files;
    for (uint64_t rest = options_.bytes_per_stream; rest > 0; rest -= files.back().size) {
      files.push_back(
          CreateFileContent(std::min(rest, options_.file_size), segment_size_, random_));
    }
    std::vector<uint64_t*> segments;
    for (SeededFile& file : files) {
      for (uint64_t& segment_id : file.segment_ids) segments.push_back(&segment_id);
    }
    std::ranges::shuffle(segments, random_);
    segments.resize(segments.size() * options_.duplicate_percent / 100);

    std::vector<double> weights(library_.segment_ids.size());
    for (size_t index = 0; index < weights.size(); ++index) {
      weights[index] = std::pow(static_cast<double>(index + 1), -options_.zipf_exponent);
    }
    std::discrete_distribution<size_t> popularity(weights.begin(), weights.end());
    for (uint64_t* segment_id : segments) *segment_id = library_.segment_ids[popularity(random_)];
    return files;
  }

  Status StoreSegments() {
    constexpr size_t kThreadCount = 8;
    const auto segments = std::make_shared<SegmentsById>();
    for (std::vector<SeededFile>& files : streams_) {
      for (SeededFile& file : files) {
        file.stored_segments = segments;
        for (const uint64_t segment_id : file.segment_ids) segments->try_emplace(segment_id);
      }
    }
    return RunInParallel(kThreadCount, [&](size_t thread_index) {
      for (auto& [segment_id, bytes] : *segments) {
        if (segment_id % kThreadCount != thread_index) continue;
        const SeededFile segment{segment_size_, segment_size_, {segment_id}};
        bytes = segment.GetBytes(0, segment_size_, MutableBuffer(segment_size_, kDiskBlockSize));
      }
      return Status();
    });
  }

  std::string GetFilePath(size_t mount_index, size_t stream, size_t file_index) const {
    std::string name = fmt::format("file-{}-{}", stream, file_index);
    if (const size_t count = options_.directory_count; count > 0)
      name = fmt::format("{}/{}", ((file_index * streams_.size()) + stream) % count, name);
    if (options_.uses_private_directories) name = fmt::format("stream-{}/{}", stream, name);
    return options_.GetPath(mount_index - (options_.uses_one_mount ? stream : 0), name);
  }

  Status CreateDirectories() const {
    for (size_t index = 0; index < options_.directory_count; ++index) {
      HIVEFS_TRY(CreateLocalDirectories(options_.GetPath(index, std::to_string(index))));
    }
    return {};
  }

  Status WriteStream(size_t stream) {
    Status visibility;
    ThreadPool observer("observer", 1);
    const Stopwatch stopwatch;
    std::optional<std::promise<void>> writing;  // Its destruction starts the observer.
    if (options_.uses_private_directories) {
      observer.Post([finished = writing.emplace().get_future()] { finished.wait(); });
      HIVEFS_TRY(
          CreateLocalDirectories(options_.GetPath(stream, fmt::format("stream-{}", stream))));
    }
    size_t file_count = streams_[stream].size();
    timelines_[stream].resize(file_count);
    for (size_t index = 0; index < file_count; ++index) {
      const Stopwatch since_fsync = HIVEFS_TRY(WriteFile(
          GetFilePath(stream, stream, index), streams_[stream][index], timelines_[stream][index]));
      observer.Post([=, this, &visibility] {
        if (!visibility.ok()) return;
        visibility =
            WaitUntilVisible(GetFilePath(stream + 1, stream, index), streams_[stream][index]);
        visibility_lags_.AddSample(since_fsync.GetElapsedTime());
        timelines_[stream][index].visible = GetUnixSeconds();
      });
      if (stopwatch.GetElapsedSeconds() >= options_.max_write_seconds.value_or(INFINITY))
        file_count = index + 1;
    }
    writing.reset();
    observer.Stop();
    streams_[stream].resize(file_count);
    timelines_[stream].resize(file_count);
    return visibility;
  }

  // The result started when fsync returned.
  Result<Stopwatch> WriteFile(const std::string& path, const SeededFile& content,
                              FileTimeline& timeline) {
    timeline.start = GetUnixSeconds();
    const std::string write_path = options_.publish_by_rename ? path + ".tmp" : path;
    auto file = HIVEFS_TRY(WriteContent(write_path, content, options_.write_pattern));
    timeline.written = GetUnixSeconds();
    fsync_latencies_.AddSample(HIVEFS_TRY(SyncFile(*file)));
    timeline.synced = GetUnixSeconds();
    const Stopwatch since_fsync;
    file.reset();
    if (options_.publish_by_rename) HIVEFS_TRY(BlockingDisk().RenameFile(write_path, path));
    timeline.closed = GetUnixSeconds();
    return since_fsync;
  }

  Status VerifyStream(size_t stream) {
    for (size_t index = 0; index < streams_[stream].size(); ++index) {
      timelines_[stream][index].read_start = GetUnixSeconds();
      HIVEFS_TRY(VerifyContent(GetFilePath(stream + 1, stream, index), streams_[stream][index]));
      timelines_[stream][index].verified = GetUnixSeconds();
    }
    return {};
  }

  const WorkloadOptions& options_;
  std::mt19937_64 random_;
  const uint64_t segment_size_;
  // The source of duplicates, stored before the clock starts.
  const SeededFile library_;
  std::vector<std::vector<SeededFile>> streams_;
  std::vector<std::vector<FileTimeline>> timelines_;  // Indexed like `streams_`.
  LatencySamples fsync_latencies_;
  LatencySamples visibility_lags_;
};

}  // namespace

Result<BenchmarkReport> RunWriteWorkload(const WorkloadOptions& options) {
  return WriteWorkload(options).Run();
}

}  // namespace hivefs
