// A host that links the production client and skips FUSE. It writes, verifies or deletes a numbered
// set of files, and prints JSON. With tiny chunks it fills a pool's index and file maps with little
// data. bench/large_pool.py runs it.

#include <fcntl.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <deque>

#include "async/wait.h"
#include "base/key.h"
#include "chunking/hash.h"
#include "library_host.h"
#include "measurement.h"
#include "protocol/shard_map.h"

namespace hivefs {
namespace {

constexpr uint32_t kRecordSize = 32;
constexpr ChunkingParameters kRecordChunking{kRecordSize, kRecordSize + 1, kRecordSize + 1};
constexpr uint64_t kTransferBytes = kMiB;

struct LoadOptions {
  std::string action;
  std::string name;
  std::string seed;
  std::string config_path;
  std::string journal_path;
  uint64_t directory_count = 1;
  uint64_t files_per_directory = 1;
  uint64_t file_size = 4 * kMiB;
  uint64_t sample_interval = 1;
  uint64_t retained_count = UINT32_MAX;
  uint64_t stream_count = 2;
  double max_seconds = 1e9;
  bool has_tiny_chunks = false;
};

// Distinct records, each of which is one chunk. They are grouped by the first byte of their hashes,
// so that a request to a shard has many chunks however many shards there are. Each file starts
// at another group, or else all hosts would queue at the same shards.
std::string MakeRecords(uint64_t seed, uint64_t file_index, uint64_t size) {
  std::array<std::string, 256> groups;
  for (uint64_t offset = 0; offset < size; offset += kRecordSize) {
    const std::array words = {seed, file_index, offset, ~offset};
    const std::string_view record(reinterpret_cast<const char*>(words.data()), kRecordSize);
    groups[ComputeChunkHash(record).bytes[0]] += record;
  }
  std::ranges::rotate(groups, &groups[seed % groups.size()]);
  return fmt::format("{}", fmt::join(groups, ""));
}

// SplitMix64.
std::string MakeIncompressibleBytes(uint64_t state, uint64_t size) {
  std::string bytes(size, 0);
  for (uint64_t offset = 0; offset < size; offset += sizeof(state)) {
    uint64_t word = state += 0x9e3779b97f4a7c15;
    word = (word ^ (word >> 30)) * 0xbf58476d1ce4e5b9;
    word ^= word >> 27;
    std::memcpy(&bytes[offset], &word, sizeof(word));
  }
  return bytes;
}

Buffer MakeContent(const LoadOptions& options, uint64_t file_index) {
  const std::string& seed = options.seed.empty() ? options.name : options.seed;
  const uint64_t number = ComputeChunkHash(MakeKey(file_index, seed)).GetWord(0);
  return Buffer::FromString(options.has_tiny_chunks
                                ? MakeRecords(number, file_index, options.file_size)
                                : MakeIncompressibleBytes(number, options.file_size));
}

// File N is /NAME-D/N, where D is N / files_per_directory.
class PoolLoad {
 public:
  PoolLoad(Environment& environment, Filesystem& filesystem, const LoadOptions& options)
      : environment_(environment), filesystem_(filesystem), options_(options) {}

  Task<Status> Run() {
    const CpuStopwatch cpu({0});
    std::vector<Task<Status>> streams;
    while (streams.size() < options_.stream_count) streams.push_back(RunStream());
    HIVEFS_CO_TRY(co_await AwaitAllOk(std::move(streams)));
    HIVEFS_CO_TRY(co_await filesystem_.Drain());
    const BenchmarkReport report = {{"files", file_count_},
                                    {"bytes", file_count_ * options_.file_size},
                                    {"seconds", RoundFigure(stopwatch_.GetElapsedSeconds())},
                                    {"cpu_seconds", RoundFigure(cpu.GetElapsedSeconds())}};
    HIVEFS_CO_TRY(co_await filesystem_.Shutdown());
    fmt::print("{}\n", report.dump());
    co_return Status();
  }

 private:
  using FileAction = Task<Status> (PoolLoad::*)(InodeId directory, uint64_t file_index);

  Task<Status> RunStream() {
    std::deque<uint64_t> written_indexes;
    while (next_directory_ < options_.directory_count &&
           stopwatch_.GetElapsedSeconds() < options_.max_seconds) {
      const uint64_t index =
          std::exchange(next_directory_, next_directory_ + options_.sample_interval);
      if (options_.action == "verify") {
        HIVEFS_CO_TRY(co_await VisitFiles(index, &PoolLoad::VerifyFile));
      } else if (options_.action == "delete") {
        HIVEFS_CO_TRY(co_await DeleteDirectory(index));
      } else {
        const std::string name = GetDirectoryName(index);
        HIVEFS_CO_TRY(co_await filesystem_.MakeNode(caller_, kRootInode, name, S_IFDIR | 0755));
        HIVEFS_CO_TRY(co_await VisitFiles(index, &PoolLoad::WriteFile));
        written_indexes.push_back(index);
      }
      file_count_ += options_.files_per_directory;
      if (written_indexes.size() <= options_.retained_count) continue;
      HIVEFS_CO_TRY(co_await DeleteDirectory(written_indexes.front()));
      written_indexes.pop_front();
    }
    co_return Status();
  }

  std::string GetDirectoryName(uint64_t index) const {
    return fmt::format("{}-{}", options_.name, index);
  }

  Task<Result<InodeId>> FindInode(InodeId directory, std::string name) {
    const EntryReply entry = HIVEFS_CO_TRY(co_await filesystem_.Lookup(directory, name));
    if (entry.target.inode) co_return entry.target.inode;
    co_return MakeError(ErrorCode::kNotFound, "directory {} has no entry {}", directory, name);
  }

