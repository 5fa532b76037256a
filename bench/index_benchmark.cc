// Loads one node's production chunk index (ChunkIndex and CopyTable on their tables and RocksDB)
// with synthetic entries, and measures ingest, lookups, a restart and garbage collection. It has no
// network, Raft log or chunk bytes.

#include <fcntl.h>
#include <sys/mman.h>

#include <CLI/CLI.hpp>
#include <cstring>
#include <deque>
#include <filesystem>
#include <fstream>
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
  uint64_t epoch_chunk_count = 3'000'000;
  uint64_t memory_mebibytes = 8192;
  std::optional<uint64_t> page_cache_mebibytes;
  uint32_t shard_count = 128;
  uint32_t thread_count = 4;
};

// Returns the files under `directory` with their sizes, the smallest first.
std::multimap<uint64_t, std::string> ListFilesBySize(const std::string& directory) {
  std::multimap<uint64_t, std::string> files;
  for (const auto& file : std::filesystem::recursive_directory_iterator(directory)) {
    std::error_code error;  // A merge may remove the file.
    const uint64_t size = file.file_size(error);
    if (!error && size > 0) files.emplace(size, file.path());
  }
  return files;
}

uint64_t CountCachedBytes(const FileDescriptor& file, uint64_t size) {
  void* mapping = mmap(nullptr, size, PROT_READ, MAP_SHARED, file.get(), 0);
  std::vector<unsigned char> is_cached((size / kDiskBlockSize) + 1);
  HIVEFS_CHECK(mapping != MAP_FAILED && mincore(mapping, size, is_cached.data()) == 0);
  munmap(mapping, size);
  return std::ranges::count(is_cached, 1) * kDiskBlockSize;
}

// Evicts the largest files until at most `limit_bytes` are cached. Returns the earlier size.
uint64_t TrimPageCache(const std::string& directory, uint64_t limit_bytes) {
  uint64_t cached_bytes = 0;
  for (const auto& [size, path] : ListFilesBySize(directory)) {
    const Result<FileDescriptor> file = OpenDescriptor(path, O_RDONLY);
    if (!file.ok()) continue;
    cached_bytes += CountCachedBytes(*file, size);
    if (cached_bytes > limit_bytes) posix_fadvise(file->get(), 0, 0, POSIX_FADV_DONTNEED);
  }
  return cached_bytes;
}

// Returns a number from a file of /proc/self, such as "VmHWM:" of "status".
uint64_t ReadProcessField(const std::string& file_name, std::string_view field) {
  std::ifstream file("/proc/self/" + file_name);
  std::string word;
  while (file >> word && word != field) continue;
  uint64_t value = 0;
  file >> value;
  return value;
}

struct IndexNode {
  Environment& environment;
  const IndexOptions& options;
  ContainerTable containers{environment.GetDisk(), {options.directory}, 0};
  RunDirectory runs{std::make_shared<TemporarySpace>(environment.GetDisk(), options.directory),
                    options.directory + "/index"};
  std::unique_ptr<KeyValueStore> store;
};

class IndexShard {
 public:
  IndexShard(IndexNode& node, ShardId id)
      : id_(id),
        shard_count_(node.options.shard_count),
        memory_(DivideIndexMemory(node.options.memory_mebibytes * kMiB / 16 * 3 / shard_count_)),
        stores_(node.environment, *node.store, id, {}, [] {}),
        table_(node.environment, node.runs, stores_.local(), id, memory_),
        index_(stores_.replicated(), table_, memory_.entry_cache_bytes),
        copies_(stores_.local(), table_, node.containers, usage_) {}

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

