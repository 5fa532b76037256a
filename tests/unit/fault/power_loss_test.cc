#include <fcntl.h>
#include <sys/wait.h>

#include <set>
#include <thread>

#include "fault/fault_control.h"
#include "fault/injector.h"
#include "io/fault_injector.h"
#include "unit/io/linux_test.h"

namespace hivefs {
namespace {

using testing::ElementsAre;

Buffer FillBuffer(size_t size, char byte) { return Buffer::FromString(std::string(size, byte)); }

class PowerLossTest : public LinuxTest {
 protected:
  PowerLossTest() { TakeValue(BlockingDisk::CreateDirectories(GetPath("data"))); }

  std::shared_ptr<FaultInjector> CreateInjector() {
    return TakeValue(CreateFaultInjector(GetPath("faults")));
  }
  BlockingDisk& StartProcess() {
    injector_.reset();
    injector_ = CreateInjector();
    return injector_->GetDisk();
  }
  PowerLossReport CutPower(uint64_t seed) {
    injector_.reset();
    return TakeValue(ApplyPowerLoss(GetPath("faults"), seed));
  }

  std::shared_ptr<BlockingFile> OpenFile(const std::string& name) {
    return TakeValue(injector_->GetDisk().OpenFile(GetPath("data/" + name), {.create = true}));
  }
  std::shared_ptr<BlockingFile> CreateSyncedFile(const std::string& name, const Buffer& contents) {
    auto file = OpenFile(name);
    TakeValue(file->Truncate(0));
    TakeValue(file->Write(0, {contents}));
    TakeValue(file->Sync());
    return file;
  }
  void SyncDataDirectory() { TakeValue(injector_->GetDisk().SyncDirectory(GetPath("data"))); }
  std::string ReadFile(const std::string& name) {
    const auto contents = ReadFileContents(GetPath("data/" + name));
    return contents.ok() ? *contents : "absent";
  }
  void SetDiskFaults(DiskFaults faults, uint64_t seed = 0) {
    TakeValue(WriteFaultSettings(GetPath("faults"), {.disk = std::move(faults), .seed = seed}));
  }

