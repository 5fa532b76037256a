// No change of names by a host becomes visible before its earlier, deferred ones.

#include <absl/cleanup/cleanup.h>

#include "client/operations/names/rename.h"
#include "unit/client/open_file_fixture.h"

namespace hivefs {
namespace {

constexpr ChunkingParameters kChunking{.min_size = 512, .mean_size = 1024, .max_size = 4096};
constexpr size_t kMinEarlyRenameBytes = kMinEarlyRenameChunkCount * kChunking.mean_size;

// The content is large enough for an early rename.
std::string MakeContent(const std::string& path) {
  std::string content = "content of " + path;
  content.resize(kMinEarlyRenameBytes, '.');
  return content;
}

// Host 0 writes, and host 1 reads. The directory `near_` is on the root's shard, and `far_` is not.
class NameOrderTest : public OpenFileFixture<SeededSimulationTest> {
 protected:
  explicit NameOrderTest(uint64_t capacity_bytes = 0)
      : OpenFileFixture(
            {.chunking = kChunking,
             .node = {.data_directories = {"/data"}, .capacity_bytes = capacity_bytes}}) {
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
    WriteFile(path + ".tmp", MakeContent(path));
    RenamePath(path + ".tmp", path);
  }
  ShardId FindShard(const std::string& path) {
    const InodeId inode = RunOnHost(0, [&](auto& mount) { return mount.ResolvePath(path); }).inode;
    return cluster_.router().GetShardMap()->GetMetadataShard(inode).id;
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
    EXPECT_TRUE(ReadPath(1, path) == MakeContent(path)) << path;
  }

  std::string near_;
  std::string far_;
};

TEST_P(NameOrderTest, ASmallFileHasItsNewNameAfterItsHostFails) {
  std::map<std::string, std::string> contents;
  for (const size_t size : {size_t{0}, size_t{1}, kMinEarlyRenameBytes - 1}) {
    const std::string path = fmt::format("/small-{}", size);
    WriteFile(path + ".tmp", contents[path] = random_.GenerateBytes(size));
    if (size == 1) PublishFile("/part");
    RenamePath(path + ".tmp", path);
  }
  CutWriterPower();
  for (const auto& [path, content] : contents) {
    ASSERT_TRUE(IsVisible(path)) << path;
    EXPECT_TRUE(ReadPath(1, path) == content) << path;
  }
}

TEST_P(NameOrderTest, APublisherCommitsItsNextFileBeforeTheRename) {
  constexpr Duration kRoundTrip = 10ms;
  simulator_.fabric().latency() = {.minimum = kRoundTrip / 2, .maximum = kRoundTrip / 2};
  WriteFile("/first.tmp", "first");
  RenamePath("/first.tmp", "/first");
  WriteFile("/second.tmp", "second");
  simulator_.RunFor(10 * kRoundTrip);
  CutWriterPower();
  EXPECT_EQ(ReadPath(1, "/second.tmp"), "second");
}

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
  WriteFile("/manifest.tmp", MakeContent("/manifest"));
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

TEST_P(NewDirectoryOrderTest, ConcurrentProgramsCreateMostDirectoriesOnOneShard) {
  constexpr int kDirectoryCount = 32;
  bool is_finished = false;
  const auto fill_directory = [&](SimulatedMount& mount) -> Task<Status> {
    int index = 0;
    while (!is_finished) {
      HIVEFS_CO_TRY(co_await MakeSymlink(mount, "/parts", std::to_string(++index)));
    }
    co_return Status();
  };
  const auto make_directories = [&](SimulatedMount& mount) -> Task<Status> {
    const absl::Cleanup finish = [&] { is_finished = true; };
    for (int index = 0; index < kDirectoryCount; ++index) {
      HIVEFS_CO_TRY(co_await mount.MakeDirectory(fmt::format("/new-{}", index)));
    }
    co_return Status();
  };
  simulator_.fabric().latency() = {.minimum = 2ms, .maximum = 2ms};
  std::vector<Task<Status>> programs;
  programs.push_back(cluster_.hosts()[0].RunApplication(fill_directory));
  programs.push_back(cluster_.hosts()[0].RunApplication(make_directories));
  ASSERT_OK(Await(AwaitAllOk(std::move(programs))));
  int shared_count = 0;
  for (int index = 0; index < kDirectoryCount; ++index) {
    shared_count += FindShard(fmt::format("/new-{}", index)) == FindShard("/parts") ? 1 : 0;
  }
  EXPECT_GE(shared_count, kDirectoryCount * 3 / 4);
}

TEST_P(NameOrderTest, ThreadsThatQueueForOneParentShareAShard) {
  constexpr int kThreadCount = 7;
  RunOnHost(0, [&](SimulatedMount& mount) -> Task<Status> {
    for (int thread_id = 1; thread_id <= kThreadCount; ++thread_id) {
      HIVEFS_CO_TRY(co_await mount.filesystem().MakeNode({.thread_id = thread_id}, kRootInode,
                                                         fmt::format("new-{}", thread_id),
                                                         S_IFDIR | 0755, 0));
    }
    co_return Status();
  });
  for (int thread_id = 2; thread_id <= kThreadCount; ++thread_id) {
    EXPECT_EQ(FindShard(fmt::format("/new-{}", thread_id)), FindShard("/new-1")) << thread_id;
  }
}

TEST_P(NewDirectoryOrderTest, OneProgramSpreadsItsDirectoriesOverTheShards) {
  constexpr int kDirectoryCount = 64;
  int change_count = 0;
  for (int index = 0; index < kDirectoryCount; ++index) {
    const std::string path = fmt::format("/new-{}", index);
    RunOnHost(0, [&](auto& mount) { return mount.MakeDirectory(path); });
    WriteFile(path + "/settings", "content");
    if (index > 0 && FindShard(path) != FindShard(fmt::format("/new-{}", index - 1)))
      ++change_count;
  }
  EXPECT_GE(change_count, kDirectoryCount / 4);
}

// The pool has only its reserve for confirmed writes, and host 0 does not know that yet.
class FullPoolOrderTest : public NameOrderTest {
 protected:
  FullPoolOrderTest() : NameOrderTest(8 * kMiB) {
    RunOnHost(1, [&](SimulatedMount& mount) -> Task<Status> {
      for (int index = 0;; ++index) {
        const Status status = co_await mount.WriteFile(fmt::format("/filler-{}", index),
                                                       random_.GenerateBytes(64 * kKiB));
        if (!status.ok()) co_return status.ToErrno() == ENOSPC ? Status() : status;
        HIVEFS_CO_TRY(co_await mount.filesystem().Drain());
        co_await SleepFor(200ms);
      }
    });
  }
};

TEST_P(FullPoolOrderTest, ARemovalFollowsARenameThatTheReserveCanCommit) {
  simulator_.fabric().latency() = {.minimum = 20ms, .maximum = 20ms};
  RunOnHost(0, [&](auto& mount) { return mount.MakeDirectory("/job"); });
  // The reply to the upload of the first file tells the host that the pool is full.
  WriteFile("/job/first", "first");
  simulator_.RunFor(80ms);
  PublishFile("/job/part");
  simulator_.RunFor(400ms);
  RunOnHost(0, [&](auto& mount) { return mount.Remove("/running"); });
  CutWriterPower();
  ExpectPublished("/job/part");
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
INSTANTIATE_TEST_SUITE_P(Seeds, FullPoolOrderTest, testing::Range<uint64_t>(0, 4));
INSTANTIATE_TEST_SUITE_P(Seeds, NameOrderTest, testing::Range<uint64_t>(0, 8));

}  // namespace
}  // namespace hivefs