  // Each of these is a request for kEntryChunkCount chunks.
  Task<> OfferDuplicates() {
    const std::vector<ChunkHash> hashes = PickHashes(0);
    co_await index_.PrefetchEntries(hashes);
    for (const ChunkHash& hash : hashes) {
      HIVEFS_CHECK(index_.GetEntry(hash).size == kChunkSize && copies_.HoldsIndexedChunk(hash));
    }
  }
  Task<> OfferNewChunks() {
    const std::vector<ChunkHash> hashes = PickHashes(GetChunkCount());
    co_await index_.PrefetchEntries(hashes);
    for (const ChunkHash& hash : hashes) HIVEFS_CHECK(index_.GetEntry(hash).size == 0);
  }
  Task<> LocateChunks() {
    const std::vector<ChunkHash> hashes = PickHashes(0);
    co_await copies_.PrefetchLocations(hashes);
    for (const ChunkHash& hash : hashes) HIVEFS_CHECK(copies_.FindLocation(hash));
  }

  // Checks that every chunk has one reference and a location.
  Task<> ScanRows() {
    uint64_t row_count = 0;
    const auto check_row = [&](const TableRow& row) {
      const auto& [entry, location] = row.values;
      HIVEFS_CHECK(entry && location && Decode<ChunkIndexEntry>(*entry)->reference_count == 1);
      ++row_count;
    };
    for (std::optional<ChunkHash> cursor; (cursor = table_.VisitRows(cursor, 16384, check_row));) {
      co_await YieldToLoop();
    }
    HIVEFS_CHECK(row_count == GetChunkCount());
  }

  // One epoch, which adds `delta` to the counts of the chunks [begin, end).
  Task<> CollectEpoch(uint64_t begin, uint64_t end, int64_t delta) {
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
      co_await YieldToLoop();
    }
    while (index_.GetSummary().swept_epoch < epoch) {
      ApplyEntry([&] {
        const std::vector<ChunkHash> deleted =
            index_.SweepChunks(index_.PlanSweep({epoch, kPageCount}));
        table_.StartPrefetch(deleted, kLocationColumn);
        for (const ChunkHash& hash : deleted) copies_.EraseChunk(hash);
      });
      co_await YieldToLoop();
    }
  }

  uint64_t GetChunkCount() const { return index_.GetSummary().chunk_count; }
  void CommitWrites() { stores_.WriteBatch(); }

 private:
  ChunkHash MakeHash(uint64_t number) const { return ComputeChunkHash(MakeKey(id_, number)); }

  std::vector<ChunkHash> PickHashes(uint64_t first_number) {
    std::vector<ChunkHash> hashes(kEntryChunkCount);
    for (ChunkHash& hash : hashes) hash = MakeHash(first_number + (random_() % GetChunkCount()));
    return hashes;
  }

  void ApplyEntry(absl::FunctionRef<void()> apply) {
    stores_.BeginApply();
    {
      const auto batch = table_.BeginBatch();
      apply();
    }
    stores_.EndApply(stores_.applied().position.index + 1, {});
    stores_.StartWriteIfLarge(kMiB);
  }

  const ShardId id_;
  const uint32_t shard_count_;
  std::mt19937_64 random_{std::random_device{}()};
  const IndexMemory memory_;
  RaftReplicaStores stores_;
  ChunkTable table_;
  ContainerUsageMap usage_;
  ChunkIndex index_;
  CopyTable copies_;
};

class IndexBenchmark {
 public:
  IndexBenchmark(Environment& environment, const IndexOptions& options)
      : node_{environment, options}, shards_(options.shard_count) {
    node_.containers.SetDiskSpace(0, DiskSpace());
    for (uint64_t index = 0; index <= options.chunk_count / kContainerChunkCount; ++index) {
      node_.containers.AddContainer({(uint64_t{1} << 55) + index}, 0);
    }
  }

