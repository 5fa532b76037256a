#include "io/rocksdb_store.h"

#include <absl/functional/function_ref.h>
#include <rocksdb/cache.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/perf_context.h>
#include <rocksdb/table.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <cstdlib>
#include <map>

#include "io/missing_file.h"
#include "io/rocksdb_block_loads.h"
#include "io/rocksdb_manifest.h"
#include "io/rocksdb_writes.h"
#include "io/thread_pool.h"

namespace hivefs {
namespace {

// Writes to the process's log. RocksDB's own logger fails an assertion on a full disk.
class RocksDbLogger final : public rocksdb::Logger {
 public:
  RocksDbLogger() : Logger(rocksdb::WARN_LEVEL) {}

  void LogHeader(const char* /*format*/, va_list /*arguments*/) override {}
  void Logv(const char* /*format*/, va_list /*arguments*/) override {}  // INFO_LEVEL.
  void Logv(rocksdb::InfoLogLevel level, const char* format, va_list arguments) override {
    if (level < rocksdb::WARN_LEVEL || level == rocksdb::HEADER_LEVEL) return;
    std::array<char, 1024> message{};
    std::ignore = std::vsnprintf(message.data(), message.size(), format, arguments);
    spdlog::log(level == rocksdb::WARN_LEVEL ? spdlog::level::warn : spdlog::level::err,
                "key-value store: {}", message.data());
  }
};

rocksdb::Options MakeOptions(uint64_t memory_bytes) {
  constexpr int kWriteBufferCount = 3;
  rocksdb::Options options;
  options.write_buffer_size = std::clamp(memory_bytes / 8, kMiB, 256 * kMiB);
  options.max_write_buffer_number = kWriteBufferCount;
  options.memtable_whole_key_filtering = true;
  options.memtable_prefix_bloom_size_ratio = 0.02;
  options.level_compaction_dynamic_level_bytes = true;
  options.max_bytes_for_level_base = std::max(256 * kMiB, 4 * options.write_buffer_size);
  // Each shard appends to a few key ranges, and a compaction rewrites a whole file at each.
  options.target_file_size_base = 16 * kMiB;
  // A write stall blocks an event loop, so compaction may fall far behind before one starts.
  options.level0_slowdown_writes_trigger = 48;
  options.level0_stop_writes_trigger = 96;
  options.max_background_jobs = 4;
  // RocksDB starts a thread for each further subcompaction, and aborts if a task limit refuses it.
  options.max_subcompactions = 1;
  options.compression = rocksdb::kNoCompression;
  options.bottommost_compression = rocksdb::kLZ4Compression;
  options.bytes_per_sync = kMiB;
  options.avoid_unnecessary_blocking_io = true;
  options.max_file_opening_threads = 4;
  options.max_manifest_file_size = 16 * kMiB;
  options.allow_fallocate = false;
  options.info_log = std::make_shared<RocksDbLogger>();
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  if (RocksDbBlockLoadCounter::kIsNeeded) {
    options.statistics = std::make_shared<RocksDbBlockLoadCounter>();
  }

  // Partitioned indexes and filters live in the cache, so memory does not grow with the store.
  rocksdb::BlockBasedTableOptions table;
  const uint64_t write_bytes =
      std::min(memory_bytes / 2, kWriteBufferCount * options.write_buffer_size);
  table.block_cache = rocksdb::NewLRUCache(memory_bytes - write_bytes);
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
  table.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  table.partition_filters = true;
  table.cache_index_and_filter_blocks = true;
  table.pin_l0_filter_and_index_blocks_in_cache = true;
  table.checksum = rocksdb::kXXH3;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  return options;
}

Status ConvertStatus(const rocksdb::Status& status, const std::string& directory) {
  if (status.ok()) return {};
  const std::string message = fmt::format("key-value store {}: {}", directory, status.ToString());
  if (status.IsCorruption()) return {ErrorCode::kCorruption, message};
  if (status.IsPathNotFound()) return {ErrorCode::kErrno, message, ENOENT};
  return {ErrorCode::kErrno, message, static_cast<uint64_t>(status.IsNoSpace() ? ENOSPC : EIO)};
}

// A full compaction costs the size of the store, and frees little unless the store is small or has
// many deletions: automatic compactions keep the upper levels at about a tenth of the last.
bool IsFullCompactionWorthwhile(rocksdb::DB& database) {
  constexpr uint64_t kMaxSmallStoreBytes = 2 * kGiB;
  rocksdb::TablePropertiesCollection tables;
  if (!database.GetPropertiesOfAllTables(&tables).ok()) return true;
  uint64_t size = 0;
  uint64_t entry_count = 0;
  uint64_t deletion_count = 0;
  for (const auto& [name, table] : tables) {
    size += table->data_size;
    entry_count += table->num_entries;
    deletion_count += table->num_deletions;
  }
  return size <= kMaxSmallStoreBytes || 8 * deletion_count >= entry_count;
}

// RocksDB merges all of level 0 with the base level in one compaction, whatever their size.
uint64_t GetLevel0CompactionBytes(rocksdb::DB& database) {
  uint64_t base_level = 0;
  std::map<std::string, std::string> statistics;
  database.GetIntProperty(rocksdb::DB::Properties::kBaseLevel, &base_level);
  database.GetMapProperty(rocksdb::DB::Properties::kCFStats, &statistics);
  const auto get_level_bytes = [&](uint64_t level) {
    // An empty level has no entry.
    const std::string& text = statistics[fmt::format("compaction.L{}.SizeBytes", level)];
    return std::strtoull(text.c_str(), nullptr, 10);
  };
  return get_level_bytes(0) + get_level_bytes(base_level);
}

// Holds the space for the files that the next DB::Open writes. The store works without it.
void AllocateBallast(BlockingDisk& disk, const std::string& directory, const std::string& path) {
  constexpr uint64_t kBallastBytes = kMiB;
  const Result<DiskSpace> space = disk.GetSpace(directory);
  if (!space.ok() || space->available_bytes < 8 * kBallastBytes) return;
  const auto file = disk.OpenFile(path, {.create = true});
  if (file.ok()) std::ignore = (*file)->Allocate(kBallastBytes);
}

class RocksDbStore final : public KeyValueStore {
 public:
  RocksDbStore(Environment& environment, std::shared_ptr<BlockingFile> lock,
               RocksDbWriteAdapter& adapter, std::unique_ptr<rocksdb::Env> database_environment,
               std::unique_ptr<rocksdb::DB> database)
      : environment_(environment),
        lock_(std::move(lock)),
        adapter_(adapter),
        database_environment_(std::move(database_environment)),
        database_(std::move(database)) {
    adapter_.ProtectFlushSpace(database_.get());
  }
  ~RocksDbStore() override {
    adapter_.ProtectFlushSpace(nullptr);
    database_->DisableManualCompaction();
  }