 private:
  std::shared_ptr<FaultInjector> injector_;
};

TEST_F(PowerLossTest, KeepsDropsAndTearsOnlyUnsyncedSectors) {
  const auto run = [this](uint64_t seed) {
    StartProcess();
    const auto file = CreateSyncedFile("file", FillBuffer(3 * kDiskBlockSize, 'a'));
    SyncDataDirectory();
    TakeValue(file->Write(kDiskBlockSize, {FillBuffer(kDiskBlockSize, 'b')}));
    StartProcess();  // A restart syncs nothing.
    TakeValue(OpenFile("file")->Write(kDiskBlockSize, {FillBuffer(kDiskBlockSize, 'c')}));
    const PowerLossReport report = CutPower(seed);
    std::string contents = ReadFile("file");
    EXPECT_EQ(report.dropped_sector_count + report.torn_sector_count == 0,
              std::ranges::count(contents, 'c') == kDiskBlockSize);
    return contents;
  };
  std::set<std::string> sector_outcomes;
  for (uint64_t seed = 0; seed < 30; ++seed) {
    const std::string contents = run(seed);
    EXPECT_EQ(contents, run(seed));
    EXPECT_EQ(contents.substr(0, kDiskBlockSize) + contents.substr(2 * kDiskBlockSize),
              std::string(2 * kDiskBlockSize, 'a'));
    for (size_t offset = kDiskBlockSize; offset < 2 * kDiskBlockSize; offset += 512) {
      sector_outcomes.insert(std::string{contents[offset], contents[offset + 511]});
    }
  }
  EXPECT_THAT(sector_outcomes, ElementsAre("aa", "ba", "bb", "cb", "cc"));
}

TEST_F(PowerLossTest, WriteAndSyncProtectsOnlyItsOwnRange) {
  std::set<char> first_bytes;
  for (uint64_t seed = 0; seed < 20; ++seed) {
    StartProcess();
    const auto file = CreateSyncedFile("file", FillBuffer(kDiskBlockSize, 'a'));
    SyncDataDirectory();
    TakeValue(file->Write(0, {FillBuffer(kDiskBlockSize, 'b')}));
    TakeValue(file->WriteAndSync(kDiskBlockSize, {FillBuffer(kDiskBlockSize, 'c')}));
    CutPower(seed);
    EXPECT_EQ(ReadFile("file").substr(kDiskBlockSize), std::string(kDiskBlockSize, 'c'));
    first_bytes.insert(ReadFile("file")[0]);
  }
  EXPECT_THAT(first_bytes, ElementsAre('a', 'b'));
}

TEST_F(PowerLossTest, UndoesSizeChanges) {
  std::set<size_t> sizes;
  for (uint64_t seed = 0; seed < 40; ++seed) {
    StartProcess();
    const auto file = CreateSyncedFile("file", FillBuffer(3000, 'a'));
    SyncDataDirectory();
    TakeValue(file->Truncate(100));
    TakeValue(file->Write(100, {FillBuffer(900, 'b')}));
    TakeValue(file->Allocate(5000));
    CutPower(seed);
    const std::string contents = ReadFile("file");
    sizes.insert(contents.size());
    EXPECT_EQ(std::ranges::count(contents, 'a'), contents.size() == 3000 ? 3000 : 100);
  }
  EXPECT_THAT(sizes, ElementsAre(100, 1000, 3000, 5000));
}

TEST_F(PowerLossTest, UndoesOnlyUnsyncedDirectoryOperations) {
  std::map<bool, std::set<std::string>> outcomes;
  for (uint64_t seed = 0; seed < 80; ++seed) {
    BlockingDisk& disk = StartProcess();
    std::filesystem::remove(GetPath("data/temporary"));
    CreateSyncedFile("target", Buffer::CopyFrom("old"));
    CreateSyncedFile("other", Buffer::CopyFrom("other"));
    SyncDataDirectory();
    CreateSyncedFile("temporary", Buffer::CopyFrom("new"));
    TakeValue(disk.RenameFile(GetPath("data/temporary"), GetPath("data/target")));
    TakeValue(disk.RemoveFile(GetPath("data/other")));
    const bool is_synced = seed % 4 == 0;
    if (is_synced) SyncDataDirectory();
    CutPower(seed);
    outcomes[is_synced].insert(
        fmt::format("{} {} {}", ReadFile("temporary"), ReadFile("target"), ReadFile("other")));
  }
  EXPECT_THAT(outcomes[true], ElementsAre("absent new absent"));
  EXPECT_THAT(outcomes[false], ElementsAre("absent new absent", "absent new other",
                                           "absent old other", "new old other"));
}

TEST_F(PowerLossTest, RefusesWhileTheProcessRuns) {
  StartProcess();
  EXPECT_EQ(ApplyPowerLoss(GetPath("faults"), 0).status().code(), ErrorCode::kBusy);
}

TEST_F(PowerLossTest, InjectsErrorsBitFlipsAndACapacityLimit) {
  BlockingDisk& disk = StartProcess();
  const auto file = OpenFile("file");
  SetDiskFaults({.path_substring = "/file",
                 .read_error_probability = 1,
                 .write_error_probability = 1,
                 .sync_error_probability = 1});
  EXPECT_EQ(file->Read(0, {}).status().ToErrno(), EIO);
  EXPECT_EQ(file->Write(0, {FillBuffer(1, 'a')}).ToErrno(), EIO);
  EXPECT_EQ(file->Sync().ToErrno(), EIO);
  EXPECT_TRUE(OpenFile("other")->Sync().ok());

  SetDiskFaults(
      {.bit_flip_probability = 1, .capacity_bytes = 1000, .data_directory = GetPath("data")});
  TakeValue(file->Write(0, {FillBuffer(600, 'a')}));
  EXPECT_EQ(std::ranges::count(ReadFile("file"), 'a'), 599);
  EXPECT_EQ(disk.GetSpace(GetPath("data"))->available_bytes, 400);
  EXPECT_EQ(file->Write(600, {FillBuffer(401, 'a')}).ToErrno(), ENOSPC);
  TakeValue(disk.RemoveFile(file->path()));
  EXPECT_TRUE(OpenFile("other")->Allocate(1000).ok());
}

// Flushes increasing versions, and writes each confirmed one to `confirmations`.
Task<> FlushUntilKilled(KeyValueStore& store, int confirmations) {
  for (int version = std::stoi(store.Get("version").value_or("0")) + 1;; ++version) {
    // The long key makes a MANIFEST record span several sectors.
    store.Write({.values = {{"version", std::to_string(version)}, {std::string(2000, 'z'), ""}}});
    TakeValue(co_await store.Flush());
    HIVEFS_CHECK(write(confirmations, &version, sizeof(version)) > 0);
  }
}

// Runs the current test in another process as the victim, kills that `delay` after its first
// confirmation, and returns its last confirmed version.
int RunVictim(const std::string& directory, Duration delay) {
  std::array<int, 2> pipe{};
  HIVEFS_CHECK(pipe2(pipe.data(), O_CLOEXEC) == 0);
  const FileDescriptor confirmations(pipe[0]);
  const std::string variable = "HIVEFS_TEST_VICTIM_DIRECTORY=" + directory;
  const std::string temporary_directory = "TMPDIR=" + directory;  // The victim cannot clean up.
  const std::array<const char*, 3> variables = {variable.c_str(), temporary_directory.c_str()};
  const pid_t pid = fork();
  HIVEFS_CHECK(pid >= 0);
  if (pid == 0) {
    dup2(pipe[1], STDIN_FILENO);
    dup2(open("/dev/null", O_WRONLY), STDOUT_FILENO);
    _exit(execle("/proc/self/exe", "victim", "--gtest_filter=*.KeyValueStoreKeepsFlushedBatches",
                 nullptr, variables.data()));
  }
  close(pipe[1]);
  int version = 0;
  EXPECT_GT(read(confirmations.get(), &version, sizeof(version)), 0);
  std::this_thread::sleep_for(delay);
  kill(pid, SIGKILL);
  waitpid(pid, nullptr, 0);
  while (read(confirmations.get(), &version, sizeof(version)) > 0) {
  }
  return version;
}

TEST_F(PowerLossTest, KeyValueStoreKeepsFlushedBatches) {
  const char* victim_directory = getenv("HIVEFS_TEST_VICTIM_DIRECTORY");
  const std::string directory = victim_directory != nullptr ? victim_directory : GetPath("");
  int flushed_version = 0;
  for (uint64_t seed = 0; seed < 40; ++seed) {
    RunOnLinux({.fault_injector = TakeValue(CreateFaultInjector(directory + "faults"))},
               [&](Environment& environment) -> Task<> {
                 const auto store =
                     TakeValue(environment.OpenKeyValueStore(directory + "data", {}));
                 if (victim_directory != nullptr) co_await FlushUntilKilled(*store, STDIN_FILENO);
                 EXPECT_GE(std::stoi(store->Get("version").value_or("0")), flushed_version);
               });
    flushed_version = RunVictim(directory, seed * 300us);
    CutPower(seed);
  }
}

TEST_F(PowerLossTest, KeyValueStoreTellsATornManifestTailFromDamage) {
  RunOnLinux({}, [this](Environment& environment) -> Task<> {
    const auto open_store = [&] { return environment.OpenKeyValueStore(GetPath("data"), {}); };
    const auto open_manifest = [this] {
      const std::string name = ReadFile("CURRENT");
      return TakeValue(
          BlockingDisk().OpenFile(GetPath("data/" + name.substr(0, name.size() - 1)), {}));
    };
    TakeValue(open_store())->Write({.values = {{"key", "value"}}});
    auto manifest = open_manifest();
    TakeValue(manifest->Write(*manifest->GetSize(), {FillBuffer(1000, 1)}));
    EXPECT_EQ(TakeValue(open_store())->Get("key"), "value");

    manifest = open_manifest();
    TakeValue(manifest->Write(*manifest->GetSize() - 2, {FillBuffer(2, 'x')}));
    EXPECT_EQ(open_store().status().code(), ErrorCode::kCorruption);
    co_return;
  });
}

TEST_F(PowerLossTest, KeyValueStoreTakesNoManifestDamageForATornTail) {
  RunOnLinux({}, [this](Environment& environment) -> Task<> {
    const auto open_store = [&] { return environment.OpenKeyValueStore(GetPath("data"), {}); };
    TakeValue(open_store())->Write({.values = {{"key", "value"}}});
    std::string name = ReadFile("CURRENT");
    name.pop_back();
    const std::string content = ReadFile(name);
    const auto manifest = TakeValue(BlockingDisk().OpenFile(GetPath("data/" + name), {}));
    for (size_t offset = 0; offset <= content.find_last_not_of('\0') && !HasFailure(); ++offset) {
      for (const Buffer& damage : {FillBuffer(1, static_cast<char>(content[offset] ^ 0x40)),
                                   FillBuffer(content.size() - offset, 0)}) {
        TakeValue(manifest->Write(offset, {damage}));
        EXPECT_EQ(open_store().status().code(), ErrorCode::kCorruption) << offset;
        TakeValue(manifest->Write(0, {Buffer::FromString(content)}));
      }
    }
    EXPECT_EQ(TakeValue(open_store())->Get("key"), "value");
    co_return;
  });
}

}  // namespace
}  // namespace hivefs
