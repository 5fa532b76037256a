#include <fstream>
#include <set>

#include "base/key.h"
#include "unit/io/linux_test.h"

namespace hivefs {
namespace {

constexpr uint32_t kRowCount = 2400;
constexpr size_t kValueSize = 16 * kKiB;  // The rows fill three files of the last level.
constexpr int kCorruptionExitCode = 42;

class RocksDbDamageDeathTest : public LinuxTest {
 protected:
  // Damages the first block of the second of three files, and runs `body` with the store. The store
  // is created in the calling process, because RocksDB's threads do not survive a fork.
  void RunOnDamagedStore(const std::function<Task<>(KeyValueStore&)>& body) {
    RunOnLinux({}, [&](LinuxEnvironment& environment) -> Task<> {
      auto store = TakeValue(environment.OpenKeyValueStore(GetPath("store"), {}));
      for (uint32_t index = 0; index < kRowCount; ++index) WriteRow(*store, index);
      TakeValue(co_await store->Compact());
      store.reset();
      DamageSecondTable();
      store = TakeValue(environment.OpenKeyValueStore(GetPath("store"), {}));
      environment.SetExitHandler([this](const Status& error) {
        std::error_code ignored_error;
        std::filesystem::remove_all(GetPath(""), ignored_error);
        if (error.code() == ErrorCode::kCorruption) std::_Exit(kCorruptionExitCode);
      });
      co_await body(*store);
    });
  }

  // NOLINTNEXTLINE(readability-function-cognitive-complexity): EXPECT_EXIT has many branches.
  void ExpectCorruptionExit(const std::function<Task<>(KeyValueStore&)>& body) {
    GTEST_FLAG_SET(death_test_style, "threadsafe");
    EXPECT_EXIT(RunOnDamagedStore(body), testing::ExitedWithCode(kCorruptionExitCode), "");
  }

  static void WriteRow(KeyValueStore& store, uint32_t index) {
    KeyValueBatch batch;
    batch.values[MakeKey('k', index)] = GenerateBytes(kValueSize, index);
    store.Write(batch);
  }

  void DamageSecondTable() {
    std::set<std::filesystem::path> tables;
    for (const auto& entry : std::filesystem::directory_iterator(GetPath("store"))) {
      if (entry.path().extension() == ".sst" && entry.file_size() < 20 * kMiB) {
        tables.insert(entry.path());
      }
    }
    HIVEFS_CHECK(tables.size() == 3);
    std::fstream(*std::next(tables.begin())).seekp(100) << "damage";
  }
};

TEST_F(RocksDbDamageDeathTest, ScanDoesNotEndAtADamagedFile) {
  ExpectCorruptionExit([](KeyValueStore& store) -> Task<> {
    for (const auto cursor = store.Scan("k", "l"); cursor->IsValid();) cursor->Next();
    co_return;
  });
}

TEST_F(RocksDbDamageDeathTest, ScanDoesNotContinueWithTheOtherLevels) {
  ExpectCorruptionExit([](KeyValueStore& store) -> Task<> {
    WriteRow(store, kRowCount);
    const auto cursor = store.Scan("k", "l");
    while (cursor->key() != MakeKey('k', kRowCount)) cursor->Next();
    co_return;
  });
}

TEST_F(RocksDbDamageDeathTest, CompactionDoesNotDropADamagedFile) {
  ExpectCorruptionExit([](KeyValueStore& store) -> Task<> {
    for (uint32_t index = 0; index < kRowCount; index += 100) WriteRow(store, index);
    KeyValueBatch deletion;
    deletion.deleted_ranges.emplace_back(MakeKey('k', 10U), MakeKey('k', 20U));
    store.Write(deletion);
    std::ignore = co_await store.Compact();
  });
}

}  // namespace
}  // namespace hivefs
