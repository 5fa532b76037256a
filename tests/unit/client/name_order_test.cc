// No change of names by a host becomes visible before its earlier, deferred ones.

#include "unit/client/open_file_fixture.h"

namespace hivefs {
namespace {

// Host 0 writes, and host 1 reads. The directory `near_` is on the root's shard, and `far_` is not.
class NameOrderTest : public OpenFileFixture<SeededSimulationTest> {
 protected:
  NameOrderTest() {
    const auto map = cluster_.router().GetShardMap();
    for (int index = 0; near_.empty() || far_.empty(); ++index) {
      const std::string path = fmt::format("/{}", index);
      RunOnHost(1, [&](auto& mount) { return mount.MakeDirectory(path); });
      const InodeId inode =
          RunOnHost(1, [&](auto& mount) { return mount.ResolvePath(path); }).inode;
      (map->GetMetadataShard(inode).id == map->GetMetadataShard(kRootInode).id ? near_ : far_) =
          path;
    }
    CommitFile(1, "/running", "old");
    CommitFile(0, far_ + "/manifest", "old");
    simulator_.RunFor(5s);
  }

  void WriteFile(const std::string& path, const std::string& content) {
    RunOnHost(0, [&](auto& mount) { return mount.WriteFile(path, content); });
  }
  void RenamePath(const std::string& path, const std::string& new_path) {
    RunOnHost(0, [&](auto& mount) { return mount.Rename(path, new_path); });
  }
  void PublishFile(const std::string& path) {
    WriteFile(path + ".tmp", "content of " + path);
    RenamePath(path + ".tmp", path);
  }
  void CutWriterPower() { GetProcess(0).CutPower(); }
  bool IsVisible(const std::string& path) {
    return RunOnHost(1, [&](SimulatedMount& mount) -> Task<Result<bool>> {
      const Status status = (co_await mount.ResolvePath(path)).status();
      if (status.ToErrno() != ENOENT) HIVEFS_CO_TRY(status);
      co_return status.ok();
    });
  }
  void ExpectPublished(const std::string& path) {
    ASSERT_TRUE(IsVisible(path)) << path;
    EXPECT_EQ(ReadPath(1, path), "content of " + path);
  }