  Task<Status> VisitFiles(uint64_t directory_index, FileAction action) {
    const InodeId directory =
        HIVEFS_CO_TRY(co_await FindInode(kRootInode, GetDirectoryName(directory_index)));
    for (uint64_t index = 0; index < options_.files_per_directory; ++index) {
      HIVEFS_CO_TRY(co_await (this->*action)(
          directory, (directory_index * options_.files_per_directory) + index));
    }
    co_return Status();
  }

  Task<Status> DeleteDirectory(uint64_t index) {
    HIVEFS_CO_TRY(co_await VisitFiles(index, &PoolLoad::DeleteFile));
    co_return co_await filesystem_.RemoveDirectory(kRootInode, GetDirectoryName(index));
  }

  Task<Buffer> GenerateContent(uint64_t index) {
    const auto generate = [&options = options_, index] { return MakeContent(options, index); };
    if (options_.file_size < 64 * kKiB) co_return generate();
    co_return co_await environment_.RunOnWorker(generate);
  }

  // The final Drain makes the files durable.
  Task<Status> WriteFile(InodeId directory, uint64_t index) {
    const Buffer content = co_await GenerateContent(index);
    const CreateReply created = HIVEFS_CO_TRY(co_await filesystem_.Create(
        caller_, directory, std::to_string(index), S_IFREG | 0644, O_WRONLY | O_CREAT | O_EXCL));
    for (uint64_t offset = 0; offset < content.size(); offset += kTransferBytes) {
      const Buffer part = content.Slice(offset, kTransferBytes);
      const WriteFlags flags;
      HIVEFS_CO_TRY(co_await filesystem_.Write(created.file.handle, offset, part, flags));
    }
    co_await filesystem_.Release(created.file.handle);
    co_return Status();
  }

  Task<Status> VerifyFile(InodeId directory, uint64_t index) {
    const Buffer expected = co_await GenerateContent(index);
    const InodeId inode = HIVEFS_CO_TRY(co_await FindInode(directory, std::to_string(index)));
    const OpenReply file = HIVEFS_CO_TRY(co_await filesystem_.Open(caller_, inode, O_RDONLY));
    for (uint64_t offset = 0; offset <= expected.size(); offset += kTransferBytes) {
      const BufferList bytes =
          HIVEFS_CO_TRY(co_await filesystem_.Read(file.handle, offset, kTransferBytes));
      if (JoinBuffers(bytes) == expected.Slice(offset, kTransferBytes)) continue;
      co_return MakeError(ErrorCode::kCorruption, "file {} differs after offset {}", index, offset);
    }
    co_await filesystem_.Release(file.handle);
    co_return Status();
  }

  Task<Status> DeleteFile(InodeId directory, uint64_t index) {
    return filesystem_.Unlink(directory, std::to_string(index));
  }

  Environment& environment_;
  Filesystem& filesystem_;
  const LoadOptions& options_;
  const Caller caller_{getuid(), getgid()};
  const Stopwatch stopwatch_;
  uint64_t next_directory_ = 0;
  uint64_t file_count_ = 0;
};

Task<Status> RunHost(const LoadOptions& options, Environment& environment, FilesystemOptions host) {
  if (options.has_tiny_chunks) host.chunking = kRecordChunking;
  const auto filesystem = HIVEFS_CO_TRY(co_await Filesystem::Start(environment, host));
  PoolLoad load(environment, *filesystem, options);
  co_return co_await load.Run();
}

Status RunLoad(const LoadOptions& options) {
  if (options.action == "print") {
    fmt::print("{}", MakeContent(options, 0).view());
    return {};
  }
  return RunAsHost(options.config_path, options.journal_path, std::bind_front(RunHost, options));
}

}  // namespace
}  // namespace hivefs

int main(int argc, char** argv) {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("pool_load"));
  hivefs::LoadOptions options;
  CLI::App app("Loads a pool through the client library.");
  app.option_defaults()->always_capture_default();
  app.add_option("action", options.action, "`print` gives the content of file 0")
      ->required()
      ->check(CLI::IsMember({"write", "verify", "delete", "print"}));
  app.add_option("name", options.name, "The prefix of the directories")->required();
  app.add_option("--seed", options.seed, "Selects the content (default: the name)");
  app.add_option("--config", options.config_path, "A host's configuration");
  app.add_option("--journal", options.journal_path, "Overrides mount.journal");
  app.add_option("--directories", options.directory_count);
  app.add_option("--files", options.files_per_directory, "In each directory");
  app.add_option("--file-size", options.file_size)->transform(CLI::AsSizeValue(false));
  app.add_flag("--tiny-chunks", options.has_tiny_chunks, "Cut a chunk every 32 bytes");
  app.add_option("--sample-interval", options.sample_interval, "Visit one in this many directories")
      ->check(CLI::PositiveNumber);
  app.add_option("--retain", options.retained_count, "A stream deletes its older directories");
  app.add_option("--streams", options.stream_count, "Concurrent directories");
  app.add_option("--seconds", options.max_seconds, "Start no directory after this time");
  CLI11_PARSE(app, argc, argv);
  if (options.file_size % hivefs::kRecordSize != 0) {
    return app.exit(CLI::ValidationError("--file-size is not a multiple of 32"));
  }
  const hivefs::Status status = hivefs::RunLoad(options);
  return status.ok() ? 0 : app.exit(CLI::ValidationError(status.message()));
}