  std::optional<std::string> Get(std::string_view key) override {
    std::string value;
    const rocksdb::Status status = database_->Get({}, key, &value);
    if (status.IsNotFound()) return std::nullopt;
    ExitOnError(status);
    return value;
  }

  std::unique_ptr<KeyValueIterator> Scan(std::string_view begin, std::string_view end) override {
    return std::make_unique<Iterator>(*this, begin, end);
  }

  void Write(const KeyValueBatch& batch) override {
    rocksdb::WriteBatch changes;
    for (const auto& [begin, end] : batch.deleted_ranges)
      ExitOnError(changes.DeleteRange(begin, end));
    for (const auto& [key, value] : batch.values) {
      ExitOnError(value ? changes.Put(key, *value) : changes.Delete(key));
    }
    rocksdb::WriteOptions options;
    options.disableWAL = true;
    // memtable_insert_hint_per_batch must stay off: in RocksDB 7.8, concurrent batches with
    // range deletions then corrupt the memtable.
    ExitOnError(database_->Write(options, &changes));
    for (const auto& [begin, end] : batch.deleted_ranges) {
      compaction_thread_.Post(
          [this, begin, end] { std::ignore = CompactDeletedRange(begin, end); });
    }
  }

  Future<Status> Flush() override {
    return flush_thread_.Submit(
        [this] { return ConvertStatus(database_->Flush({}), database_->GetName()); });
  }

