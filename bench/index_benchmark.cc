// Loads one node's production chunk index (ChunkIndex and CopyTable on the Raft stores and RocksDB)
// with synthetic entries, and measures ingest, lookups, a restart and garbage collection. It has no
// network, Raft log or chunk bytes.

#include <fcntl.h>

#include <CLI/CLI.hpp>
#include <cstring>
#include <deque>
#include <filesystem>
#include <fstream>
#include <future>
#include <random>
#include <thread>

#include "chunk_store/chunk_index.h"
#include "chunk_store/copy_table.h"
#include "chunking/hash.h"
#include "io/linux_environment.h"
#include "io/posix_file.h"
#include "measurement.h"
#include "raft/replica_stores.h"

namespace hivefs {
namespace {

constexpr uint64_t kEntryChunkCount = 16;
constexpr uint64_t kContainerChunkCount = 16384;
constexpr uint32_t kChunkSize = 64 * kKiB;
constexpr uint32_t kPageCount = 512;

struct IndexOptions {
  std::string directory;
  uint64_t chunk_count = 4'000'000;
  uint64_t sample_count = 400'000;
  uint64_t memory_mebibytes = 256;
  uint32_t shard_count = 128;
  uint32_t thread_count = 4;
  bool is_cold = false;
};

// Keeps the files of `directory` out of the page cache.
void EvictFilePages(const std::stop_token& stop, const std::string& directory) {
  for (; !stop.stop_requested(); std::this_thread::sleep_for(100ms)) {
    for (const auto& entry : std::filesystem::directory_iterator(directory)) {
      const Result<FileDescriptor> file = OpenDescriptor(entry.path(), O_RDONLY);
      if (file.ok()) posix_fadvise(file->get(), 0, 0, POSIX_FADV_DONTNEED);
    }
  }
}

class IndexShard {
 public:
  IndexShard(KeyValueStore& store, ContainerTable& containers, ShardId id,
             const IndexOptions& options)
      : id_(id),
        shard_count_(options.shard_count),
        stores_(store, id, {}, [] {}),
        index_(stores_.replicated(), options.memory_mebibytes * kMiB * 3 / 2 / options.shard_count),
        copies_(stores_.local(), containers, usage_) {}

  // The index operations of a leader for new chunks: Offer, Upload and Apply.
  void IngestEntry() {
    StoreChunksCommand command;
    const uint64_t first_number = GetChunkCount();
    for (uint64_t number = first_number; number < first_number + kEntryChunkCount; ++number) {
      const ChunkHash hash = MakeHash(number);
      HIVEFS_CHECK(index_.GetEntry(hash).size + index_.GetEntry(hash).size == 0);
      command.chunks.push_back({.descriptor = {hash, kChunkSize}});
    }
    const uint64_t container =
        (uint64_t{1} << 55) + (first_number * shard_count_ / kContainerChunkCount);
    ApplyEntry([&] {
      index_.StoreChunks(command);
      for (const StoredChunkHeader& chunk : command.chunks) {
        const auto value = static_cast<uint32_t>(random_());
        copies_.PutNewLocation(
            chunk.descriptor.hash,
            {{container}, value >> 2, value >> 10, kChunkSize, kChunkSize, {}, value});
      }
    });
  }

  void OfferDuplicate() {
    const ChunkHash hash = MakeHash(random_() % GetChunkCount());
    HIVEFS_CHECK(index_.GetEntry(hash).size == kChunkSize && copies_.HoldsIndexedChunk(hash));
  }
  void OfferDuplicateBatch() {
    std::vector<ChunkHash> hashes(kEntryChunkCount);
    for (ChunkHash& hash : hashes) hash = MakeHash(random_() % GetChunkCount());
    std::promise<void> prefetched;
    const std::future<void> future = prefetched.get_future();
    index_.PrefetchEntries(hashes,
                           [promise = std::move(prefetched)]() mutable { promise.set_value(); });
    future.wait();
    for (const ChunkHash& hash : hashes) HIVEFS_CHECK(index_.GetEntry(hash).size == kChunkSize);
  }
  void OfferNewChunk() {
    HIVEFS_CHECK(index_.GetEntry(MakeHash(random_() | (uint64_t{1} << 63))).size == 0);
  }
  void LocateChunk() { HIVEFS_CHECK(copies_.FindLocation(MakeHash(random_() % GetChunkCount()))); }

