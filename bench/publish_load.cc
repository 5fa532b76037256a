// One host of bench/hot_directory.py. It publishes small files in a shared directory, through a
// mount or through the client library. It answers each line of its standard input with one of JSON:
//
//   publish START SECONDS   Creates, writes, closes and renames files from the Unix time START on.
//   verify HOST COUNT       Compares the first COUNT files of another host.

#include <fcntl.h>

#include <CLI/CLI.hpp>
#include <iostream>

#include "async/wait.h"
#include "fuse/mount/mount_control.h"
#include "io/blocking_disk.h"
#include "library_host.h"
#include "measurement.h"
#include "mounts/content.h"
#include "protocol/shard_map.h"

namespace hivefs {
namespace {

struct LoadOptions {
  std::string directory;
  uint64_t host_index = 0;
  std::string mount_point;
  std::string config_path;
  std::string journal_path;
  uint64_t file_size = 4 * kKiB;
};

class Publisher {
 public:
  virtual ~Publisher() = default;
  virtual Task<Status> PublishFile(std::string temporary_name, std::string name, Buffer bytes) = 0;
  virtual Task<Result<Buffer>> ReadFile(std::string name) = 0;
  virtual Task<Status> Drain() = 0;
};

// Its system calls block the loop, which has no other work.
class MountPublisher final : public Publisher {
 public:
  explicit MountPublisher(const LoadOptions& options)
      : prefix_(fmt::format("{}/{}/", options.mount_point, options.directory)) {}

  Task<Status> PublishFile(std::string temporary_name, std::string name, Buffer bytes) override {
    const std::string path = prefix_ + temporary_name;
    FileDescriptor descriptor = HIVEFS_CO_TRY(OpenDescriptor(path, O_WRONLY | O_CREAT | O_EXCL));
    HIVEFS_CO_TRY(BlockingFile(path, std::move(descriptor)).Write(0, {bytes}));
    co_return BlockingDisk().RenameFile(path, prefix_ + name);
  }

  Task<Result<Buffer>> ReadFile(std::string name) override {
    co_return Buffer::FromString(HIVEFS_CO_TRY(ReadFileContents(prefix_ + name)));
  }

  Task<Status> Drain() override { co_return RequestMountDrain(prefix_, std::nullopt); }

 private:
  const std::string prefix_;
};

// Makes the lookups and permission checks that the kernel would, so the hive gets the same
// requests.
class LibraryPublisher final : public Publisher {
 public:
  LibraryPublisher(Filesystem& filesystem, const LoadOptions& options)
      : filesystem_(filesystem), options_(options) {}

  Task<Status> PublishFile(std::string temporary_name, std::string name, Buffer bytes) override {
    const InodeId directory = HIVEFS_CO_TRY(co_await WalkToDirectory());
    HIVEFS_CO_TRY(co_await filesystem_.Lookup(directory, temporary_name));
    const CreateReply created = HIVEFS_CO_TRY(co_await filesystem_.Create(
        caller_, directory, temporary_name, 0644, O_WRONLY | O_CREAT | O_EXCL));
    const WriteFlags flags;
    HIVEFS_CO_TRY(co_await filesystem_.Write(created.file.handle, 0, bytes, flags));
    HIVEFS_CO_TRY(co_await CloseFile(created.file.handle));
    HIVEFS_CO_TRY(co_await WalkPath(temporary_name));
    HIVEFS_CO_TRY(co_await WalkPath(name));
    co_return co_await filesystem_.Rename(directory, temporary_name, directory, name);
  }

  Task<Result<Buffer>> ReadFile(std::string name) override {
    const InodeId inode = HIVEFS_CO_TRY(co_await WalkPath(name)).target.inode;
    if (!inode) co_return Status::FromErrno(ENOENT, name);
    const OpenReply file = HIVEFS_CO_TRY(co_await filesystem_.Open(caller_, inode, O_RDONLY));
    const BufferList bytes =
        HIVEFS_CO_TRY(co_await filesystem_.Read(file.handle, 0, options_.file_size + 1));
    HIVEFS_CO_TRY(co_await CloseFile(file.handle));
    co_return JoinBuffers(bytes);
  }

  Task<Status> Drain() override { return filesystem_.Drain(); }

 private:
  Task<Result<InodeId>> WalkToDirectory() {
    const InodeId directory =
        HIVEFS_CO_TRY(co_await filesystem_.Lookup(kRootInode, options_.directory)).target.inode;
    if (!filesystem_.FindLeasedPermissions(directory)) {
      HIVEFS_CO_TRY(co_await filesystem_.GetAttributes(directory));
    }
    co_return directory;
  }

  Task<Result<EntryReply>> WalkPath(std::string name) {
    const InodeId directory = HIVEFS_CO_TRY(co_await WalkToDirectory());
    co_return co_await filesystem_.Lookup(directory, std::move(name));
  }

  Task<Status> CloseFile(FileHandleId handle) {
    const Status status = co_await filesystem_.Flush(handle);
    co_await filesystem_.Release(handle);
    co_return status;
  }

