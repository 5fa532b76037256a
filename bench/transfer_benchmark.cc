// Measures the chunk shards of a running pool, with no mount, journal or metadata: uploads of new
// chunks, Offers of duplicates and cold reads. Nothing references the chunks, so garbage collection
// deletes them within a few minutes.

#include <CLI/CLI.hpp>
#include <barrier>
#include <cstring>
#include <random>
#include <thread>

#include "async/wait.h"
#include "chunking/hash.h"
#include "config/config.h"
#include "io/linux_environment.h"
#include "measurement.h"
#include "transfer/chunk_fetcher.h"
#include "transfer/chunk_uploader.h"

namespace hivefs {
namespace {

struct TransferOptions {
  std::string config_path;
  std::vector<pid_t> node_pids;
  int client_count = 4;
  uint64_t client_mebibytes = 256;
  size_t batch_chunk_count = 128;
  size_t concurrent_batch_count = 6;
};

struct ChunkBatch {
  std::vector<ChunkDescriptor> descriptors;
  std::vector<Buffer> buffers;
};

// The chunks are distinct, overlapping slices of one random buffer, of 32 to 96 KiB.
std::vector<ChunkBatch> MakeBatches(const TransferOptions& options) {
  std::mt19937_64 random(std::random_device{}());
  const MutableBuffer source(64 * kMiB);
  std::generate_n(reinterpret_cast<uint64_t*>(source.data()), source.size() / 8, std::ref(random));
  std::vector<ChunkBatch> batches;
  for (uint64_t size = 0; size < options.client_mebibytes * kMiB;) {
    if (batches.empty() || batches.back().buffers.size() == options.batch_chunk_count)
      batches.emplace_back();
    const auto length = static_cast<uint32_t>((32 * kKiB) + (random() % (64 * kKiB)));
    const Buffer bytes = source.Share(random() % (source.size() - length), length);
    batches.back().descriptors.push_back({ComputeChunkHash(bytes.view()), length});
    batches.back().buffers.push_back(bytes);
    size += length;
  }
  return batches;
}

Task<> StoreBatch(ChunkUploader& uploader, const ChunkBatch& batch) {
  const auto load_chunks = [&](std::vector<size_t> indexes) -> Task<Result<std::vector<Buffer>>> {
    std::vector<Buffer> buffers;
    buffers.reserve(indexes.size());
    for (const size_t index : indexes) buffers.push_back(batch.buffers[index]);
    co_return buffers;
  };
  TakeValue(
      co_await uploader.StoreChunks({.chunks = batch.descriptors, .load_chunks = load_chunks}));
}

Task<> ReadBatch(ChunkFetcher& fetcher, const ChunkBatch& batch) {
  std::vector<ChunkHash> hashes;
  hashes.reserve(batch.descriptors.size());
  for (const ChunkDescriptor& chunk : batch.descriptors) hashes.push_back(chunk.hash);
  for (const Result<Buffer>& bytes : co_await fetcher.ReadChunks(hashes)) TakeValue(bytes.status());
}

// All clients and the main thread meet at `barrier` before and after each phase.
Task<Status> RunClient(Environment& environment, const Config& config,
                       const TransferOptions& options, std::barrier<>& barrier) {
  const std::vector<ChunkBatch> batches = MakeBatches(options);
  const auto endpoint = RpcEndpoint::Create(environment);
  const auto router = HIVEFS_CO_TRY(
      co_await ShardRouter::Connect(*endpoint, config.node_addresses, GetTime() + 5s));
  ChunkUploader uploader(environment, *router);
  ChunkFetcher fetcher(environment, *router);
  const auto wait_at_barrier = [&] {
    barrier.arrive_and_wait();
    return Unit{};
  };
  for (const bool is_read : {false, false, true}) {
    co_await environment.RunOnWorker(wait_at_barrier);
    size_t next_index = 0;
    const auto run_batches = [&]() -> Task<> {
      while (next_index < batches.size()) {
        const ChunkBatch& batch = batches[next_index++];
        co_await (is_read ? ReadBatch(fetcher, batch) : StoreBatch(uploader, batch));
      }
    };
    std::vector<Task<>> tasks;
    while (tasks.size() < options.concurrent_batch_count) tasks.push_back(run_batches());
    co_await AwaitAll(std::move(tasks));
    co_await environment.RunOnWorker(wait_at_barrier);
  }
  co_return Status();
}

void RunBenchmark(const Config& config, const TransferOptions& options) {
  std::barrier<> barrier(options.client_count + 1);
  std::vector<std::jthread> clients;
  while (std::ssize(clients) < options.client_count) {
    clients.emplace_back([&] {
      const auto environment =
          TakeValue(LinuxEnvironment::Create({.credential_path = config.credential_path}));
      TakeValue(environment->Run(RunClient(*environment, config, options, barrier)));
    });
  }
  const double gigabytes = ToGigabytes(options.client_count * options.client_mebibytes * kMiB);
  for (const char* phase : {"new chunks", "duplicates", "cold reads"}) {
    barrier.arrive_and_wait();
    const Stopwatch stopwatch;
    const CpuStopwatch client_cpu({0});
    const CpuStopwatch node_cpu(options.node_pids);
    barrier.arrive_and_wait();
    fmt::print("{}: {:6.2f} GB/s, CPU s/GB: clients {:.3f}, nodes {:.3f}\n", phase,
               gigabytes / stopwatch.GetElapsedSeconds(),
               client_cpu.GetElapsedSeconds() / gigabytes,
               node_cpu.GetElapsedSeconds() / gigabytes);
  }
}

}  // namespace
}  // namespace hivefs

int main(int argc, char** argv) {
  hivefs::TransferOptions options;
  CLI::App app("Measures chunk uploads, duplicate Offers and cold reads on a running pool.");
  app.option_defaults()->always_capture_default();
  app.add_option("--config", options.config_path, "A host's configuration file")->required();
  app.add_option("--node-pids", options.node_pids, "Node processes whose CPU time is reported");
  app.add_option("--clients", options.client_count)->check(CLI::PositiveNumber);
  app.add_option("--mebibytes", options.client_mebibytes, "For each client")
      ->check(CLI::PositiveNumber);
  app.add_option("--batch-chunks", options.batch_chunk_count)->check(CLI::PositiveNumber);
  app.add_option("--concurrent-batches", options.concurrent_batch_count)
      ->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  const hivefs::Result<hivefs::Config> config = hivefs::LoadConfig(options.config_path);
  if (!config.ok()) return app.exit(CLI::ValidationError(config.status().message()));
  hivefs::RunBenchmark(*config, options);
}
