#include <cstring>

#include "base/checksum.h"
#include "journal_fixture.h"

namespace hivefs {
namespace {

class JournalTest : public JournalFixture {};

TEST_F(JournalTest, ConcurrentCallersShareOneBlockAndOneSync) {
  OpenJournal();
  const SimulatedDiskCounts before = disk_.counts();
  std::vector<Task<Status>> syncs;
  for (uint64_t inode = 1; inode <= 10; ++inode) {
    syncs.push_back(journal_->SyncThrough(AppendRecord(inode).sequence));
  }
  ASSERT_OK(Await(AwaitAllOk(std::move(syncs))));
  EXPECT_EQ(disk_.counts().sync_count - before.sync_count, 1);
  EXPECT_EQ(disk_.counts().written_bytes - before.written_bytes, 2 * kDiskBlockSize);
}

TEST_F(JournalTest, SyncsWithoutRequestAndThenStaysIdle) {
  OpenJournal();
  const Sequence sequence = AppendRecord(1).sequence;
  simulator_.RunFor(60ms);
  EXPECT_EQ(journal_->GetSyncedSequence(), sequence);
  simulator_.RunFor(1s);
  const uint64_t sync_count = disk_.counts().sync_count;
  simulator_.RunFor(10s);
  EXPECT_EQ(disk_.counts().sync_count, sync_count);
}

TEST_F(JournalTest, FullRingBlocksUntilRelease) {
  OpenJournal();
  const Buffer bytes = DrawBuffer(200 * kKiB);
  const JournalChunkLocation first = AppendChunk(bytes);
  for (int count = 1; count < 10; ++count) AppendChunk(bytes);
  EXPECT_FALSE(Await(AwaitFor(5s, journal_->Reserve(bytes.size()))).has_value());
  EXPECT_EQ(*Await(journal_->ReadChunk(first)), bytes);
  journal_->ReleaseBefore(journal_->GetHeadPosition());
  AppendChunk(bytes);
  SyncJournal();
  EXPECT_EQ(Await(journal_->ReadChunk(first)).status().code(), ErrorCode::kNotFound);
  EXPECT_EQ(Await(journal_->Reserve(options_.size_bytes)).status().code(),
            ErrorCode::kInvalidArgument);
}

TEST_F(JournalTest, RecoversBeyondFirstWriteLimit) {
  options_.size_bytes = kJournalWriteLimitStep + 16 * kMiB;
  OpenJournal();
  const Buffer bytes = DrawBuffer(256 * kKiB);
  const size_t chunk_count = kJournalWriteLimitStep / bytes.size() + 20;
  for (size_t count = 0; count < chunk_count; ++count) AppendChunk(bytes);
  AppendRecord(1, 5 * kMiB);  // Larger than one read of recovery.
  SyncJournal();
  CutPower();
  const JournalRecovery recovery = OpenJournal();
  EXPECT_EQ(recovery.chunks.size(), chunk_count);
  EXPECT_EQ(FormatRecoveredInodes(recovery), "1");
}

TEST_F(JournalTest, FailureIsPermanent) {
  for (const auto failing : {SimulatedFileOperation::kWrite, SimulatedFileOperation::kSync}) {
    OpenJournal();
    AppendRecord(1);
    disk_.options().inject_error = [&](auto operation, const auto&) {
      return operation == failing ? EIO : 0;
    };
    EXPECT_EQ(Await(journal_->Sync()).ToErrno(), EIO);
    disk_.options().inject_error = nullptr;
    EXPECT_EQ(Await(journal_->Sync()).ToErrno(), EIO);
    EXPECT_EQ(Await(journal_->Reserve(1)).status().ToErrno(), EIO);
    KillProcess();
  }
}

TEST_F(JournalTest, RefusesUnsuitableFileAndLeavesItUnchanged) {
  const auto expect_refusal = [&](ErrorCode code) {
    const std::string before = disk_.ReadFile(options_.path);
    EXPECT_EQ(GetOpenStatus().code(), code);
    EXPECT_TRUE(disk_.ReadFile(options_.path) == before);
  };
  OpenJournal();
  expect_refusal(ErrorCode::kBusy);
  KillProcess();
  ++options_.pool.value;
  expect_refusal(ErrorCode::kFailedPrecondition);

  std::string block = disk_.ReadFile(options_.path).substr(0, kDiskBlockSize - 4);
  block[8] = 3;
  const uint32_t checksum = ComputeCrc32c(block);
  disk_.WriteFile(options_.path, block.append(reinterpret_cast<const char*>(&checksum), 4));
  expect_refusal(ErrorCode::kUnsupportedVersion);
  OverwriteFile(0, kJournalRingOffset + 1);
  expect_refusal(ErrorCode::kCorruption);
  disk_.WriteFile(options_.path, std::string(kJournalRingOffset, '\0'));
  expect_refusal(ErrorCode::kCorruption);
}

TEST_F(JournalTest, BlankFileGetsNewId) {
  OpenJournal();
  const JournalId id = journal_->GetId();
  KillProcess();
  disk_.WriteFile(options_.path, std::string(options_.size_bytes, '\0'));
  OpenJournal();
  EXPECT_NE(journal_->GetId(), id);
}

TEST_F(JournalTest, FailedCreationReturnsDiskSpace) {
  disk_.options().capacity_bytes = 3 * kMiB;
  options_.size_bytes = 16 * kMiB;
  EXPECT_EQ(GetOpenStatus().ToErrno(), ENOSPC);
  options_.size_bytes = kMinJournalBytes;
  EXPECT_OK(GetOpenStatus());
}

TEST_F(JournalTest, ResetIdentityDiscardsRecords) {
  OpenJournal();
  AppendRecord(1);
  ASSERT_OK(Await(journal_->ResetIdentity(JournalId{99})));
  EXPECT_EQ(AppendRecord(2).sequence.mount_epoch, 2);
  SyncJournal();
  CutPower();
  EXPECT_EQ(FormatRecoveredInodes(OpenJournal()), "2");
  EXPECT_EQ(journal_->GetId(), JournalId{99});
}

TEST_F(JournalTest, ResizesOnlyWhenEmpty) {
  OpenJournal();
  for (const uint64_t size : {8 * kMiB, 3 * kMiB}) {
    const Sequence sequence = AppendRecord(1).sequence;
    SyncJournal();
    CutPower();
    const uint64_t old_size = std::exchange(options_.size_bytes, size);
    EXPECT_EQ(FormatRecoveredInodes(OpenJournal()), "1");
    EXPECT_EQ(disk_.GetFileSize(options_.path), old_size + kJournalMirrorSize);
    journal_->ReleaseBefore(journal_->GetHeadPosition());
    ASSERT_OK(Await(journal_->Checkpoint()));
    CutPower();
    EXPECT_EQ(OpenJournal().last_sequence, sequence);
    EXPECT_EQ(disk_.GetFileSize(options_.path), size + kJournalMirrorSize);
  }
}

// Three groups with two records each, for the inodes 1 to 6, in a journal that uses no mirror.
class JournalDamageTest : public JournalFixture {
 protected:
  JournalDamageTest() {
    OpenJournal();
    TakeValue(Await(journal_->DisableMirror()));
    for (uint64_t inode = 1; inode <= 6; ++inode) {
      AppendRecord(inode);
      if (inode % 2 == 0) SyncJournal();
    }
  }
};

TEST_F(JournalDamageTest, EveryFlippedByteOfRecordNamesItsInode) {
  KillProcess();
  const SimulatedDiskImage snapshot = disk_.TakeSnapshot();
  for (uint64_t offset = 0; offset < sizeof(JournalEntryHeader) + 100; ++offset) {
    disk_.FlipBit(options_.path, GetFileOffset(kDiskBlockSize + offset));
    const JournalRecovery recovery = OpenJournal();
    ASSERT_EQ(FormatRecoveredInodes(recovery), "1 2 3! 4 5 6") << offset;
    ASSERT_EQ(recovery.damage.size(), 1);
    EXPECT_FALSE(recovery.damage[0].has_unidentified_records);
    journal_.reset();
    disk_.RestoreSnapshot(snapshot);
  }
}

TEST_F(JournalDamageTest, LostGroupIsReportedAtEveryMount) {
  KillProcess();
  OverwriteFile(GetFileOffset(0), kDiskBlockSize);
  for (int mount = 0; mount < 2; ++mount) {
    EXPECT_EQ(FormatRecoveredInodes(OpenJournal()), "1! 2! 3 4 5 6");
    CutPower();
  }
}

TEST_F(JournalDamageTest, LostLabelsAreReported) {
  KillProcess();
  OverwriteFile(GetFileOffset(0), 2 * kDiskBlockSize);
  const JournalRecovery recovery = OpenJournal();
  EXPECT_EQ(FormatRecoveredInodes(recovery), "3! 4! 5 6");
  ASSERT_EQ(recovery.damage.size(), 1);
  EXPECT_TRUE(recovery.damage[0].has_unidentified_records);
}

TEST_F(JournalDamageTest, EveryFlippedByteOfTheLastSyncIsDamage) {
  CutPower();
  const SimulatedDiskImage snapshot = disk_.TakeSnapshot();
  for (uint64_t offset = 0; offset < sizeof(JournalEntryHeader) + 100; ++offset) {
    disk_.FlipBit(options_.path, GetFileOffset(2 * kDiskBlockSize + offset));
    const JournalRecovery recovery = OpenJournal();
    ASSERT_EQ(recovery.damage.size(), 1) << offset;
    const bool has_header = offset >= sizeof(JournalEntryHeader);
    EXPECT_EQ(FormatRecoveredInodes(recovery), has_header ? "1 2 3 4 5! 6" : "1 2 3 4 6");
    EXPECT_EQ(recovery.damage[0].has_unidentified_records, !has_header);
    journal_.reset();
    disk_.RestoreSnapshot(snapshot);
  }
}

TEST_F(JournalDamageTest, GroupOfUnfinishedSyncIsTornTail) {
  const std::string slots = disk_.ReadFile(options_.path).substr(0, kJournalRingOffset);
  AppendRecord(7);
  SyncJournal();
  KillProcess();
  disk_.WriteFile(options_.path, slots);
  OverwriteFile(GetFileOffset(3 * kDiskBlockSize), 10);
  const JournalRecovery recovery = OpenJournal();
  EXPECT_EQ(FormatRecoveredInodes(recovery), "1 2 3 4 5 6");
  EXPECT_EQ(recovery.torn_bytes, kDiskBlockSize);
  EXPECT_TRUE(recovery.damage.empty());
}

TEST_F(JournalDamageTest, SyncOfAlreadyClosedGroupProvesThePrecedingSync) {
  KillProcess();
  options_.max_buffered_bytes = 64 * kKiB;
  OpenJournal();
  ASSERT_OK(Await(journal_->DisableMirror()));
  const JournalRecordLocation location = AppendRecord(7);
  TaskScope scope;
  scope.Spawn([&]() -> Task<> { TakeValue(co_await journal_->Sync()); });
  while (journal_->GetHeadPosition() % kDiskBlockSize != 0) simulator_.RunFor(1us);
  ASSERT_LT(journal_->GetSyncedSequence(), location.sequence);
  AppendRecord(8, 40 * kKiB);  // It fills a new group.
  SyncJournal();
  CutPower();
  disk_.FlipBit(options_.path, GetFileOffset(location.position + sizeof(JournalEntryHeader)));
  EXPECT_EQ(FormatRecoveredInodes(OpenJournal()), "1 2 3 4 5 6 7! 8");
}

TEST_F(JournalDamageTest, LastGroupOfIdleJournalIsDamage) {
  simulator_.RunFor(200ms);
  CutPower();
  OverwriteFile(GetFileOffset(2 * kDiskBlockSize), kDiskBlockSize);
  EXPECT_EQ(FormatRecoveredInodes(OpenJournal()), "1 2 3 4 5! 6!");
}

TEST_F(JournalDamageTest, LostRingIsDamage) {
  simulator_.RunFor(200ms);
  CutPower();
  OverwriteFile(kJournalRingOffset, options_.size_bytes - kJournalRingOffset);
  const JournalRecovery recovery = OpenJournal();
  ASSERT_EQ(recovery.damage.size(), 1);
  EXPECT_TRUE(recovery.damage[0].has_unidentified_records);
  EXPECT_EQ(recovery.last_sequence, (Sequence{1, 6}));
}

TEST_F(JournalDamageTest, DamagedChunkIsNeverReturned) {
  const JournalChunkLocation location = AppendChunk(DrawBuffer(10000));
  simulator_.RunFor(200ms);
  disk_.FlipBit(options_.path, GetFileOffset(location.position + 5000));
  EXPECT_EQ(Await(journal_->ReadChunk(location)).status().code(), ErrorCode::kCorruption);
  CutPower();
  const JournalRecovery recovery = OpenJournal();
  EXPECT_TRUE(recovery.chunks.empty());
  ASSERT_EQ(recovery.damage.size(), 1);
  EXPECT_FALSE(recovery.damage[0].has_unidentified_records);
}

}  // namespace
}  // namespace hivefs