  KeyValueWorkspace GetWorkspace() override {
    // Below the base level, up to three background compactions and a manual one run at a time, each
    // on about 400 MiB (max_compaction_bytes).
    constexpr uint64_t kLowerLevelCompactionBytes = 2 * kGiB;
    uint64_t file_bytes = 0;
    uint64_t memtable_bytes = 0;
    database_->GetIntProperty(rocksdb::DB::Properties::kLiveSstFilesSize, &file_bytes);
    database_->GetIntProperty(rocksdb::DB::Properties::kCurSizeAllMemTables, &memtable_bytes);
    // The sizes of the levels are slow to get, and cannot lower the result for a small store.
    const uint64_t compacted_file_bytes =
        file_bytes <= kLowerLevelCompactionBytes
            ? file_bytes
            : std::min(file_bytes, GetRecentLevel0CompactionBytes() + kLowerLevelCompactionBytes);
    // The memtables are written twice: by their flush, and by the next compaction.
    return {memtable_bytes, (2 * memtable_bytes) + compacted_file_bytes};
  }

  Future<Status> Compact() override {
    return compaction_thread_.Submit([this] {
      if (!IsFullCompactionWorthwhile(*database_)) return Status();
      return CompactRange(nullptr, nullptr);
    });
  }

 private:
  class Iterator final : public KeyValueIterator {
   public:
    Iterator(RocksDbStore& store, std::string_view begin, std::string_view end)
        : store_(store), begin_(begin), end_(end), end_slice_(end_), cursor_(OpenCursor({})) {
      MoveCursor([this] { cursor_->Seek(begin_); });
    }

    bool IsValid() const override { return cursor_->Valid(); }
    void Next() override {
      MoveCursor([this] { cursor_->Next(); });
    }
    std::string_view key() const override { return cursor_->key().ToStringView(); }
    std::string_view value() const override { return cursor_->value().ToStringView(); }
    uint64_t GetSkippedCount() const override { return skipped_count_; }

   private:
    std::unique_ptr<rocksdb::Iterator> OpenCursor(rocksdb::ReadOptions options) const {
      // GetPrefixEnd gives an empty `end` for a range with no upper bound.
      if (!end_.empty()) options.iterate_upper_bound = &end_slice_;
      return std::unique_ptr<rocksdb::Iterator>(store_.database_->NewIterator(options));
    }

    void MoveCursor(absl::FunctionRef<void()> operation) {
      // The counters belong to the calling thread, and are enabled by default.
      const rocksdb::PerfContext& counters = *rocksdb::get_perf_context();
      const uint64_t earlier_count = counters.internal_delete_skipped_count;
      const bool is_complete = RocksDbBlockLoadCounter::LoadsAllBlocks(operation);
      skipped_count_ += counters.internal_delete_skipped_count - earlier_count;
      if (!cursor_->Valid()) store_.ExitOnError(cursor_->status());
      if (!is_complete) store_.ExitOnError(FindDroppedError());
    }

    // Only the code for range deletions drops errors, so a scan without it tells damage, for which
    // the node discards its store, from a transient read error.
    rocksdb::Status FindDroppedError() const {
      rocksdb::ReadOptions options;
      options.ignore_range_deletions = true;
      const std::unique_ptr<rocksdb::Iterator> cursor = OpenCursor(options);
      for (cursor->Seek(begin_); cursor->Valid();) cursor->Next();
      return cursor->status().ok() ? rocksdb::Status::IOError("a scan failed to load a block")
                                   : cursor->status();
    }

    RocksDbStore& store_;
    const std::string begin_;
    const std::string end_;
    const rocksdb::Slice end_slice_;
    const std::unique_ptr<rocksdb::Iterator> cursor_;
    uint64_t skipped_count_ = 0;
  };

  // The statistics of the levels visit every file while they hold RocksDB's mutex.
  uint64_t GetRecentLevel0CompactionBytes() {
    const auto now = std::chrono::steady_clock::now();
    if (now >= level0_expiry_time_.load()) {
      level0_compaction_bytes_ = GetLevel0CompactionBytes(*database_);
      level0_expiry_time_ = now + 1s;
    }
    return level0_compaction_bytes_;
  }

