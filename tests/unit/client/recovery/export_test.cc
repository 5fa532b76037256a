#include "client/journal/journal.h"
#include "protocol/references.h"
#include "unit/client/recovery/recovery_fixture.h"

namespace hivefs {
namespace {

class ExportTest : public RecoveryFixture {
 protected:
  // Leaves host 0 stopped, with " synced" appended to /file only in its journal.
  void StopWithSyncedAppend() {
    CommitFile(1, "/file", "base");
    const TestFile file = OpenPath(0, "/file");
    IsolateHost();
    WriteDurably(file, 4, " synced");
    StopHost();
  }

  // Runs host 0 from `image` during `action`, and then stops it and returns its disk.
  void RunFromImage(const SimulatedDiskImage& image, const std::function<void()>& action) {
    const SimulatedDiskImage current = GetProcess(0).disk().TakeSnapshot();
    GetProcess(0).disk().RestoreSnapshot(image);
    StartHost();
    action();
    StopHost();
    GetProcess(0).disk().RestoreSnapshot(current);
  }

  SimulatedDiskImage CopyMountedDisk() {
    DrainHost(0);
    return GetProcess(0).disk().TakeSnapshot();
  }
};

TEST_F(ExportTest, ChangesOnTopOfAnotherHostsVersionAreMarkedIncomplete) {
  const SimulatedDiskImage image = CopyMountedDisk();
  StopWithSyncedAppend();
  RunFromImage(image, [&] { CommitFile(1, "/file", "next"); });
  StartHost();
  EXPECT_EQ(ReadExports(), (ContentsByPath{{"/file.incomplete", "next synced"}}));
  EXPECT_EQ(ReadPath(0, "/file"), "next");
}

TEST_F(ExportTest, ChangesOnTopOfAnEvictedClonesVersionAreMarkedIncomplete) {
  const SimulatedDiskImage image = CopyMountedDisk();
  StopWithSyncedAppend();
  RunFromImage(image, [&] {
    CommitFile(1, "/file", "next");
    OpenPath(0, "/file");
  });
  EvictHost();
  StartHost();
  EXPECT_EQ(ReadExports(), (ContentsByPath{{"/file.incomplete", "next synced"}}));
}

class EarlyRenameExportTest : public RecoveryFixture {
 protected:
  EarlyRenameExportTest()
      : RecoveryFixture(2, {.min_size = 512, .mean_size = 1024, .max_size = 4096}) {}

