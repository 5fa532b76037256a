#include <absl/cleanup/cleanup.h>
#include <pthread.h>
#include <rocksdb/env.h>
#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/spdlog.h>

#include "async/wait.h"
#include "base/key.h"
#include "io/rocksdb_store.h"
#include "unit/io/linux_test.h"

namespace hivefs {
namespace {

class RocksDbCompactionTest : public LinuxTest {
 protected:
  static constexpr uint64_t kRowBytes = 64 * kKiB;

  // The keys are scattered, so that all files of level 0 overlap.
  static void WriteRows(KeyValueStore& store, uint64_t byte_count) {
    const std::string value = GenerateBytes(kRowBytes, 1);
    std::mt19937_64 random(byte_count);
    for (uint64_t index = 0; index < byte_count / kRowBytes; ++index) {
      KeyValueBatch batch;
      batch.values[MakeKey('k', uint64_t{random()})] = value;
      store.Write(batch);
    }
  }

  // RocksDB runs its compactions in the pool LOW.
  static auto PauseCompactions() {
    rocksdb::Env* const rocksdb_environment = rocksdb::Env::Default();
    const int thread_count = rocksdb_environment->GetBackgroundThreads(rocksdb::Env::LOW);
    rocksdb_environment->SetBackgroundThreads(0, rocksdb::Env::LOW);
    return absl::Cleanup(
        [=] { rocksdb_environment->SetBackgroundThreads(thread_count, rocksdb::Env::LOW); });
  }

  // pthread_create fails with EAGAIN, as under a task limit, because no stack of this size fits.
  static auto RefuseNewThreads() {
    const auto set_stack_size = [](size_t size) {
      pthread_attr_t attributes;
      size_t previous_size = 0;
      HIVEFS_CHECK(pthread_getattr_default_np(&attributes) == 0 &&
                   pthread_attr_getstacksize(&attributes, &previous_size) == 0 &&
                   pthread_attr_setstacksize(&attributes, size) == 0 &&
                   pthread_setattr_default_np(&attributes) == 0);
      pthread_attr_destroy(&attributes);
      return previous_size;
    };
    return absl::Cleanup([=, size = set_stack_size(size_t{1} << 60)] { set_stack_size(size); });
  }
};

TEST_F(RocksDbCompactionTest, CompactsWhileNoThreadCanStart) {
  RunOnLinux({}, [&](LinuxEnvironment& environment) -> Task<> {
    const auto store =
        TakeValue(environment.OpenKeyValueStore(GetPath("store"), {.memory_bytes = 8 * kMiB}));
    {
      const auto refusal = RefuseNewThreads();
      // Writes stop at 96 files of 1 MiB in level 0, so compactions must run meanwhile.
      WriteRows(*store, 128 * kMiB);
    }
    uint64_t row_count = 0;
    for (const auto cursor = store->Scan("k", "l"); cursor->IsValid(); cursor->Next()) ++row_count;
    EXPECT_EQ(row_count, 128 * kMiB / kRowBytes);
    co_return;
  });
}

TEST_F(RocksDbCompactionTest, WorkspaceCoversALargeLevel0) {
  RunOnLinux({}, [&](LinuxEnvironment& environment) -> Task<> {
    auto store =
        TakeValue(environment.OpenKeyValueStore(GetPath("store"), {.memory_bytes = 512 * kMiB}));
    const auto pause = PauseCompactions();
    constexpr uint64_t kLevel0Bytes = (2 * kGiB) + (64 * kMiB);
    WriteRows(*store, kLevel0Bytes);
    TakeValue(co_await store->Flush());
    EXPECT_GE(store->GetWorkspace().total_bytes, kLevel0Bytes);
    store.reset();
  });
}

TEST_F(RocksDbCompactionTest, CompactionLeavesTheSpaceOfAFlush) {
  struct NearlyFullDisk final : BlockingDisk {
    Result<DiskSpace> GetSpace(const std::string& /*path*/) override {
      ++query_count;
      return DiskSpace{.total_bytes = 16 * kGiB, .available_bytes = available_bytes};
    }
    std::atomic<uint64_t> available_bytes = 16 * kMiB;
    std::atomic<int> query_count = 0;
  } disk;
  RunOnLinux({}, [&](LinuxEnvironment& environment) -> Task<> {
    const auto store =
        TakeValue(OpenRocksDbStore(environment, GetPath("store"), {}, disk, nullptr));
    for (const uint64_t byte_count : {kMiB, 2 * kMiB}) {
      WriteRows(*store, byte_count);
      TakeValue(co_await store->Flush());
    }
    disk.query_count = 0;
    const Future<Status> compaction = store->Compact();
    std::optional<Status> outcome;
    while (disk.query_count < 2 && !outcome) outcome = co_await AwaitFor(10ms, compaction);
    WriteRows(*store, kMiB);
    TakeValue(co_await store->Flush());
    EXPECT_FALSE(outcome);
    disk.available_bytes = kGiB;
    TakeValue(co_await compaction);
  });
}

TEST_F(RocksDbCompactionTest, DeletedRangeReturnsItsSpaceByItself) {
  RunOnLinux({}, [&](LinuxEnvironment& environment) -> Task<> {
    const auto store = TakeValue(environment.OpenKeyValueStore(GetPath("store"), {}));
    WriteRows(*store, 24 * kMiB);
    TakeValue(co_await store->Flush());
    store->Write({.deleted_ranges = {{"k", "l"}}});
    const TimePoint deadline = GetTime() + 60s;
    while (store->GetWorkspace().total_bytes > 8 * kMiB && GetTime() < deadline)
      co_await SleepFor(10ms);
    EXPECT_LE(store->GetWorkspace().total_bytes, 8 * kMiB);
  });
}

TEST_F(RocksDbCompactionTest, LogsAWriteStallAsAWarning) {
  const auto sink = std::make_shared<spdlog::sinks::ringbuffer_sink_mt>(1000);
  const absl::Cleanup restore_logger = [logger = spdlog::default_logger()] {
    spdlog::set_default_logger(logger);
  };
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("store", sink));
  RunOnLinux({}, [&](LinuxEnvironment& environment) -> Task<> {
    auto store =
        TakeValue(environment.OpenKeyValueStore(GetPath("store"), {.memory_bytes = 8 * kMiB}));
    const auto pause = PauseCompactions();
    while (sink->last_formatted().empty()) WriteRows(*store, kMiB);
    store.reset();
    co_return;
  });
  EXPECT_THAT(sink->last_formatted(),
              testing::Contains(testing::ContainsRegex("warning.*(Stalling|Stopping) writes")));
}

}  // namespace
}  // namespace hivefs