  Task<Status> Run() {
    const IndexOptions& options = node_.options;
    HIVEFS_CO_TRY(co_await node_.runs.GetDisk().CreateDirectories(node_.runs.GetPath()));
    const std::jthread cache_limiter([&](const std::stop_token& stop) {
      for (; options.page_cache_mebibytes && !stop.stop_requested();
           std::this_thread::sleep_for(1s)) {
        const uint64_t size =
            TrimPageCache(options.directory, *options.page_cache_mebibytes * kMiB);
        peak_cached_bytes_ = std::max(peak_cached_bytes_.load(), size);
      }
    });
    co_await OpenShards();
    const uint64_t chunk_count = GetShardShare(options.chunk_count);
    co_await MeasureIngest(chunk_count);
    co_await MeasureLookups("offer of a duplicate", &IndexShard::OfferDuplicates);
    co_await MeasureLookups("offer of a new chunk", &IndexShard::OfferNewChunks);
    co_await MeasureLookups("location for a read", &IndexShard::LocateChunks);
    co_await CloseShards();

    if (options.page_cache_mebibytes) TrimPageCache(options.directory, 0);
    const Stopwatch restart;
    co_await OpenShards();
    fmt::print("restart: {:.2f} s\n", restart.GetElapsedSeconds());
    co_await MeasurePhase("scan and check of a row", chunk_count, &IndexShard::ScanRows);
    co_await MeasureCollection(chunk_count);
    co_await CloseShards();
    PrintFootprint();
    co_return Status();
  }

 private:
  using ShardStep = std::function<Task<>(IndexShard&)>;

  // Rounds up to whole entries.
  uint64_t GetShardShare(uint64_t chunk_count) const {
    return (((chunk_count - 1) / shards_.size() / kEntryChunkCount) + 1) * kEntryChunkCount;
  }

  // Runs `step` concurrently with the index of each shard, on that shard's loop.
  Task<> RunOnShards(const std::function<Task<>(size_t)>& step) {
    const std::span loops = node_.environment.GetLoops();
    std::vector<Future<>> completions;
    for (size_t index = 0; index < shards_.size(); ++index) {
      const Promise<> completed;
      completions.push_back(completed.GetFuture());
      loops[index % loops.size()]->Post([&step, index, completed] {
        const auto scope = std::make_shared<TaskScope>();
        scope->Spawn([&step, index, completed, scope]() -> Task<> {
          co_await step(index);
          scope->loop().Post([scope, completed] { completed.SetValue(); });
        });
      });
    }
    for (const Future<>& completion : completions) co_await completion;
  }

  Task<> OpenShards() {
    node_.store = TakeValue(node_.environment.OpenKeyValueStore(
        node_.options.directory + "/store", {node_.options.memory_mebibytes * kMiB / 4}));
    co_await RunOnShards([this](uint32_t index) -> Task<> {
      shards_[index] = std::make_unique<IndexShard>(node_, ShardId{index + 1});
      co_return;
    });
  }

  Task<bool> FlushShards() {
    co_await RunOnShards(
        [this](size_t index) -> Task<> { co_return shards_[index]->CommitWrites(); });
    TakeValue(co_await node_.store->Flush());
    co_return true;
  }

  Task<> CloseShards() {
    co_await node_.runs.RemoveGarbage(FlushShards());
    co_await RunOnShards([this](size_t index) -> Task<> { co_return shards_[index].reset(); });
    TakeValue(co_await node_.store->Flush());
    node_.store.reset();
  }

  Task<> MeasureIngest(uint64_t chunk_count) {
    Semaphore removal_mutex(1);
    TaskScope scope;
    scope.Spawn([&]() -> Task<> {
      while (true) {
        co_await SleepFor(1s);
        const Semaphore::Permit lock = co_await removal_mutex.Acquire();
        if (node_.runs.IsRemovalDue()) co_await node_.runs.RemoveGarbage(FlushShards());
      }
    });
    const uint64_t epoch_chunk_count = GetShardShare(node_.options.epoch_chunk_count);
    const ShardStep ingest = [&](IndexShard& shard) -> Task<> {
      for (uint64_t begin = 0; begin < chunk_count; begin += epoch_chunk_count) {
        while (shard.GetChunkCount() < std::min(begin + epoch_chunk_count, chunk_count)) {
          shard.IngestEntry();
          co_await YieldToLoop();
        }
        co_await shard.CollectEpoch(begin, shard.GetChunkCount(), 1);
      }
    };
    co_await MeasurePhase("ingest and first count", chunk_count, ingest);
    co_await removal_mutex.Acquire();
  }

