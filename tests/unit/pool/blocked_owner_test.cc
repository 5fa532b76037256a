#include "async/wait.h"
#include "unit/client/open_file_fixture.h"

namespace hivefs {
namespace {

using BlockedOwnerTest = OpenFileFixture<SimulationTest>;

TEST_F(BlockedOwnerTest, ReadWaitsWhileTheOwnerAnswersButCannotCommit) {
  CommitFile(0, "/file", "old");
  const TestFile file = OpenPath(0, "/file");
  GetProcess(0).disk().options().sync_latency = {.minimum = 40s, .maximum = 40s};
  WriteRange(file, 0, "new");
  const TimePoint start_time = GetTime();
  EXPECT_EQ(ReadPath(1, "/file"), "new");
  EXPECT_GT(GetTime() - start_time, 30s);
}

TEST_F(BlockedOwnerTest, OwnerThatReachesOneNodeCommitsThroughIt) {
  for (const SimulatedNode& reachable_node : cluster_.nodes()) {
    CommitFile(0, "/file", "old");
    const TestFile file = OpenPath(0, "/file");
    for (const SimulatedNode& node : cluster_.nodes()) {
      if (&node == &reachable_node) continue;
      simulator_.fabric().Partition({GetProcess(0).name()}, {node.name()});
    }
    const std::string content = random_.GenerateBytes(512 * kKiB);
    WriteRange(file, 0, content);
    SyncFile(file);
    const TimePoint sync_time = GetTime();
    simulator_.RunFor(5s);
    EXPECT_TRUE(ReadPath(1, "/file") == content);
    EXPECT_LT(GetTime() - sync_time, 10s);
    CloseFile(file);
    simulator_.fabric().HealAll();
    simulator_.RunFor(10s);
  }
}

// Host 0 has confirmed writes to "/directory/file" that exceed the pool and its reserve.
class OutOfSpaceOwnerTest : public OpenFileFixture<SimulationTest> {
 protected:
  OutOfSpaceOwnerTest()
      : OpenFileFixture({.metadata_shard_count = 1,
                         .node = {.data_directories = {"/data"}, .capacity_bytes = 4 * kMiB},
                         .host = {.journal_path = "/journal", .journal_size = 32 * kMiB}}) {
    RunOnHost(1, [](SimulatedMount& mount) { return mount.MakeDirectory("/directory"); });
  }

  void FillPool() {
    // A node that has any space left accepts a whole upload. The isolation keeps the last chunk in
    // that upload, because a later one would be refused.
    const TestFile file = OpenPath(1, "/directory/filler");
    simulator_.fabric().Isolate(GetProcess(1).name());
    WriteRange(file, 0, random_.GenerateBytes(4 * kMiB));
    CloseFile(file);
    simulator_.fabric().HealAll();
    DrainHost(1);
    simulator_.RunFor(2s);
  }

  void WriteBeyondCapacity(const std::string& path) {
    const TestFile file = OpenPath(0, path);
    simulator_.fabric().Isolate(GetProcess(0).name());
    WriteRange(file, 0, content_);
    CloseFile(file);
    simulator_.fabric().HealAll();
  }

  int GetReadErrno(const std::string& path) {
    return RunOnHost(1, [&](SimulatedMount& mount) -> Task<Result<int>> {
      co_return (co_await mount.ReadFile(path)).status().ToErrno();
    });
  }

  void ExpectRecoveryAfterRemoval() {
    RunOnHost(1, [](SimulatedMount& mount) { return mount.Remove("/directory/filler"); });
    WaitForSpace();
    EXPECT_TRUE(ReadPath(1, "/directory/file") == content_);
  }

  void WaitForSpace() {
    for (int epoch = 0; epoch < 3; ++epoch) {
      simulator_.RunFor(10s);
      CollectGarbage();
    }
    DrainHost(0);
  }

  const std::string content_ = random_.GenerateBytes(2 * kMiB);
};

TEST_F(OutOfSpaceOwnerTest, ReadFailsInsteadOfReturningTheOldVersion) {
  CommitFile(0, "/directory/file", "old");
  FillPool();
  WriteBeyondCapacity("/directory/file");
  simulator_.RunFor(3s);
  EXPECT_EQ(GetReadErrno("/directory/file"), ENOSPC);
  RestartAfterPowerCut(0);
  simulator_.RunFor(3s);
  EXPECT_EQ(GetReadErrno("/directory/file"), ENOSPC);
  ExpectRecoveryAfterRemoval();
}

TEST_F(OutOfSpaceOwnerTest, ListingHasAFileThatWasRenamedBeforeItsUpload) {
  FillPool();
  const TestFile file = OpenPath(0, "/directory/temporary");
  WriteRange(file, 0, content_);
  // The close starts the upload. A host that has learned of the full pool renames nothing early.
  RunOnHost(0, [](auto& mount) { return mount.Rename("/directory/temporary", "/directory/file"); });
  CloseFile(file);
  const InodeId directory =
      RunOnHost(1, [](auto& mount) { return mount.ResolvePath("/directory"); }).inode;
  EXPECT_EQ(RunOnHost(1, [&](auto& mount) { return mount.ListDirectory(directory); }),
            (std::vector<std::string>{"file", "filler"}));
  EXPECT_EQ(GetReadErrno("/directory/file"), ENOSPC);
  ExpectRecoveryAfterRemoval();
}

TEST_F(OutOfSpaceOwnerTest, OwnerFreesSpaceInADirectoryWithUncommittedChanges) {
  RunOnHost(0, [](auto& mount) { return mount.MakeDirectory("/owned"); });
  CommitFile(0, "/owned/filler", random_.GenerateBytes(4 * kMiB));
  for (int step = 0; step < 4; ++step) {  // The directory must not become idle.
    CommitFile(0, fmt::format("/owned/empty-{}", step), "");
    simulator_.RunFor(500ms);
  }
  WriteBeyondCapacity("/owned/file");
  RunOnHost(0, [](auto& mount) { return mount.MakeDirectory("/owned/child"); });
  simulator_.RunFor(1s);
  RunOnHost(0, [](SimulatedMount& mount) -> Task<Status> {
    EXPECT_EQ((co_await mount.Rename("/owned/file", "/file")).ToErrno(), ENOSPC);
    EXPECT_EQ((co_await mount.Remove("/owned/child")).ToErrno(), ENOSPC);
    co_return co_await mount.Remove("/owned/filler");
  });
  const auto get_attributes = [this](size_t host_index) {
    return RunOnHost(host_index, [](auto& mount) { return mount.ResolvePath("/owned"); })
        .attributes;
  };
  const Attributes attributes = get_attributes(0);
  EXPECT_EQ(attributes.link_count, 3);
  WaitForSpace();
  EXPECT_EQ(get_attributes(1).modify_time, attributes.modify_time);
  EXPECT_TRUE(ReadPath(1, "/owned/file") == content_);
}

}  // namespace
}  // namespace hivefs
