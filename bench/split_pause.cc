// Fills the first chunk shard of a new pool with tiny referenced chunks, and splits it under a load
// of uploads and reads. Prints the longest request before and during the split. shard_split.py runs
// it.

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "async/wait.h"
#include "base/key.h"
#include "chunking/hash.h"
#include "config/config.h"
#include "io/linux_environment.h"
#include "measurement.h"
#include "protocol/chunk_admin.h"
#include "protocol/control.h"
#include "protocol/metadata.h"
#include "protocol/shard_admin.h"
#include "protocol/shard_split.h"
#include "transfer/chunk_fetcher.h"
#include "transfer/chunk_uploader.h"

namespace hivefs {
namespace {

constexpr MountId kMount{JournalId{1}, 1};
constexpr uint64_t kFillBatchChunkCount = 2048;
constexpr uint64_t kChunksPerEpoch = 1 << 20;
constexpr int kConcurrentRequestCount = 4;
constexpr Duration kBaselineDuration = 2s;
constexpr Duration kRequestInterval = 5ms;

struct SplitOptions {
  std::string config_path;
  uint64_t chunk_count = 0;
  bool keeps_candidates = false;
};

class SplitBenchmark {
 public:
  SplitBenchmark(Environment& environment, ShardRouter& router)
      : router_(router), uploader_(environment, router), fetcher_(environment, router) {}

  Task<Status> FillIndex(const SplitOptions& options) {
    const ShardId metadata_shard = router_.GetShardMap()->metadata_shards.front().id;
    HIVEFS_CO_TRY(
        co_await router_.Call(metadata_shard, RegisterRequest{.mount = kMount, .nonce = 1}));
    while (chunk_count_ < options.chunk_count) {
      const uint64_t end = std::min(options.chunk_count, chunk_count_ + kChunksPerEpoch);
      std::vector<Task<Status>> writers;
      while (writers.size() < kConcurrentRequestCount)
        writers.push_back(StoreReferencedChunks(metadata_shard, end));
      HIVEFS_CO_TRY(co_await AwaitAllOk(std::move(writers)));
      if (options.keeps_candidates) continue;
      HIVEFS_CO_TRY(
          co_await router_.Call(kControlShard, HoldGcRequest{GenerateRandom(), /*duration_ms=*/1}));
    }
    co_return Status();
  }

  Task<Status> MeasureSplit() {
    TaskScope load;
    for (int count = 0; count < kConcurrentRequestCount; ++count) {
      load.Spawn(RepeatRequest(&SplitBenchmark::UploadChunk, max_upload_seconds_));
      load.Spawn(RepeatRequest(&SplitBenchmark::ReadChunk, max_read_seconds_));
    }
    co_await SleepFor(kBaselineDuration);
    const double baseline_seconds = std::exchange(max_upload_seconds_, 0);
    max_read_seconds_ = 0;
    const Stopwatch stopwatch;
    const SplitShardRequest request{shard_.id};
    router_.UpdateShardMap(HIVEFS_CO_TRY(co_await router_.Call(kControlShard, request)));
    for (const ShardId child : GetChildShards(shard_.id)) {
      for (bool is_estimate = true; is_estimate; co_await SleepFor(kRequestInterval)) {
        const ChunkShardStatistics statistics =
            HIVEFS_CO_TRY(co_await router_.Call(child, GetChunkShardStatisticsRequest{}));
        is_estimate = statistics.is_estimate.has_value();
      }
    }
    const double count_seconds = stopwatch.GetElapsedSeconds();
    co_await SleepFor(kBaselineDuration);
    fmt::print(
        "{} chunks: longest upload {:.3f} s before and {:.3f} s during the split, longest read "
        "{:.3f} s, exact counts after {:.2f} s\n",
        chunk_count_, baseline_seconds, max_upload_seconds_, max_read_seconds_, count_seconds);
    co_return Status();
  }

 private:
  // Appends to `bytes` until their hash belongs to the shard.
  Buffer MakeChunk(std::string bytes) const {
    while (ComputeChunkHash(bytes).GetPrefix() >= shard_.range_end) bytes.push_back(0);
    return Buffer::FromString(std::move(bytes));
  }

