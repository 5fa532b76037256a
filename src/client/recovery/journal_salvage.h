#pragma once

#include "client/journal/journal.h"
#include "client/push/pending_record.h"
#include "protocol/metadata.h"
#include "rpc/shard_router.h"

namespace hivefs {

struct JournalContents {
  RecordsByShard records;
  std::vector<JournalDamage> damage;
};

// Empties an evicted, outdated or damaged journal, and gives it the id `successor`
// (docs/administration/host-recovery.md). Records are replayed where safe; other files go to
// /lost+found. The old id keeps the inodes that damage affects or, if it is outdated, all of them.
//
// `request` registers the journal's current mount epoch, which has no records. Needs all metadata
// shards. After an error or a crash the journal has its old id, and all its records unless they are
// all salvaged, so the salvage can start again. Success advances the mount epoch by 2.
Task<Status> SalvageJournal(Environment& environment, ShardRouter& router, Journal& journal,
                            const JournalContents& contents, RegisterRequest request,
                            JournalId successor);

}  // namespace hivefs