  Status CompactRange(const rocksdb::Slice* begin, const rocksdb::Slice* end) {
    rocksdb::CompactRangeOptions options;
    options.exclusive_manual_compaction = false;
    options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForceOptimized;
    const rocksdb::Status status = database_->CompactRange(options, begin, end);
    if (status.IsCorruption()) ExitOnError(status);
    return ConvertStatus(status, database_->GetName());
  }

  // RocksDB gives a range deletion no priority, and nothing writes to the range of a removed
  // replica again, so its rows could stay for weeks.
  Status CompactDeletedRange(const rocksdb::Slice& begin, const rocksdb::Slice& end) {
    constexpr uint64_t kMinCompactedBytes = 16 * kMiB;
    const rocksdb::Range range(begin, end);
    uint64_t byte_count = 0;
    std::ignore = database_->GetApproximateSizes(&range, 1, &byte_count);
    return byte_count < kMinCompactedBytes ? Status() : CompactRange(&begin, &end);
  }

  void ExitOnError(const rocksdb::Status& status) {
    if (!status.ok()) environment_.ExitWithError(ConvertStatus(status, database_->GetName()));
  }

  Environment& environment_;
  const std::shared_ptr<BlockingFile> lock_;
  RocksDbWriteAdapter& adapter_;  // `database_environment_` owns it.
  const std::unique_ptr<rocksdb::Env> database_environment_;
  const std::unique_ptr<rocksdb::DB> database_;
  std::atomic<uint64_t> level0_compaction_bytes_ = 0;
  std::atomic<std::chrono::steady_clock::time_point> level0_expiry_time_;
  ThreadPool flush_thread_{"store-flush", 1};
  ThreadPool compaction_thread_{"store-compact", 1};
};

}  // namespace

Result<std::unique_ptr<KeyValueStore>> OpenRocksDbStore(
    Environment& environment, const std::string& directory, KeyValueOptions options,
    BlockingDisk& disk, std::shared_ptr<rocksdb::FileSystem> files) {
  HIVEFS_TRY(BlockingDisk::CreateDirectories(directory));
  // RocksDB takes its own lock only after the MANIFEST has been repaired.
  auto lock = HIVEFS_TRY(disk.OpenFile(directory + "/IN-USE", {.create = true, .lock = true}));
  HIVEFS_TRY(TreatAbsenceAsDamage(RemoveUnsyncedManifestTail(disk, directory)));
  rocksdb::Options database_options = MakeOptions(options.memory_bytes);
  if (!files) files = rocksdb::FileSystem::Default();
  const std::string ballast_path = directory + "/BALLAST";
  // DB::Open must not get the error, since it then fails an assertion.
  const auto handle_full_disk = [&environment, &disk, ballast_path](const Status& error) {
    if (disk.RemoveFile(ballast_path).ok()) return;
    environment.ExitWithError(error.WithContext(
        "cannot open the key-value store; free space on its disk, and start again"));
  };
  const auto adapter = std::make_shared<RocksDbWriteAdapter>(files, disk, handle_full_disk);
  auto database_environment = rocksdb::NewCompositeEnv(adapter);
  database_options.env = database_environment.get();
  rocksdb::DB* database = nullptr;
  database_options.create_if_missing = !options.read_only;
  const rocksdb::Status status =
      options.read_only ? rocksdb::DB::OpenForReadOnly(database_options, directory, &database)
                        : rocksdb::DB::Open(database_options, directory, &database);
  HIVEFS_TRY(TreatAbsenceAsDamage(ConvertStatus(status, directory)));
  adapter->EnableWaitingForSpace();
  if (!options.read_only) AllocateBallast(disk, directory, ballast_path);
  return std::make_unique<RocksDbStore>(environment, std::move(lock), *adapter,
                                        std::move(database_environment),
                                        std::unique_ptr<rocksdb::DB>(database));
}

}  // namespace hivefs