  std::string near_;
  std::string far_;
};

TEST_P(NameOrderTest, ANewFileStaysHiddenWithAnEarlierPartAndAppearsWithIt) {
  PublishFile("/part");
  WriteFile(near_ + "/marker", "");
  CutWriterPower();
  EXPECT_FALSE(IsVisible(near_ + "/marker"));
  EXPECT_FALSE(IsVisible("/part"));
  const auto create_marker = [&](SimulatedMount& mount) -> Task<Status> {
    co_return (co_await mount.Open(near_ + "/marker", O_WRONLY | O_CREAT | O_EXCL)).status();
  };
  EXPECT_EQ(Await(cluster_.hosts()[1].RunApplication(create_marker)).ToErrno(), EBUSY);
  cluster_.hosts()[0].Start();
  DrainHost(0);
  EXPECT_TRUE(IsVisible(near_ + "/marker"));
  ExpectPublished("/part");
}

TEST_P(NameOrderTest, AConnectedHostShowsItsHiddenFilesAtOnce) {
  PublishFile("/part");
  const TestFile marker = OpenPath(0, "/marker");
  EXPECT_TRUE(IsVisible("/marker"));
  CloseFile(marker);
  CutWriterPower();
  ExpectPublished("/part");
}

TEST_P(NameOrderTest, AReplacedManifestOnAnotherShardNamesNoHiddenPart) {
  WriteFile(far_ + "/manifest.tmp", "new");
  PublishFile("/part");
  RenamePath(far_ + "/manifest.tmp", far_ + "/manifest");
  CutWriterPower();
  EXPECT_EQ(ReadPath(1, far_ + "/manifest"), "new");
  ExpectPublished("/part");
}

TEST_P(NameOrderTest, ARemovalFollowsAnEarlierPart) {
  PublishFile("/part");
  RunOnHost(0, [&](auto& mount) { return mount.Remove("/running"); });
  CutWriterPower();
  ExpectPublished("/part");
}

TEST_P(NameOrderTest, ARecordOnAnotherShardFollowsAnEarlierPart) {
  constexpr int kDirectoryCount = 16;  // Each is on a random shard.
  for (int index = 0; index < kDirectoryCount; ++index) {
    RunOnHost(0, [&](auto& mount) { return mount.MakeDirectory(fmt::format("/new-{}", index)); });
  }
  PublishFile("/part");
  for (int index = 0; index < kDirectoryCount; ++index) {
    WriteFile(fmt::format("/new-{}/marker", index), "");
  }
  simulator_.RunFor(100ms);
  CutWriterPower();
  ExpectPublished("/part");
}

TEST_P(NameOrderTest, AFileThatWasWrittenFirstAppearsInTheOrderOfTheRenames) {
  WriteFile("/manifest.tmp", "new");
  simulator_.RunFor(GetParam() % 2 == 0 ? 0ms : 500ms);  // The longer time commits the file.
  PublishFile("/part");
  RenamePath("/manifest.tmp", "/manifest");
  const bool is_manifest_visible = GetParam() % 4 < 2 && IsVisible("/manifest");
  CutWriterPower();
  EXPECT_EQ(IsVisible("/manifest"), is_manifest_visible);
  EXPECT_EQ(IsVisible("/part"), is_manifest_visible);
}

TEST_P(NameOrderTest, TheOrderOutlastsARestart) {
  WriteFile("/part.tmp", random_.GenerateBytes(512 * kKiB));
  RenamePath("/part.tmp", "/part");
  RestartAfterPowerCut(0);
  RunOnHost(0, [&](auto& mount) { return mount.ListDirectory(kRootInode); });
  RunOnHost(0, [&](auto& mount) { return mount.Remove("/running"); });
  CutWriterPower();
  EXPECT_TRUE(IsVisible("/part"));
}

TEST_P(NameOrderTest, TheOrderHoldsUntilARestartedHostHasRegistered) {
  PublishFile("/part");
  CutWriterPower();
  const NodeId leader = cluster_.router().GetShardMap()->GetMetadataShard(kRootInode).nodes.front();
  simulator_.fabric().BlockRelays();
  simulator_.fabric().Partition({GetProcess(0).name()},
                                {cluster_.nodes()[leader.value - 1].name()});
  const InodeId far = RunOnHost(1, [&](auto& mount) { return mount.ResolvePath(far_); }).inode;
  cluster_.hosts()[0].Start();
  RunOnHost(0, [&](SimulatedMount& mount) -> Task<Status> {
    const auto reply =
        co_await AwaitFor(3s, mount.filesystem().MakeSymlink({}, far, "marker", "x"));
    EXPECT_FALSE(reply.has_value());
    co_return Status();
  });
  CutWriterPower();
  EXPECT_FALSE(IsVisible(far_ + "/marker"));
  EXPECT_FALSE(IsVisible("/part"));
}

// The host owns each new directory, which is on a random shard.
class NewDirectoryOrderTest : public NameOrderTest {
 protected:
  NewDirectoryOrderTest() {
    for (const char* path : {"/parts", "/markers"}) {
      RunOnHost(0, [&](auto& mount) { return mount.MakeDirectory(path); });
    }
    // The upload of this file delays the later records of its shard.
    WriteFile("/parts/data", random_.GenerateBytes(64 * kKiB));
  }