  // One epoch, which adds `delta` to the counts of the chunks [begin, end).
  void CollectEpoch(uint64_t begin, uint64_t end, int64_t delta) {
    const uint64_t epoch = index_.GetSummary().swept_epoch + 1;
    std::deque<ChunkHash> hashes;
    for (uint64_t number = begin; number < end; ++number) hashes.push_back(MakeHash(number));
    std::ranges::sort(hashes);
    while (index_.GetSummary().delivered_epoch < epoch) {
      DeliverDeltasCommand page{.epoch = epoch,
                                .after_hash = index_.GetSummary().delivery_watermark};
      for (; !hashes.empty() && page.deltas.size() < kPageCount; hashes.pop_front()) {
        page.deltas.push_back({hashes.front(), delta});
      }
      if (!hashes.empty()) page.last_hash = page.deltas.back().hash;
      ApplyEntry([&] { index_.DeliverDeltas(page); });
    }
    while (index_.GetSummary().swept_epoch < epoch) {
      ApplyEntry([&] {
        const std::vector<ChunkHash> deleted = index_.SweepChunks({epoch, kPageCount});
        if (index_.ExceedsMemory()) copies_.PrefetchLocations(deleted, [] {});
        for (const ChunkHash& hash : deleted) copies_.EraseChunk(hash);
      });
    }
  }

  uint64_t GetChunkCount() const { return index_.GetSummary().chunk_count; }

 private:
  ChunkHash MakeHash(uint64_t number) const { return ComputeChunkHash(MakeKey(id_, number)); }

  void ApplyEntry(absl::FunctionRef<void()> apply) {
    stores_.BeginApply();
    apply();
    stores_.EndApply(stores_.applied().position.index + 1, {});
    stores_.WriteBatch();
  }

  const ShardId id_;
  const uint32_t shard_count_;
  std::mt19937_64 random_{std::random_device{}()};
  RaftReplicaStores stores_;
  ContainerUsageMap usage_;
  ChunkIndex index_;
  CopyTable copies_;
};

class IndexBenchmark {
 public:
  IndexBenchmark(Environment& environment, const IndexOptions& options)
      : environment_(environment),
        options_(options),
        containers_(environment.GetDisk(), {options.directory}, 0) {
    containers_.SetDiskSpace(0, DiskSpace());
    for (uint64_t index = 0; index <= options.chunk_count / kContainerChunkCount; ++index) {
      containers_.AddContainer({(uint64_t{1} << 55) + index}, 0);
    }
  }

  Task<Status> Run() {
    HIVEFS_CO_TRY(OpenShards());
    const uint64_t entry_count = options_.chunk_count / options_.shard_count / kEntryChunkCount;
    const uint64_t sample_count = options_.sample_count / options_.shard_count;
    const uint64_t epoch_chunk_count = ((sample_count / kEntryChunkCount) + 1) * kEntryChunkCount;
    MeasurePhase("ingest and first count", entry_count, kEntryChunkCount, [&](IndexShard& shard) {
      shard.IngestEntry();
      const uint64_t count = shard.GetChunkCount();
      if (count % epoch_chunk_count == 0 || count == entry_count * kEntryChunkCount) {
        shard.CollectEpoch((count - 1) / epoch_chunk_count * epoch_chunk_count, count, 1);
      }
    });
    std::jthread evictor;
    if (options_.is_cold) evictor = std::jthread(EvictFilePages, options_.directory);
    MeasurePhase("offer of a duplicate", sample_count, 1, &IndexShard::OfferDuplicate);
    MeasurePhase("the same, prefetched", sample_count / kEntryChunkCount, kEntryChunkCount,
                 &IndexShard::OfferDuplicateBatch);
    MeasurePhase("offer of a new chunk", sample_count, 1, &IndexShard::OfferNewChunk);
    MeasurePhase("location for a read", sample_count, 1, &IndexShard::LocateChunk);
    HIVEFS_CO_TRY(co_await store_->Flush());
    PrintFootprint();

    const Stopwatch restart;
    HIVEFS_CO_TRY(OpenShards());
    fmt::print("restart: {:.2f} s\n", restart.GetElapsedSeconds());
    MeasurePhase("unreference, condemn, delete", 1, sample_count, [&](IndexShard& shard) {
      shard.CollectEpoch(0, sample_count, -1);
      shard.CollectEpoch(0, 0, 0);
      HIVEFS_CHECK(shard.GetChunkCount() == (entry_count * kEntryChunkCount) - sample_count);
    });
    MeasurePhase("epoch of a shard with no garbage", 1, 1,
                 [](IndexShard& shard) { shard.CollectEpoch(0, 0, 0); });
    co_return Status();
  }