  Task<Status> StoreChunks(std::vector<Buffer> buffers) {
    const auto load_chunks = [&](std::vector<size_t> indexes) -> Task<Result<BufferList>> {
      BufferList selected;
      for (const size_t index : indexes) selected.push_back(buffers[index]);
      co_return selected;
    };
    ChunkUploadBatch batch{.load_chunks = load_chunks};
    for (const Buffer& bytes : buffers)
      batch.chunks.push_back({ComputeChunkHash(bytes.view()), static_cast<uint32_t>(bytes.size())});
    co_return co_await uploader_.StoreChunks(std::move(batch));
  }

  Task<Status> StoreReferencedChunks(ShardId metadata_shard, uint64_t end) {
    while (chunk_count_ < end) {
      PrepareRequest prepare{.mount = kMount, .prepare_id = ++prepare_count_};
      std::vector<Buffer> buffers;
      while (buffers.size() < kFillBatchChunkCount && chunk_count_ < end) {
        buffers.push_back(MakeChunk(MakeKey(chunk_count_++)));
        prepare.hashes.push_back(ComputeChunkHash(buffers.back().view()));
      }
      HIVEFS_CO_TRY(co_await router_.Call(metadata_shard, prepare));
      HIVEFS_CO_TRY(co_await StoreChunks(std::move(buffers)));
    }
    co_return Status();
  }

  Task<> UploadChunk() {
    std::string bytes;
    while (bytes.size() < 64 * kKiB) bytes += MakeKey(GenerateRandom());
    TakeValue(co_await StoreChunks(BufferList(1, MakeChunk(std::move(bytes)))));
  }

  Task<> ReadChunk() {
    const Buffer expected = MakeChunk(MakeKey(GenerateRandom() % chunk_count_));
    const Buffer bytes = TakeValue(co_await fetcher_.ReadChunk(ComputeChunkHash(expected.view())));
    HIVEFS_CHECK(bytes == expected);
  }

  Task<> RepeatRequest(Task<> (SplitBenchmark::*send_request)(), double& max_seconds) {
    for (;; co_await SleepFor(kRequestInterval)) {
      const Stopwatch stopwatch;
      co_await (this->*send_request)();
      max_seconds = std::max(max_seconds, stopwatch.GetElapsedSeconds());
    }
  }

  ShardRouter& router_;
  const ShardInfo shard_ = router_.GetShardMap()->chunk_shards.front();
  ChunkUploader uploader_;
  ChunkFetcher fetcher_;
  uint64_t chunk_count_ = 0;
  uint64_t prepare_count_ = 0;
  double max_upload_seconds_ = 0;
  double max_read_seconds_ = 0;
};

Task<Status> FillAndSplit(Environment& environment, const Config& config,
                          const SplitOptions& options) {
  const auto endpoint = RpcEndpoint::Create(environment);
  const auto router = HIVEFS_CO_TRY(
      co_await ShardRouter::Connect(*endpoint, config.node_addresses, GetTime() + 60s));
  SplitBenchmark benchmark(environment, *router);
  HIVEFS_CO_TRY(co_await benchmark.FillIndex(options));
  co_return co_await benchmark.MeasureSplit();
}

Status RunBenchmark(const SplitOptions& options) {
  const Config config = HIVEFS_TRY(LoadConfig(options.config_path));
  const auto environment =
      HIVEFS_TRY(LinuxEnvironment::Create({.credential_path = config.credential_path}));
  return environment->Run(FillAndSplit(*environment, config, options));
}

}  // namespace
}  // namespace hivefs

int main(int argc, char** argv) {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("split_pause"));
  hivefs::SplitOptions options;
  CLI::App app("Measures how long a split pauses the range of a chunk shard.");
  app.add_option("config", options.config_path, "A configuration that may write and administer")
      ->required();
  app.add_option("chunks", options.chunk_count)->required()->check(CLI::PositiveNumber);
  app.add_flag("--no-gc", options.keeps_candidates, "All chunks stay candidates for deletion");
  CLI11_PARSE(app, argc, argv);
  const hivefs::Status status = hivefs::RunBenchmark(options);
  return status.ok() ? 0 : app.exit(CLI::ValidationError(status.message()));
}
