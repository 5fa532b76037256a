#include "client/journal/journal_recovery.h"
#include "fuzz/fuzz_target.h"
#include "simulation/environment/simulator.h"

namespace hivefs {

// The input is the fields of a superblock, then the start of the ring and of a mirror slot.
void CheckFuzzInput(const Buffer& input) {
  JournalSuperblock superblock;
  const size_t field_size =
      input.view().copy(reinterpret_cast<char*>(&superblock), sizeof(superblock));
  superblock.capacity ^= JournalFile::GetRingCapacity(kMinJournalBytes);  // Makes zeros valid.
  superblock.version = static_cast<uint64_t>(superblock.version) % 2 == 0
                           ? JournalVersion::kMirrored
                           : JournalVersion::kPlain;
  const Buffer slot = EncodeJournalSlot(superblock);

  Simulator simulator;
  Disk& disk = simulator.driver().GetDisk();
  const auto file = *simulator.Run(disk.OpenFile("/journal", {.create = true}));
  TakeValue(simulator.Run(file->Write(0, {slot, slot, input.Slice(field_size)})));
  TakeValue(simulator.Run(file->Write(kMinJournalBytes, {input.Slice(field_size)})));
  TakeValue(simulator.Run(file->Truncate(kMinJournalBytes + kJournalMirrorSize)));

  const Result<JournalFile> journal = simulator.Run(JournalFile::OpenReadOnly(disk, "/journal"));
  if (!journal.ok()) return;
  const Result<JournalScan> scan = simulator.Run(ScanJournal(*journal));
  HIVEFS_CHECK(!scan.ok() || (scan->end_position % kDiskBlockSize == 0 &&
                              superblock.tail_position <= scan->end_position));
}

}  // namespace hivefs
