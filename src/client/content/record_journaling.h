#pragma once

// Fits the records of a file, and the chunks that the hive has not confirmed, into the journal.

#include "client/content/write_chunker.h"
#include "client/journal/journal.h"
#include "client/push/write_throttle.h"

namespace hivefs {

// The reservation that `record` and its unconfirmed chunks need now. It never grows.
uint64_t GetJournalCost(const StagedRecord& record);

// Divides `record` by file offset into records that each cost at most `max_cost`.
std::vector<StagedRecord> DivideRecord(StagedRecord record, uint64_t max_cost);

// Appends the chunks of `record` that are neither stored nor journaled.
void AppendUnconfirmedChunks(Journal& journal, WriteThrottle& throttle,
                             JournalReservation& reservation, const StagedRecord& record);

}  // namespace hivefs