  Task<Status> MakeSymlink(SimulatedMount& mount, std::string directory, std::string name) {
    const InodeId parent = HIVEFS_CO_TRY(co_await mount.ResolvePath(directory)).inode;
    co_return (co_await mount.filesystem().MakeSymlink({}, parent, name, "target")).status();
  }
};

TEST_P(NewDirectoryOrderTest, AManifestFollowsARenamedPart) {
  PublishFile("/parts/part");
  RenamePath(far_ + "/manifest", far_ + "/complete");
  CutWriterPower();
  EXPECT_TRUE(IsVisible(far_ + "/complete"));
  ExpectPublished("/parts/part");
}

TEST_P(NewDirectoryOrderTest, ARecordInAnotherNewDirectoryFollowsASymlink) {
  RunOnHost(0, [&](auto& mount) { return MakeSymlink(mount, "/parts", "link"); });
  RunOnHost(0, [&](auto& mount) { return mount.MakeDirectory("/markers/done"); });
  simulator_.RunFor(40ms);
  CutWriterPower();
  EXPECT_TRUE(!IsVisible("/markers/done") || IsVisible("/parts/link"));
}

TEST_P(NewDirectoryOrderTest, TheOrderOutlastsARestart) {
  RunOnHost(0, [&](auto& mount) { return mount.MakeDirectory("/parts/part"); });
  RestartAfterPowerCut(0);
  RunOnHost(0, [&](auto& mount) { return mount.Remove("/running"); });
  CutWriterPower();
  EXPECT_TRUE(IsVisible("/parts/part"));
}

TEST_P(NewDirectoryOrderTest, ProgramsOnTwoShardsNeedNoCommitForEachChange) {
  constexpr int kChangeCount = 400;
  simulator_.fabric().latency() = {.minimum = 5ms, .maximum = 5ms};
  std::vector<Task<Status>> programs;
  for (const char* directory : {"/parts", "/markers"}) {
    const auto program = [this, directory](SimulatedMount& mount) -> Task<Status> {
      for (int index = 0; index < kChangeCount; ++index) {
        HIVEFS_CO_TRY(co_await MakeSymlink(mount, directory, std::to_string(index)));
        co_await SleepFor(100us);
      }
      co_return Status();
    };
    programs.push_back(cluster_.hosts()[0].RunApplication(program));
  }
  const Duration start_time = simulator_.scheduler().elapsed_time();
  EXPECT_OK(Await(AwaitAllOk(std::move(programs))));
  // A commit takes two round trips.
  EXPECT_LT((simulator_.scheduler().elapsed_time() - start_time) / 1ms, kChangeCount * 20 / 2);
}

TEST_P(NameOrderTest, AMarkerFollowsARunOfRemovals) {
  RunOnHost(0, [&](auto& mount) { return mount.MakeDirectory("/old"); });
  for (int index = 0; index < 60; ++index) WriteFile(fmt::format("/old/{}", index), "");
  DrainHost(0);
  simulator_.RunFor(5s);
  const auto entries = RunOnHost(0, [&](auto& mount) -> Task<Result<std::vector<ListedEntry>>> {
    const InodeId directory = HIVEFS_CO_TRY(co_await mount.ResolvePath("/old")).inode;
    co_return co_await mount.filesystem().ReadDirectory(directory, 0, 100, true);
  });
  for (const ListedEntry& entry : entries) {
    if (entry.name.starts_with('.')) continue;
    RunOnHost(0, [&](auto& mount) { return mount.Remove("/old/" + entry.name); });
  }
  RunOnHost(0, [&](auto& mount) { return mount.MakeDirectory(far_ + "/cleared"); });
  CutWriterPower();
  EXPECT_TRUE(IsVisible(far_ + "/cleared"));
  for (int index = 0; index < 60; ++index) EXPECT_FALSE(IsVisible(fmt::format("/old/{}", index)));
}

INSTANTIATE_TEST_SUITE_P(Seeds, NewDirectoryOrderTest, testing::Range<uint64_t>(0, 8));
INSTANTIATE_TEST_SUITE_P(Seeds, NameOrderTest, testing::Range<uint64_t>(0, 8));

}  // namespace
}  // namespace hivefs