  Filesystem& filesystem_;
  const LoadOptions& options_;
  const Caller caller_{getuid(), getgid()};
};

double GetUnixSeconds() { return ToSeconds(std::chrono::system_clock::now().time_since_epoch()); }

std::string GetFileName(uint64_t host_index, uint64_t file_index) {
  return fmt::format("frame-{}-{}", host_index, file_index);
}

class PublishLoad {
 public:
  PublishLoad(Publisher& publisher, const LoadOptions& options)
      : publisher_(publisher), options_(options) {}

  Task<Status> ServeCommands(Environment& environment) {
    BenchmarkReport report = BenchmarkReport::object();
    while (true) {
      std::cout << report << '\n' << std::flush;
      std::istringstream command(co_await environment.RunOnWorker([] {
        std::string line;
        std::getline(std::cin, line);
        return line;
      }));
      std::string action;
      if (!(command >> action)) co_return Status();
      Task<Result<BenchmarkReport>> task =
          action == "publish" ? PublishFiles(command) : VerifyFiles(command);
      report = HIVEFS_CO_TRY(co_await task);
    }
  }

 private:
  Buffer MakeContent(uint64_t host_index, uint64_t file_index) const {
    const uint64_t size = options_.file_size;
    const SeededFile content{size, size, {(host_index << 48) + (file_index << 20)}};
    return content.GetBytes(0, size, MutableBuffer(size));
  }

  Task<Result<BenchmarkReport>> PublishFiles(std::istream& arguments) {
    double start_seconds = 0;
    double seconds = 0;
    arguments >> start_seconds >> seconds;
    co_await SleepFor(
        std::chrono::duration_cast<Duration>((start_seconds - GetUnixSeconds()) * 1s));
    LatencySamples latencies;
    do {
      const std::string name = GetFileName(options_.host_index, file_count_);
      const std::string temporary_name = fmt::format(".{}.{:x}", name, GenerateRandom() >> 40);
      const Buffer bytes = MakeContent(options_.host_index, file_count_++);
      const Stopwatch stopwatch;
      HIVEFS_CO_TRY(co_await publisher_.PublishFile(temporary_name, name, bytes));
      latencies.AddSample(stopwatch.GetElapsedTime());
    } while (GetUnixSeconds() < start_seconds + seconds);
    HIVEFS_CO_TRY(co_await publisher_.Drain());
    BenchmarkReport report = latencies.ComputePercentiles();
    report["seconds"] = GetUnixSeconds() - start_seconds;
    co_return report;
  }

  Task<Result<BenchmarkReport>> VerifyFiles(std::istream& arguments) {
    uint64_t host_index = 0;
    uint64_t count = 0;
    arguments >> host_index >> count;
    for (uint64_t index = 0; index < count; ++index) {
      const std::string name = GetFileName(host_index, index);
      const Buffer bytes = HIVEFS_CO_TRY(co_await publisher_.ReadFile(name));
      if (bytes != MakeContent(host_index, index)) {
        co_return MakeError(ErrorCode::kCorruption, "the content of {} differs", name);
      }
    }
    BenchmarkReport report;
    report["count"] = count;
    co_return report;
  }

  Publisher& publisher_;
  const LoadOptions& options_;
  uint64_t file_count_ = 0;
};

Task<Status> RunHost(const LoadOptions& options, Environment& environment, FilesystemOptions host) {
  if (!options.mount_point.empty()) {
    MountPublisher publisher(options);
    co_return co_await PublishLoad(publisher, options).ServeCommands(environment);
  }
  host.memory_bytes = 32 * kMiB;
  const auto filesystem = HIVEFS_CO_TRY(co_await Filesystem::Start(environment, host));
  LibraryPublisher publisher(*filesystem, options);
  HIVEFS_CO_TRY(co_await PublishLoad(publisher, options).ServeCommands(environment));
  co_return co_await filesystem->Shutdown();
}

Status RunLoad(const LoadOptions& options) {
  return RunAsHost(options.config_path, options.journal_path, std::bind_front(RunHost, options));
}

}  // namespace
}  // namespace hivefs

int main(int argc, char** argv) {
  hivefs::LoadOptions options;
  CLI::App app("Publishes small files in a shared directory.");
  app.add_option("directory", options.directory, "An entry of the root")->required();
  app.add_option("host", options.host_index, "Selects the names and contents")->required();
  app.add_option("--config", options.config_path, "A host's configuration")->required();
  app.add_option("--mount", options.mount_point, "Publish through this mount");
  app.add_option("--journal", options.journal_path, "Without --mount: this host's journal");
  app.add_option("--file-size", options.file_size)->transform(CLI::AsSizeValue(false));
  CLI11_PARSE(app, argc, argv);
  const hivefs::Status status = hivefs::RunLoad(options);
  return status.ok() ? 0 : app.exit(CLI::ValidationError(status.message()));
}