  Task<> MeasureLookups(std::string_view name, Task<> (IndexShard::*request)()) {
    const uint64_t lookup_count = GetShardShare(node_.options.sample_count);
    const ShardStep look_up = [&](IndexShard& shard) -> Task<> {
      for (uint64_t count = 0; count < lookup_count; count += kEntryChunkCount) {
        co_await (shard.*request)();
      }
    };
    co_await MeasurePhase(name, lookup_count, look_up);
  }

  Task<> MeasureCollection(uint64_t chunk_count) {
    const uint64_t garbage_count = GetShardShare(node_.options.sample_count);
    const ShardStep run_empty_epoch = [](IndexShard& shard) { return shard.CollectEpoch(0, 0, 0); };
    const ShardStep collect = [&](IndexShard& shard) -> Task<> {
      co_await shard.CollectEpoch(0, garbage_count, -1);
      co_await run_empty_epoch(shard);
      HIVEFS_CHECK(shard.GetChunkCount() == chunk_count - garbage_count);
    };
    co_await MeasurePhase("unreference, condemn, delete", garbage_count, collect);
    co_await MeasurePhase("epoch of a shard with no garbage", 1, run_empty_epoch);
  }

  // `step` does `operation_count` operations on each shard. The CPU time includes merges and
  // RocksDB's background threads.
  Task<> MeasurePhase(std::string_view name, uint64_t operation_count, const ShardStep& step) {
    const Stopwatch stopwatch;
    const CpuStopwatch cpu({0});
    co_await RunOnShards([&](size_t index) { return step(*shards_[index]); });
    const auto count = static_cast<double>(operation_count * shards_.size());
    fmt::print("{:33} {:9.0f} /s, CPU {:6.2f} us each\n", name,
               count / stopwatch.GetElapsedSeconds(), 1e6 * cpu.GetElapsedSeconds() / count);
    std::fflush(stdout);
  }

  void PrintFootprint() const {
    uint64_t disk_bytes = 0;
    for (const auto& [size, path] : ListFilesBySize(node_.options.directory)) disk_bytes += size;
    fmt::print("disk: {} bytes per chunk stored, {} written\n",
               disk_bytes / node_.options.chunk_count,
               ReadProcessField("io", "write_bytes:") / node_.options.chunk_count);
    fmt::print("peak memory: {} MiB\n", ReadProcessField("status", "VmHWM:") / 1024);
    if (peak_cached_bytes_ > 0) fmt::print("peak page cache: {} MiB\n", peak_cached_bytes_ / kMiB);
  }

  IndexNode node_;
  std::vector<std::unique_ptr<IndexShard>> shards_;
  std::atomic<uint64_t> peak_cached_bytes_ = 0;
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
  app.add_option("--samples", options.sample_count, "Lookups per phase, and chunks to delete")
      ->check(CLI::Range(1e4, 1e8));
  app.add_option("--epoch-chunks", options.epoch_chunk_count, "Chunks ingested between GC epochs")
      ->check(CLI::Range(1e4, 1e8));
  app.add_option("--memory-mebibytes", options.memory_mebibytes, "As node.memory")
      ->check(CLI::PositiveNumber);
  app.add_option("--shards", options.shard_count)->check(CLI::Range(1, 4096));
  app.add_option("--threads", options.thread_count)->check(CLI::PositiveNumber);
  app.add_option("--page-cache-mebibytes", options.page_cache_mebibytes,
                 "Evict cached files beyond this every second, and all before the restart");
  CLI11_PARSE(app, argc, argv);
  if (2 * options.sample_count > options.chunk_count) {
    return app.exit(CLI::ValidationError("--samples exceeds half of --chunks"));
  }
  const auto environment = TakeValue(hivefs::LinuxEnvironment::Create(
      {.loop_count = options.thread_count, .worker_count = options.thread_count}));
  const hivefs::Status status =
      environment->Run(hivefs::IndexBenchmark(*environment, options).Run());
  std::filesystem::remove_all(options.directory);
  return status.ok() ? 0 : app.exit(CLI::ValidationError(status.message()));
}
