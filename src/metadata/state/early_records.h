#pragma once

// The records that are applied above a journal's watermark (CommitRequest::early_records). The
// caller stores a changed JournalState.

#include "metadata/state/tables.h"

namespace hivefs::metadata {

bool IsRecordApplied(Tables& tables, const JournalState& journal, RecordId record);
void TrackEarlyRecord(Tables& tables, JournalId id, JournalState& journal, const Record& record);
// Advances the watermark over the early records that follow it without a gap.
void PassEarlyRecords(Tables& tables, JournalId id, JournalState& journal);
std::vector<Sequence> ListEarlySequences(Tables& tables, JournalId id, const JournalState& journal);
void ForgetEarlyRecords(Tables& tables, JournalId id);

}  // namespace hivefs::metadata