  const std::string content_ = random_.GenerateBytes(64 * kKiB);  // Enough for an early rename.
};

TEST_F(EarlyRenameExportTest, AnEmptyFileThatIsHiddenWithAnEarlyRenameIsExported) {
  RunOnHost(0, [&](SimulatedMount& mount) -> Task<Status> {
    HIVEFS_CO_TRY(co_await mount.WriteFile("/part.tmp", content_));
    HIVEFS_CO_TRY(co_await mount.Rename("/part.tmp", "/part"));
    co_return co_await mount.WriteFile("/marker", "");
  });
  GetProcess(0).CutPower();
  EvictHost();
  StartHost();
  EXPECT_EQ(ReadExports(), (ContentsByPath{{"/marker", ""}, {"/part", content_}}));
}

TEST_F(EarlyRenameExportTest, AHiddenOpenFileIsExportedAfterASyncOfItsDirectory) {
  RunOnHost(0, [&](SimulatedMount& mount) -> Task<Status> {
    HIVEFS_CO_TRY(co_await mount.WriteFile("/part.tmp", content_));
    HIVEFS_CO_TRY(co_await mount.Rename("/part.tmp", "/part"));
    HIVEFS_CO_TRY(co_await mount.Open("/marker", O_WRONLY | O_CREAT));
    co_return co_await mount.filesystem().SyncDirectory(kRootInode);
  });
  GetProcess(0).CutPower();
  EvictHost();
  StartHost();
  EXPECT_EQ(ReadExports(), (ContentsByPath{{"/marker", ""}, {"/part", content_}}));
}

TEST_F(ExportTest, RecordsBelowTheWatermarkOfACloneAreExported) {
  const SimulatedDiskImage image = CopyMountedDisk();
  StopWithSyncedAppend();
  RunFromImage(image, [&] { CommitFile(0, "/other", "from the clone"); });
  StartHost();
  EXPECT_EQ(ReadExports(), (ContentsByPath{{"/file.incomplete", "base synced"}}));
}

TEST_F(ExportTest, AnOlderImageOfAnEvictedJournalKeepsTheRetainedVersions) {
  const SimulatedDiskImage image = CopyMountedDisk();
  RestartAfterPowerCut(0);
  StopWithSyncedAppend();
  EvictHost();
  RunFromImage(image, [&] { CommitFile(1, "/file", ""); });
  CollectGarbage();
  StartHost();
  EXPECT_EQ(ReadExports(), (ContentsByPath{{"/file", "base synced"}}));
}

// After a power cut, the nodes still have the connections of the evicted journal.
TEST_F(ExportTest, ASalvageAwaitsNoReplyFromTheCrashedMount) {
  StopWithSyncedAppend();
  EvictHost();
  cluster_.hosts()[0].Start();
  simulator_.RunFor(kOwnerSilenceTimeout / 4);
  StopHost();
  for (const HostSummary& host : TakeValue(Await(ListHosts(cluster_.router(), 0, kNoDeadline))))
    ASSERT_EQ(host.retained_file_count, 0U);
  EXPECT_EQ(ReadExports(), (ContentsByPath{{"/file", "base synced"}}));
}

TEST_F(ExportTest, ACrashAtAnyTimeOfASalvageLosesNoExportAndRetainsNothing) {
  const auto count_retained_files = [&] {
    uint64_t file_count = 0;
    for (const HostSummary& host : TakeValue(Await(ListHosts(cluster_.router(), 0, kNoDeadline))))
      file_count += host.retained_file_count;
    return file_count;
  };
  // The last shard is the last to drop its retained files.
  const auto map = cluster_.router().GetShardMap();
  std::string directory_path = "/";
  while (map->GetMetadataShard(GetInodeId(directory_path)) != map->metadata_shards.back()) {
    directory_path += 'd';
    MakeDirectory(1, directory_path);
  }
  CommitFile(1, directory_path + "/owned", "base");
  std::vector<std::string> paths;
  for (bool was_interrupted = true; was_interrupted;) {
    const Duration crash_delay = std::ssize(paths) * 500us;
    const std::string& path = paths.emplace_back(fmt::format("/file-{}", paths.size()));
    CommitFile(1, path, "base");
    WriteDurably(OpenPath(0, directory_path + "/owned"), 0, "next");
    const TestFile file = OpenPath(0, path);
    const auto hosts = TakeValue(Await(ListHosts(cluster_.router(), 0, GetTime() + 5s)));
    const auto host = std::ranges::find_if(hosts, [&](const HostSummary& summary) {
      return summary.name == GetProcess(0).name() && summary.status;
    });
    ASSERT_NE(host, hosts.end());
    IsolateHost();
    WriteDurably(file, 4, " synced");
    StopHost();
    ASSERT_OK(Await(EvictJournalOnAllShards(cluster_.router(), host->journal, kNoDeadline)));
    cluster_.hosts()[0].Start();
    simulator_.RunFor(crash_delay);
    StopHost();
    was_interrupted = count_retained_files() > 0;
    StartHost();
    ASSERT_EQ(count_retained_files(), 0U) << path;
    ExpectReportedLoss();
  }
  EXPECT_GT(paths.size(), 1U);
  ContentsByPath exports = ReadExports();
  for (const std::string& name :
       RunOnHost(1, [&](auto& mount) { return mount.ListDirectory(kRootInode); })) {
    if (!name.starts_with("lost+found-")) continue;
    const InodeId directory = GetInodeId("/" + name);
    for (const std::string& entry :
         RunOnHost(1, [&](auto& mount) { return mount.ListDirectory(directory); }))
      exports["/" + entry] = ReadPath(1, fmt::format("/{}/{}", name, entry));
  }
  for (const std::string& path : paths) {
    EXPECT_EQ(exports[path], "base synced") << path;
    EXPECT_FALSE(exports.contains(path + ".incomplete")) << path;
  }
}

// The host answers the reaper's query for open files, and is cut off while it drains the orphan.
TEST_F(ExportTest, APartitionDuringReapingKeepsTheContentOfAnOwnedOrphan) {
  CommitFile(1, "/file", "base");
  for (SimulatedNode& node : cluster_.nodes()) {
    node.process().disk().options().sync_latency = {.minimum = 20ms, .maximum = 20ms};
  }
  const TestFile file = OpenPath(0, "/file");
  RunOnHost(0, [](auto& mount) { return mount.Remove("/file"); });
  simulator_.RunFor(2s);  // A recent lookup delays the host's answer to the query.
  WriteDurably(file, 4, " synced");
  CloseFile(file);
  TaskScope reaping;
  reaping.Spawn([&]() -> Task<> {
    ShardRouter& router = cluster_.router();
    const ShardId shard = router.GetShardMap()->GetMetadataShard(kRootInode).id;
    std::ignore = co_await router.Call(shard, ReapOrphansRequest{});
  });
  simulator_.RunFor(10ms);
  IsolateHost();
  simulator_.RunFor(2 * kOwnerSilenceTimeout);
  StopHost();
  EvictHost();
  StartHost();
  EXPECT_EQ(ReadExports(), (ContentsByPath{{"/file", "base synced"}}));
}

TEST_F(ExportTest, AFileAndADirectoryWithTheSamePathAreBothExported) {
  const auto get_shard = [&](InodeId inode) {
    return cluster_.router().GetShardMap()->GetMetadataShard(inode).id;
  };
  std::string directory = "/directory";
  for (MakeDirectory(0, directory); get_shard(GetInodeId(directory)) <= get_shard(kRootInode);) {
    MakeDirectory(0, directory += "x");
  }
  const TestFile file = OpenPath(0, "/output");
  const TestFile log = OpenPath(0, directory + "/log");
  DrainHost(0);
  IsolateHost();
  WriteDurably(file, 0, "file");
  WriteDurably(log, 0, "log");
  StopHost();
  EvictHost();
  RunOnHost(1, [](auto& mount) { return mount.Remove("/output"); });
  RunOnHost(1, [&](auto& mount) { return mount.Rename(directory, "/output"); });
  StartHost();
  EXPECT_EQ(ReadExports(), (ContentsByPath{{"/output", "file"}, {"/output~1/log", "log"}}));
}

TEST_F(ExportTest, AFileNamedLostAndFoundDoesNotPreventTheExport) {
  CommitFile(1, "/lost+found", "");
  StopWithSyncedAppend();
  EvictHost();
  StartHost();
  EXPECT_EQ(ReadExports("/lost+found~1"), (ContentsByPath{{"/file", "base synced"}}));
}

TEST_F(ExportTest, AFailedOwnerOfLostAndFoundDoesNotPreventTheExport) {
  StopWithSyncedAppend();
  EvictHost();
  MakeDirectory(1, "/lost+found");
  GetProcess(1).CutPower();
  StartHost();
  const auto names = RunOnHost(0, [](auto& mount) { return mount.ListDirectory(kRootInode); });
  EXPECT_TRUE(names.back().starts_with("lost+found-"));
  EXPECT_EQ(ReadPath(0, "/" + names.back() + "/file"), "base synced");
}

TEST_F(ExportTest, AHostMountsAndReadsWhileItsExportCannotBeStored) {
  StopWithSyncedAppend();
  EvictHost();
  bool fails_writes = true;
  for (SimulatedNode& node : cluster_.nodes()) {
    node.process().disk().options().inject_error = [&](auto operation, const std::string& path) {
      const bool is_read = operation == SimulatedFileOperation::kRead;
      return fails_writes && !is_read && path.ends_with(".chunks") ? EIO : 0;
    };
  }
  StartHost();
  EXPECT_EQ(ReadPath(0, "/file"), "base");
  EXPECT_EQ(GetHostStatus(0).backlog_record_count, 1U);
  fails_writes = false;
  ExpectReportedLoss();
  EXPECT_EQ(ReadExports(), (ContentsByPath{{"/file", "base synced"}}));
  for (SimulatedNode& node : cluster_.nodes())
    node.process().disk().options().inject_error = nullptr;
}

TEST_F(ExportTest, TheNextMountReleasesWhatAnInterruptedSalvageHolds) {
  StopWithSyncedAppend();
  EvictHost();
  ExpectInterruptedExportIsReleased();
  EXPECT_EQ(ReadExports()["/file"], "base synced");
}

TEST_F(ExportTest, AnImageOfTheSalvagedJournalReleasesNothingOfItsSuccessor) {
  DrainHost(0);
  StopHost();
  EvictHost();
  const SimulatedDiskImage image = GetProcess(0).disk().TakeSnapshot();
  StartHost();
  StopWithSyncedAppend();
  const SimulatedDiskImage successor = GetProcess(0).disk().TakeSnapshot();
  GetProcess(0).disk().RestoreSnapshot(image);
  // Each open starts a mount epoch, so the image passes the epoch of the export.
  for (int count = 0; count < 3; ++count) {
    ASSERT_OK(Await(GetProcess(0).Submit([&]() -> Task<Status> {
      const JournalOptions options{"/journal", cluster_.router().GetShardMap()->pool, 8 * kMiB};
      co_return (co_await Journal::Open(GetProcess(0), options)).status();
    })));
  }
  StartHost();
  StopHost();
  GetProcess(0).disk().RestoreSnapshot(successor);
  StartHost();
  EXPECT_EQ(ReadPath(1, "/file"), "base synced");
}

using RunningEvictedHostTest = RecoveryFixture;

TEST_F(RunningEvictedHostTest, ExportsItsFilesAndContinues) {
  CommitFile(1, "/file", "base");
  CommitFile(1, "/input", "input");
  const TestFile file = OpenPath(0, "/file");
  const TestFile input = OpenPath(0, "/input", O_RDONLY);
  IsolateHost();
  WriteDurably(file, 4, " synced");
  EvictHost();
  ReconnectHost();
  EXPECT_EQ(ReadPath(0, "/file"), "base");
  ExpectReportedLoss();
  CommitFile(0, "/file", "rewritten");
  EXPECT_EQ(TryWrite(file), EIO);
  EXPECT_EQ(GetErrno([&](auto& mount) { return mount.Close(file.handle); }), EIO);
  EXPECT_EQ(ReadRange(input, 0, 100), "input");
  EXPECT_EQ(ReadPath(1, "/file"), "rewritten");
  EXPECT_EQ(ReadExports(), (ContentsByPath{{"/file", "base synced"}}));
}

TEST_F(RunningEvictedHostTest, AnIdleHostsFirstWriteSucceedsAfterEachEviction) {
  for (const std::string name : {"/first", "/second", "/third"}) {
    CommitFile(0, name, name);
    EXPECT_EQ(ReadPath(1, name), name);
    EvictHost();
    simulator_.RunFor(5s);
  }
}

TEST_F(RunningEvictedHostTest, ARenameDoesNotSilentlyPublishLostChanges) {
  MakeDirectory(0, "/output");
  const TestFile file = OpenPath(0, "/output/temporary");
  DrainHost(0);
  IsolateHost();
  WriteDurably(file, 0, "frame");
  CloseFile(file);
  EvictHost();
  ReconnectHost();
  WritePath("/other", "");
  EXPECT_EQ(TryRename("/output/temporary", "/output/frame"), EIO);
  EXPECT_EQ(TryRename("/output", "/published"), EIO);
  EXPECT_EQ(TryRename("/output", "/published"), EIO);
  ExpectReportedLoss();
  EXPECT_EQ(TryRename("/output", "/failed"), 0);
  EXPECT_EQ(TryDrain(), 0);
}

TEST_F(RunningEvictedHostTest, ADescriptorWhoseLockHasEndedIsStale) {
  CommitFile(1, "/database", "rows");
  const TestFile file = OpenPath(0, "/database", O_RDONLY);
  const auto lock_file = [&](TestFile locked) {
    return GetErrno([&](SimulatedMount& mount) {
      return mount.filesystem().SetLock({}, locked.handle, {.type = LockType::kShared}, false);
    });
  };
  ASSERT_EQ(lock_file(file), 0);
  EvictHost();
  simulator_.RunFor(5s);
  WritePath("/other", "");
  EXPECT_EQ(GetErrno([&](auto& mount) { return mount.ReadAll(file.handle); }), EIO);
  EXPECT_EQ(lock_file(file), EIO);
  EXPECT_EQ(lock_file(OpenPath(0, "/database", O_RDONLY)), 0);
}

}  // namespace
}  // namespace hivefs
