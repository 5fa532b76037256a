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

}  // namespace
}  // namespace hivefs
