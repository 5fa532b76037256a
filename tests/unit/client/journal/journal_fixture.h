#pragma once

#include "chunking/hash.h"
#include "client/journal/journal.h"
#include "client/journal/journal_format.h"
#include "simulation/simulation_test.h"
#include "unit/chunking/test_bytes.h"

namespace hivefs {

class JournalFixture : public SimulationTest {
 protected:
  explicit JournalFixture(uint64_t seed = 1) : SimulationTest(seed), generator_(seed) {}

  JournalRecovery OpenJournal() {
    journal_ = TakeValue(Await(Journal::Open(environment_, options_)));
    if (checkpoints_after_open_) TakeValue(Await(journal_->Checkpoint()));
    return journal_->TakeRecovery();
  }
  Status GetOpenStatus() { return Await(Journal::Open(environment_, options_)).status(); }
  void CutPower() {
    journal_.reset();
    disk_.CutPower();
  }
  void KillProcess() {
    journal_.reset();
    disk_.AbortOperations();
  }
  void SyncJournal() { TakeValue(Await(journal_->Sync())); }

  JournalReservation ReserveAppend(size_t size) {
    return TakeValue(Await(journal_->Reserve(Journal::GetAppendCost(size))));
  }
  JournalRecordLocation AppendRecord(uint64_t inode, size_t size = 100) {
    JournalReservation reservation = ReserveAppend(size);
    return journal_->AppendRecord(reservation, InodeId{inode}, DrawBuffer(size));
  }
  JournalChunkLocation AppendChunk(const Buffer& bytes) {
    JournalReservation reservation = ReserveAppend(bytes.size());
    return journal_->AppendChunk(reservation, ComputeChunkHash(bytes.view()), {bytes});
  }
  Buffer DrawBuffer(size_t size) { return Buffer::FromString(DrawBytes(generator_, size)); }

  uint64_t GetFileOffset(uint64_t position) const {
    return kJournalRingOffset + position % (options_.size_bytes - kJournalRingOffset);
  }
  void OverwriteFile(uint64_t offset, size_t size) {
    disk_.WriteFile(options_.path, std::string(size, 'x'), offset);
  }
  void DamageMirror() { OverwriteFile(options_.size_bytes, kJournalMirrorSize); }

  SimulatedDisk& disk_ = environment_.disk();
  std::mt19937_64 generator_;
  JournalOptions options_{.path = "/host/journal", .pool = {7}, .size_bytes = kMinJournalBytes};
  bool checkpoints_after_open_ = true;  // A mount's first superblock enables the mirror.
  std::unique_ptr<Journal> journal_;
};

// For example "1 2! 3", where the record of inode 2 is damaged.
inline std::string FormatRecoveredInodes(const JournalRecovery& recovery) {
  std::vector<std::string> words;
  words.reserve(recovery.records.size());
  for (const RecoveredRecord& record : recovery.records) {
    words.push_back(fmt::format("{}{}", record.inode, record.is_damaged ? "!" : ""));
  }
  return fmt::format("{}", fmt::join(words, " "));
}

}  // namespace hivefs
