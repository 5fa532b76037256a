// A damaged record has changed names, which later intact records use.

#include "unit/client/recovery/recovery_fixture.h"

namespace hivefs {
namespace {

class DamagedNamesTest : public RecoveryFixture {
 protected:
  DamagedNamesTest() {
    MakeDirectory(0, "/job");
    for (const std::string name : {"log", "next", "other"}) WritePath("/job/" + name, name);
    DrainHost(0);
    IsolateHost();
  }

  void RemovePath(const std::string& path) {
    RunOnHost(0, [&](auto& mount) { return mount.Remove(path); });
  }
  // Damages the first entry that has `bytes`.
  void ReplayWithDamage(std::string_view bytes) {
    simulator_.RunFor(200ms);
    StopHost();
    DamageBytes(GetProcess(0), bytes);
    StartHost();
  }
  ContentsByPath ReadJobFiles() {
    const InodeId directory = GetInodeId("/job");
    ContentsByPath files;
    for (const std::string& name :
         RunOnHost(1, [&](auto& mount) { return mount.ListDirectory(directory); })) {
      files[name] = ReadPath(1, "/job/" + name);
    }
    return files;
  }
};

TEST_F(DamagedNamesTest, ARenameDoesNotReplaceAFileWhoseOwnRenameIsLost) {
  ASSERT_EQ(TryRename("/job/log", "/job/log.rotated"), 0);
  ASSERT_EQ(TryRename("/job/next", "/job/log"), 0);
  ASSERT_EQ(TryRename("/job/other", "/job/moved"), 0);
  ReplayWithDamage("log.rotated");
  EXPECT_EQ(ReadJobFiles(), (ContentsByPath{{"log", "log"}, {"next", "next"}, {"moved", "other"}}));
  EXPECT_EQ(ReadExports(), (ContentsByPath{{"/job/log.incomplete", "next"}}));
}

TEST_F(DamagedNamesTest, ARenameDoesNotReplaceAFileWhoseOwnRenameIsSkipped) {
  WriteDurably(OpenPath(0, "/job/log"), 3, " damaged bytes");
  ASSERT_EQ(TryRename("/job/log", "/job/log.rotated"), 0);
  ASSERT_EQ(TryRename("/job/next", "/job/log"), 0);
  ReplayWithDamage("damaged bytes");
  EXPECT_EQ(ReadJobFiles(), (ContentsByPath{{"log", "log"}, {"next", "next"}, {"other", "other"}}));
}

TEST_F(DamagedNamesTest, AnUnlinkAfterALostExchangeRemovesNoOtherFile) {
  ASSERT_EQ(GetErrno([](SimulatedMount& mount) {
              return mount.Rename("/job/log", "/job/next", RenameMode::kExchange);
            }),
            0);
  RemovePath("/job/log");
  simulator_.RunFor(200ms);
  StopHost();
  // The exchange has the last copy of that name.
  SimulatedDisk& disk = GetProcess(0).disk();
  EraseJournalMirror(disk);
  disk.FlipBit("/journal", disk.ReadFile("/journal").rfind("next"));
  StartHost();
  EXPECT_EQ(ReadJobFiles(), (ContentsByPath{{"log", "log"}, {"next", "next"}, {"other", "other"}}));
}

// The parameter is whether a later group has the labels of the exchange.
class DamagedExchangeTest : public DamagedNamesTest, public testing::WithParamInterface<bool> {};

TEST_P(DamagedExchangeTest, AWriteDoesNotReachTheFileThatKeepsItsPublishedName) {
  const InodeId inode = GetInodeId("/job/log");
  const TestFile published = OpenPath(0, "/job/log");
  ASSERT_EQ(GetErrno([](SimulatedMount& mount) {
              return mount.Rename("/job/next", "/job/log", RenameMode::kExchange);
            }),
            0);
  WriteDurably(published, 0, "unfinished");
  simulator_.RunFor(200ms);
  StopHost();
  SimulatedDisk& disk = GetProcess(0).disk();
  EraseJournalMirror(disk);
  const size_t offset = disk.ReadFile("/journal").rfind("next");
  disk.FlipBit("/journal", offset);
  if (!GetParam()) {
    // The next group fills one block, and ends with those labels.
    const std::string_view inode_bytes(reinterpret_cast<const char*>(&inode), sizeof(inode));
    const size_t block_end = ((offset / kDiskBlockSize) + 2) * kDiskBlockSize;
    disk.FlipBit("/journal", disk.ReadFile("/journal").rfind(inode_bytes, block_end));
  }
  StartHost();
  EXPECT_EQ(ReadJobFiles(), (ContentsByPath{{"log", "log"}, {"next", "next"}, {"other", "other"}}));
  EXPECT_EQ(GetErrno([](auto& mount) { return mount.WriteFile("/job/other", "released"); }),
            GetParam() ? 0 : EBUSY);
}

INSTANTIATE_TEST_SUITE_P(Labels, DamagedExchangeTest, testing::Bool());

TEST_F(DamagedNamesTest, ARenameBeforeTheDamageIsAppliedAndNotListed) {
  const TestFile log = OpenPath(0, "/job/log");
  ASSERT_EQ(TryRename("/job/log", "/job/log.rotated"), 0);
  WriteDurably(log, 3, " damaged bytes");
  ASSERT_EQ(TryRename("/job/log.rotated", "/job/log.old"), 0);
  ReplayWithDamage("damaged bytes");
  EXPECT_TRUE(ReadJobFiles().contains("log.rotated"));
  const InodeId exports = GetInodeId("/lost+found");
  const std::string name =
      RunOnHost(1, [&](auto& mount) { return mount.ListDirectory(exports); }).front();
  const ShardId shard = cluster_.router().GetShardMap()->GetMetadataShard(GetInodeId("/job")).id;
  EXPECT_EQ(ReadPath(1, fmt::format("/lost+found/{0}/{0}.unapplied-{1}", name, shard)),
            "rename \"/job/log.rotated\" \"/job/log.old\"\n");
}

TEST_F(DamagedNamesTest, ARepeatedSalvageAppliesNoWriteAfterOneThatItSkippedForAName) {
  const TestFile next = OpenPath(0, "/job/next");
  ASSERT_EQ(TryRename("/job/log", "/job/log.rotated"), 0);
  ASSERT_EQ(TryRename("/job/next", "/job/log"), 0);
  WriteDurably(next, 4, " skipped");
  WritePath("/job/other", "needs an upload");
  WriteDurably(next, 10000, "later");
  simulator_.RunFor(200ms);
  StopHost();
  DamageBytes(GetProcess(0), "log.rotated");
  for (Duration crash_delay = 1ms; crash_delay < 150ms; crash_delay += 1ms) {
    cluster_.hosts()[0].Start();
    simulator_.RunFor(crash_delay);
    StopHost();
  }
  StartHost();
  EXPECT_TRUE(ReadPath(1, "/job/next") == "next");
  EXPECT_EQ(ReadPath(1, "/job/other"), "needs an upload");
}

TEST_F(DamagedNamesTest, AFileThatIsCreatedUnderAnOccupiedNameIsExported) {
  ASSERT_EQ(TryRename("/job/log", "/job/log.rotated"), 0);
  WritePath("/job/log", "new log");
  RemovePath("/job/other");
  ReplayWithDamage("log.rotated");
  EXPECT_EQ(ReadJobFiles(), (ContentsByPath{{"log", "log"}, {"next", "next"}}));
  EXPECT_EQ(ReadExports(), (ContentsByPath{{"/job/log.incomplete", "new log"}}));
}

// The parameter is the latency of the nodes' syncs, in milliseconds.
class SlowSalvageTest : public DamagedNamesTest, public testing::WithParamInterface<int> {};

TEST_P(SlowSalvageTest, ASkippedChangeCanBeTheFirstRecordOfACommit) {
  WriteDurably(OpenPath(0, "/job/other"), 0, "needs an upload");
  const InodeId log = GetInodeId("/job/log");
  WriteDurably(OpenPath(0, "/job/log"), 3, " damaged bytes");
  // The skip records fill several Commits.
  for (uint64_t size = 100; size < 10000; ++size) {
    RunOnHost(0, [&](auto& mount) {
      return mount.filesystem().SetAttributes({}, log, AttributeChange{.size = size});
    });
  }
  for (SimulatedNode& node : cluster_.nodes()) {
    node.process().disk().options().sync_latency = {.minimum = GetParam() * 1ms,
                                                    .maximum = GetParam() * 1ms};
  }
  ReplayWithDamage("damaged bytes");
  simulator_.RunFor(30s);
  EXPECT_EQ(ReadPath(1, "/job/other"), "needs an upload");
}

INSTANTIATE_TEST_SUITE_P(Latencies, SlowSalvageTest, testing::Values(150, 300));

// "/job" has files on both shards, and moves to "/top/current".
class DamagedDirectoryRenameTest : public RecoveryFixture {
 protected:
  DamagedDirectoryRenameTest() {
    MakeDirectory(1, "/job");
    std::set<ShardId> shards;
    while (shards.size() < 2) {
      const std::string directory = fmt::format("/job/{}", paths_.size());
      MakeDirectory(1, directory);
      shards.insert(cluster_.router().GetShardMap()->GetMetadataShard(GetInodeId(directory)).id);
      CommitFile(1, paths_.emplace_back(directory + "/data"), "published");
    }
  }

