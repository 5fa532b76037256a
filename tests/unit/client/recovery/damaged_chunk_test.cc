#include "client/journal/journal_format.h"
#include "unit/chunking/test_bytes.h"
#include "unit/client/recovery/recovery_fixture.h"

namespace hivefs {
namespace {

using DamagedChunkTest = RecoveryFixture;

TEST_F(DamagedChunkTest, ACollectedChunkOfACommittedRecordIsNoDamage) {
  const TestFile image = OpenPath(0, "/image");
  const TestFile other = OpenPath(0, "/other");
  DrainHost(0);
  SimulatedDisk& disk = GetProcess(0).disk();
  const std::string slots = disk.ReadFile("/journal").substr(0, kJournalRingOffset);
  std::mt19937_64 generator(1);
  std::string content;
  for (int count = 0; count < 2; ++count) {
    content = DrawBytes(generator, 512 * kKiB);
    WriteRange(image, 0, content);
    simulator_.RunFor(2s);  // The hive confirms the chunks, so the journal omits them.
  }
  IsolateHost();
  WriteDurably(other, 0, "damaged bytes");
  WriteDurably(image, content.size(), "synced");
  StopHost();
  disk.WriteFile("/journal", slots);  // The tail is before the committed records.
  EraseJournalMirror(disk);
  DamageBytes(GetProcess(0), "damaged bytes");
  CollectGarbage();
  StartHost();
  EXPECT_TRUE(ReadPath(1, "/image") == content + "synced");
  EXPECT_EQ(ReadPath(1, "/other"), "");
}

TEST_F(DamagedChunkTest, ARepeatedSalvageAppliesNoWriteAfterASkippedOne) {
  const TestFile file = OpenPath(0, "/file");
  const TestFile other = OpenPath(0, "/other");
  DrainHost(0);
  IsolateHost();
  WriteDurably(file, 0, "damaged bytes");
  WriteDurably(other, 0, "other");
  WriteDurably(file, 10000, "later");
  StopHost();
  DamageBytes(GetProcess(0), "damaged bytes");
  for (Duration crash_delay = 1ms; crash_delay < 100ms; crash_delay += 1ms) {
    cluster_.hosts()[0].Start();
    simulator_.RunFor(crash_delay);
    StopHost();
  }
  StartHost();
  EXPECT_EQ(ReadPath(1, "/file"), "");
  EXPECT_EQ(ReadPath(1, "/other"), "other");
}

}  // namespace
}  // namespace hivefs
