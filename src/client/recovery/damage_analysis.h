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

// For each inode, the sequence after which its path on the host may differ from the committed one.
using PathDivergences = std::map<InodeId, Sequence>;

// Keeps the earlier sequence if `inode` has one.
void AddDivergence(PathDivergences& divergences, InodeId inode, Sequence sequence);

// Returns those of `affected` whose rename may be among the records above `watermark` that
// SkipDamagedRecords has skipped in `records`, or among the unidentified ones after `first_gap`.
PathDivergences ListLostRenames(const std::vector<PendingRecord>& records, Sequence watermark,
                                const std::set<InodeId>& affected,
                                std::optional<Sequence> first_gap);

// Returns the first sequence after which unidentified records of this shard above `watermark` may
// be lost. It needs the predecessors of `records` from before SkipDamagedRecords.
std::optional<Sequence> FindFirstGap(const std::vector<PendingRecord>& records, Sequence watermark,
                                     std::vector<JournalDamage> damage);

// Gives the form of a damaged record to each one above `watermark` that changes an inode after the
// divergence of its path. Otherwise a write to "retired/data" would appear in "current/data".
void SkipRecordsOfDivergedPaths(std::vector<PendingRecord>& records, Sequence watermark,
                                PathDivergences divergences);

}  // namespace hivefs