  // Renames "/top/current" offline, then writes to `paths_` and to "/outside", and loses power.
  void RenameAndWrite() {
    std::vector<TestFile> files{OpenPath(0, "/outside")};
    for (const std::string& path : paths_) files.push_back(OpenPath(0, path));
    // Only directories that no other host has changed can be renamed by a record.
    for (const char* path : {"/top", "/top/current"}) MakeDirectory(0, path);
    ASSERT_EQ(TryRename("/job", "/top/current/job"), 0);
    const InodeId top = GetInodeId("/top");
    DrainHost(0);
    IsolateHost();
    RunOnHost(0, [&](auto& mount) {
      return mount.filesystem().Rename(top, "current", top, "retired", RenameMode::kReplace);
    });
    for (const TestFile file : files) WriteDurably(file, 0, "unfinished");
    simulator_.RunFor(200ms);
    StopHost();
  }
  void ExpectUnchangedTree() {
    for (const std::string& path : paths_)
      EXPECT_EQ(ReadPath(1, "/top/current" + path), "published");
  }

  std::vector<std::string> paths_;
};

TEST_F(DamagedDirectoryRenameTest, LaterWritesBelowItAreExportedOnAllShards) {
  RenameAndWrite();
  DamageBytes(GetProcess(0), "retired");
  StartHost();
  ExpectUnchangedTree();
  EXPECT_EQ(ReadPath(1, "/outside"), "unfinished");
  ContentsByPath expected;
  for (const std::string& path : paths_)
    expected["/top/current" + path + ".incomplete"] = "unfinished";
  EXPECT_EQ(ReadExports(), expected);
}

TEST_F(DamagedDirectoryRenameTest, ANewerLinkOutsideItDoesNotHideAFile) {
  for (const size_t index : {0, 1}) {
    const InodeId file = GetInodeId(paths_[index]);
    RunOnHost(1, [&](auto& mount) {
      return mount.filesystem().Link(file, kRootInode, fmt::format("link{}", index));
    });
  }
  RunOnHost(1, [](auto& mount) { return mount.Remove("/link0"); });
  RenameAndWrite();
  DamageBytes(GetProcess(0), "retired");
  StartHost();
  ExpectUnchangedTree();
}

TEST_F(DamagedDirectoryRenameTest, AnUnidentifiedRecordCountsAsARename) {
  RenameAndWrite();
  // The header and the label of the record name the directory, and no later entry does.
  const InodeId inode =
      RunOnHost(1, [](auto& mount) { return mount.ResolvePath("/top/current"); }).inode;
  const std::string_view inode_bytes(reinterpret_cast<const char*>(&inode), sizeof(inode));
  SimulatedDisk& disk = GetProcess(0).disk();
  const std::string journal = disk.ReadFile("/journal");
  size_t offset = journal.find("retired") / kDiskBlockSize * kDiskBlockSize;
  while ((offset = journal.find(inode_bytes, offset)) != std::string::npos)
    disk.FlipBit("/journal", offset++);
  StartHost();
  ExpectUnchangedTree();
}

TEST_F(DamagedDirectoryRenameTest, ARepeatedSalvageAppliesNoLaterWrite) {
  RenameAndWrite();
  DamageBytes(GetProcess(0), "retired");
  for (Duration crash_delay = 1ms; crash_delay < 300ms; crash_delay += 3ms) {
    cluster_.hosts()[0].Start();
    simulator_.RunFor(crash_delay);
    StopHost();
  }
  StartHost();
  ExpectUnchangedTree();
}

}  // namespace
}  // namespace hivefs
