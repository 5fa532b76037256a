#pragma once

#include "client/journal/journal.h"
#include "protocol/metadata.h"
#include "rpc/shard_router.h"

namespace hivefs {

// Empties an evicted, outdated or damaged journal, and gives it a new id (docs/host-recovery.md).
// Records are replayed where that is safe; the other files are exported to /lost+found. The old id
// keeps the inodes that damage affects or, if the journal is outdated, all of them.
//
// `request` is the registration that this mount has sent. Needs all metadata shards. After a crash
// the next mount starts again.
Task<Status> SalvageJournal(Environment& environment, ShardRouter& router,
                            std::shared_ptr<Journal> journal, JournalRecovery recovery,
                            RegisterRequest request);

}  // namespace hivefs