 private:
  Status OpenShards() {
    shards_.clear();
    store_.reset();
    store_ = HIVEFS_TRY(environment_.OpenKeyValueStore(
        options_.directory, {.memory_bytes = options_.memory_mebibytes * kMiB}));
    for (uint32_t id = 1; id <= options_.shard_count; ++id)
      shards_.emplace_back(*store_, containers_, ShardId{id}, options_);
    return {};
  }

  // Calls `step`, which does `step_size` operations, `step_count` times for each shard. The CPU
  // time includes RocksDB's background threads.
  void MeasurePhase(std::string_view name, uint64_t step_count, uint64_t step_size,
                    const std::function<void(IndexShard&)>& step) {
    const Stopwatch stopwatch;
    const CpuStopwatch cpu({0});
    std::vector<std::jthread> threads;
    while (threads.size() < options_.thread_count) {
      threads.emplace_back([&, first_index = threads.size()] {
        for (uint64_t count = 0; count < step_count; ++count) {
          for (size_t index = first_index; index < shards_.size(); index += options_.thread_count)
            step(shards_[index]);
        }
      });
    }
    threads.clear();
    const auto count = static_cast<double>(step_count * step_size * shards_.size());
    fmt::print("{:33} {:9.0f} /s, CPU {:6.2f} us each\n", name,
               count / stopwatch.GetElapsedSeconds(), 1e6 * cpu.GetElapsedSeconds() / count);
  }

  void PrintFootprint() const {
    uint64_t disk_bytes = 0;
    for (const auto& file : std::filesystem::directory_iterator(options_.directory)) {
      std::error_code error;  // Compaction may remove the file.
      const uint64_t size = file.file_size(error);
      disk_bytes += error ? 0 : size;
    }
    fmt::print("disk: {} bytes per chunk\n", disk_bytes / options_.chunk_count);
    std::ifstream status("/proc/self/status");
    for (std::string line; std::getline(status, line);) {
      if (line.starts_with("VmHWM")) fmt::print("peak memory{}\n", line.substr(line.find(':')));
    }
  }

  Environment& environment_;
  const IndexOptions& options_;
  ContainerTable containers_;
  std::unique_ptr<KeyValueStore> store_;
  std::deque<IndexShard> shards_;
};

}  // namespace
}  // namespace hivefs

int main(int argc, char** argv) {
  hivefs::IndexOptions options;
  CLI::App app("Measures one node's chunk index.");
  app.option_defaults()->always_capture_default();
  app.add_option("directory", options.directory, "Created, and removed at the end")
      ->required()
      ->check(CLI::NonexistentPath);
  app.add_option("--chunks", options.chunk_count)->check(CLI::Range(1e6, 1e11));
  app.add_option("--samples", options.sample_count, "Lookups per phase, and chunks per epoch")
      ->check(CLI::Range(1e4, 1e8));
  app.add_option("--memory-mebibytes", options.memory_mebibytes, "Of the key-value store")
      ->check(CLI::PositiveNumber);
  app.add_option("--shards", options.shard_count)->check(CLI::Range(1, 4096));
  app.add_option("--threads", options.thread_count)->check(CLI::PositiveNumber);
  app.add_flag("--cold", options.is_cold, "After the ingest, run with no page cache");
  CLI11_PARSE(app, argc, argv);
  if (2 * options.sample_count > options.chunk_count) {
    return app.exit(CLI::ValidationError("--samples exceeds half of --chunks"));
  }
  const auto environment = TakeValue(hivefs::LinuxEnvironment::Create({}));
  const hivefs::Status status =
      environment->Run(hivefs::IndexBenchmark(*environment, options).Run());
  std::filesystem::remove_all(options.directory);
  return status.ok() ? 0 : app.exit(CLI::ValidationError(status.message()));
}
