#pragma once

#include <set>

#include "client/push/pending_record.h"
#include "client/push/record_entries.h"
#include "protocol/metadata.h"

namespace hivefs {

// The names that the records above `watermark` use after the first damaged record or lost chunk.
std::set<EntryKey> ListNamesAfterDamage(const std::vector<PendingRecord>& records,
                                        Sequence watermark);

// Turns the recovered `records` of one shard into a chain that can be replayed, and returns the
// inodes that journal damage affects. A record becomes a skip record if it is damaged, has a lost
// chunk, or follows such a record on one of its inodes. So each affected file stays at a prefix of
// its changes, and no rename publishes it.
//
// `entries` has the committed targets of ListNamesAfterDamage. The hive applies a record by name,
// so one is also skipped if a name would lead to another inode than it did on the host. Below the
// watermark that is no longer known, so with `has_skipped_records` each such record counts as
// skipped.
std::set<InodeId> SkipDamagedRecords(std::vector<PendingRecord>& records,
                                     const RegisterReply& registration,
                                     const std::vector<JournalDamage>& damage,
                                     EntryTargets entries = {}, bool has_skipped_records = false);

}  // namespace hivefs
