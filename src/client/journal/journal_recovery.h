#pragma once

#include "client/journal/journal_file.h"
#include "client/journal/journal_types.h"

namespace hivefs {

struct JournalScan {
  JournalRecovery recovery;
  uint64_t end_position = 0;  // A block boundary, at which the next mount appends.
};

// Reads all unreleased entries, and tells damage from a torn tail. It does not change the file.
Task<Result<JournalScan>> ScanJournal(const JournalFile& file);

// Reads a chunk that has been written. Fails with kCorruption if a checksum is wrong.
Task<Result<Buffer>> ReadJournalChunk(const JournalFile& file, JournalChunkLocation location);

}  // namespace hivefs
