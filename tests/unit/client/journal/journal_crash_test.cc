// Crashes a journal at random instants, and compares each recovery with a model.

#include <algorithm>
#include <map>

#include "journal_fixture.h"

namespace hivefs {
namespace {

// Lower seeds can crash in a mount's first sync, which enables the mirror. The others enable it
// before the first append, and also damage confirmed entries.
constexpr uint64_t kFirstDamageSeed = 40;

class JournalCrashTest : public JournalFixture, public testing::WithParamInterface<uint64_t> {
 protected:
  JournalCrashTest() : JournalFixture(GetParam()) {
    options_.max_buffered_bytes = 64 * kKiB << (GetParam() % 6);
    options_.sync_delay = 3ms;
    checkpoints_after_open_ = GetParam() >= kFirstDamageSeed;
  }

  Task<> AppendEntries() {
    while (true) {
      const bool is_chunk = generator_() % 2 == 0;
      const Buffer bytes = DrawBuffer(generator_() % (is_chunk ? 100 * kKiB : 500));
      auto reservation =
          TakeValue(co_await journal_->Reserve(Journal::GetAppendCost(bytes.size())));
      if (is_chunk) {
        const auto location =
            journal_->AppendChunk(reservation, ComputeChunkHash(bytes.view()), {bytes});
        appended_[location.position] = bytes;
        co_await SleepFor(generator_() % 300 * 1us);
        const Result<Buffer> read = co_await journal_->ReadChunk(location);
        EXPECT_TRUE(read.ok() ? *read == bytes : location.position < released_end_);
      } else {
        const auto location = journal_->AppendRecord(reservation, InodeId{1}, bytes);
        appended_[location.position] = bytes;
        if (generator_() % 4 != 0) continue;
        TakeValue(co_await journal_->SyncThrough(location.sequence));
        synced_end_ = std::max(synced_end_, location.position + 1);
        synced_sequence_ = std::max(synced_sequence_, location.sequence);
        if (generator_() % 4 == 0) co_await SleepFor(10ms);
      }
    }
  }

  Task<> ReleaseEntries() {
    while (true) {
      co_await SleepFor(generator_() % 20000 * 1us);
      const auto entry = appended_.lower_bound(released_end_ + generator_() % kMiB);
      released_end_ = entry == appended_.end() ? journal_->GetHeadPosition() : entry->first;
      journal_->ReleaseBefore(released_end_);
    }
  }

  void CrashProcess() { generator_() % 3 == 0 ? KillProcess() : CutPower(); }

  void CrashDuringOpen() {
    static_cast<void>(
        Await(AwaitFor(generator_() % 6000 * 1us, Journal::Open(environment_, options_))));
    CrashProcess();
  }

  // One superblock slot may be lost, unless the crash has already torn the other.
  void DamageSlot() {
    const uint64_t slot = generator_() % 2;
    const std::string other =
        disk_.ReadFile(options_.path).substr((1 - slot) * kJournalSlotSize, kDiskBlockSize);
    if (DecodeJournalSuperblock(other).ok())
      OverwriteFile(slot * kJournalSlotSize, kJournalSlotSize);
  }

  // Damages a confirmed entry. Recovery must then repair it or report it.
  void CheckDamageIsNoTornTail() {
    const auto entry = appended_.find(synced_end_ - 1);
    if (entry == appended_.end() || entry->first < released_end_) return;
    const SimulatedDiskImage snapshot = disk_.TakeSnapshot();
    disk_.FlipBit(options_.path,
                  GetFileOffset(entry->first + (generator_() % sizeof(JournalEntryHeader))));
    const JournalRecovery recovery = OpenJournal();
    EXPECT_GE(recovery.last_sequence, synced_sequence_);
    EXPECT_TRUE(!recovery.damage.empty() || std::ranges::count(recovery.records, entry->first,
                                                               &RecoveredRecord::position) == 1);
    journal_.reset();
    disk_.RestoreSnapshot(snapshot);
  }

  // The recovered entries are a consecutive part of the appended ones, with all that are synced and
  // not released.
  void CheckRecovery(const JournalRecovery& recovery) {
    ASSERT_TRUE(recovery.damage.empty());
    EXPECT_GE(recovery.last_sequence, synced_sequence_);
    EXPECT_GT(journal_->GetMountEpoch(), std::exchange(mount_epoch_, journal_->GetMountEpoch()));
    std::map<uint64_t, Buffer> recovered;
    for (const RecoveredRecord& record : recovery.records)
      recovered[record.position] = record.payload;
    for (const RecoveredChunk& chunk : recovery.chunks) {
      const Buffer bytes = TakeValue(Await(journal_->ReadChunk(chunk.location)));
      EXPECT_EQ(ComputeChunkHash(bytes.view()), chunk.hash);
      recovered[chunk.location.position] = bytes;
    }
    const uint64_t head = journal_->GetHeadPosition();
    const uint64_t tail = head - journal_->GetUsedBytes();
    ASSERT_GE(head, synced_end_);
    const auto unreleased = appended_.lower_bound(released_end_);
    ASSERT_TRUE(unreleased == appended_.end() || unreleased->first >= tail);
    std::erase_if(appended_,
                  [&](const auto& entry) { return entry.first < tail || entry.first >= head; });
    ASSERT_TRUE(recovered == appended_);
    released_end_ = tail;
    synced_end_ = head;
  }

  std::map<uint64_t, Buffer> appended_;
  uint64_t released_end_ = 0;
  uint64_t synced_end_ = 0;
  Sequence synced_sequence_;
  uint64_t mount_epoch_ = 0;
};

TEST_P(JournalCrashTest, RecoversPrefixWithAllSyncedEntries) {
  for (int mount = 0; mount < 20; ++mount) {
    while (generator_() % 3 == 0) CrashDuringOpen();
    ASSERT_NO_FATAL_FAILURE(CheckRecovery(OpenJournal())) << "mount " << mount;
    TaskScope tasks;
    for (uint64_t count = generator_() % 8; count < 8; ++count) tasks.Spawn(AppendEntries());
    tasks.Spawn(ReleaseEntries());
    simulator_.RunFor(generator_() % (mount % 2 == 0 ? 60000 : 2000) * 1us);
    tasks.CancelAll();
    if (generator_() % 4 == 0) {
      CutPower();
      DamageSlot();
    } else if (GetParam() >= kFirstDamageSeed && generator_() % 2 == 0) {
      CutPower();
      CheckDamageIsNoTornTail();
    } else {
      CrashProcess();
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, JournalCrashTest,
                         testing::Range<uint64_t>(0, 2 * kFirstDamageSeed));

}  // namespace
}  // namespace hivefs
