// One sync confirms a group, and damage to one of its copies still does not pass for a torn tail.

#include "journal_fixture.h"

namespace hivefs {
namespace {

// Three groups of one block each, with the records of the inodes 1 to 3. No superblock follows
// them.
class JournalMirrorTest : public JournalFixture {
 protected:
  JournalMirrorTest() {
    OpenJournal();
    for (uint64_t inode = 1; inode <= 3; ++inode) {
      AppendRecord(inode);
      SyncJournal();
    }
  }

  void DamageGroup(uint64_t index) {
    OverwriteFile(GetFileOffset(index * kDiskBlockSize), kDiskBlockSize);
  }
  void MakeUnreadable(uint64_t block_offset) {
    disk_.options().is_unreadable = [=](const auto&, uint64_t offset, size_t length) {
      return offset <= block_offset && block_offset < offset + length;
    };
  }
  std::vector<JournalVersion> ListVersions() {
    const std::string file = disk_.ReadFile(options_.path);
    const auto get_version = [&](uint64_t offset) {
      return DecodeJournalSuperblock(file.substr(offset, kDiskBlockSize))->version;
    };
    return {get_version(0), get_version(kJournalSlotSize)};
  }
};

TEST_F(JournalMirrorTest, EveryFlippedByteOfTheLastSyncIsRepaired) {
  CutPower();
  const SimulatedDiskImage snapshot = disk_.TakeSnapshot();
  for (const uint64_t start : {GetFileOffset(2 * kDiskBlockSize), options_.size_bytes}) {
    for (uint64_t offset = 0; offset < (2 * sizeof(JournalEntryHeader)) + 136; ++offset) {
      disk_.FlipBit(options_.path, start + offset);
      const JournalRecovery recovery = OpenJournal();
      ASSERT_EQ(FormatRecoveredInodes(recovery), "1 2 3") << offset;
      ASSERT_TRUE(recovery.damage.empty());
      journal_.reset();
      disk_.RestoreSnapshot(snapshot);
    }
  }
}

TEST_F(JournalMirrorTest, RepairOutlastsTheMirror) {
  CutPower();
  DamageGroup(2);
  OpenJournal();
  CutPower();
  DamageMirror();
  EXPECT_EQ(FormatRecoveredInodes(OpenJournal()), "1 2 3");
}

TEST_F(JournalMirrorTest, GroupThatHasLeftTheMirrorIsDamage) {
  CutPower();
  for (const uint64_t index : {0, 1, 2}) DamageGroup(index);
  EXPECT_EQ(FormatRecoveredInodes(OpenJournal()), "1! 2 3");
}

TEST_F(JournalMirrorTest, TornSyncLeavesTheCopyOfThePreviousGroup) {
  AppendRecord(4);
  SyncJournal();
  CutPower();
  DamageGroup(3);
  OverwriteFile(options_.size_bytes + kJournalMirrorSlotSize, 10);
  DamageGroup(2);
  const JournalRecovery recovery = OpenJournal();
  EXPECT_EQ(FormatRecoveredInodes(recovery), "1 2 3");
  EXPECT_TRUE(recovery.damage.empty());
}

TEST_F(JournalMirrorTest, GroupThatExceedsASlotTakesTwoSyncsAndIsDamage) {
  const uint64_t sync_count = disk_.counts().sync_count;
  AppendRecord(4, kJournalMirrorSlotSize);
  SyncJournal();
  EXPECT_EQ(disk_.counts().sync_count - sync_count, 2);
  CutPower();
  disk_.FlipBit(options_.path, GetFileOffset(4 * kDiskBlockSize));
  EXPECT_EQ(FormatRecoveredInodes(OpenJournal()), "1 2 3 4!");
}

TEST_F(JournalMirrorTest, LossOfBothCopiesIsDamageAfterTwoSyncDelaysUnderLoad) {
  for (const TimePoint deadline = GetTime() + (2 * options_.sync_delay); GetTime() < deadline;) {
    AppendRecord(4);
    SyncJournal();
    simulator_.RunFor(1ms);
  }
  CutPower();
  OverwriteFile(kJournalRingOffset, options_.size_bytes - kJournalRingOffset);
  DamageMirror();
  EXPECT_FALSE(OpenJournal().damage.empty());
}

TEST_F(JournalMirrorTest, LossOfBothCopiesJustAfterASyncIsExpectedToPassForATornTail) {
  CutPower();
  DamageGroup(2);
  DamageMirror();
  const JournalRecovery recovery = OpenJournal();
  EXPECT_EQ(FormatRecoveredInodes(recovery), "1 2");
  EXPECT_TRUE(recovery.damage.empty());
}

TEST_F(JournalMirrorTest, UnreadableCopyIsNeededOnlyIfTheOtherIsInvalid) {
  CutPower();
  const SimulatedDiskImage snapshot = disk_.TakeSnapshot();
  for (const uint64_t offset : {GetFileOffset(2 * kDiskBlockSize), options_.size_bytes}) {
    MakeUnreadable(offset);
    EXPECT_EQ(FormatRecoveredInodes(OpenJournal()), "1 2 3");
    journal_.reset();
    disk_.RestoreSnapshot(snapshot);
  }
  disk_.FlipBit(options_.path, GetFileOffset(2 * kDiskBlockSize));
  EXPECT_EQ(GetOpenStatus().ToErrno(), EIO);
}

TEST_F(JournalMirrorTest, DisablingItReturnsBothSuperblocksToVersion1) {
  EXPECT_EQ(std::ranges::count(ListVersions(), JournalVersion::kMirrored), 1);
  ASSERT_OK(Await(journal_->Checkpoint()));
  ASSERT_OK(Await(journal_->DisableMirror()));
  CutPower();
  EXPECT_EQ(std::ranges::count(ListVersions(), JournalVersion::kPlain), 2);
  DamageMirror();
  disk_.FlipBit(options_.path, GetFileOffset((2 * kDiskBlockSize) + sizeof(JournalEntryHeader)));
  EXPECT_EQ(FormatRecoveredInodes(OpenJournal()), "1 2 3!");
}

class JournalWithoutMirrorTest : public JournalFixture {};

TEST_F(JournalWithoutMirrorTest, FullDiskCostsASecondSync) {
  disk_.options().capacity_bytes = options_.size_bytes + kDiskBlockSize;
  OpenJournal();
  const uint64_t sync_count = disk_.counts().sync_count;
  AppendRecord(1);
  SyncJournal();
  EXPECT_EQ(disk_.counts().sync_count - sync_count, 2);
  CutPower();
  disk_.options().capacity_bytes *= 2;
  EXPECT_EQ(FormatRecoveredInodes(OpenJournal()), "1");
  EXPECT_EQ(disk_.GetFileSize(options_.path), options_.size_bytes + kJournalMirrorSize);
}

}  // namespace
}  // namespace hivefs
